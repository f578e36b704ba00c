package knownbug

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

const root = "../../.."

// These match an entry's title, which begins with its number, and the line that explains it.
var (
	issue  = regexp.MustCompile(`(?m)^### (.+)\n\n(.*)`)
	bullet = regexp.MustCompile(`(?m)^- \*\*(.+?)\*\*(.*)`)
)

// lists are the pages with numbered entries.
var lists = []struct {
	page, letter string
	entry        *regexp.Regexp
}{
	{"docs/known-issues.md", "K", issue},
	{"docs/reference/limits.md", "L", bullet},
	{"docs/assumptions.md", "A", bullet},
}

type verdict struct {
	testing.TB
	failed bool
}

func (v *verdict) Errorf(string, ...any) { v.failed = true }

func TestATestFailsOnceItsBugIsGoneOrDiffers(t *testing.T) {
	late := errors.New("late by 3ms")
	for _, outcome := range []error{late, errors.New("late by 3s"), errors.New("a wrong answer"), nil} {
		v := &verdict{TB: t}
		Expect(v, "K1", `late by \dms`, func() error { return outcome })
		if v.failed != (outcome != late) {
			t.Errorf("with the outcome %v, failed is %t", outcome, v.failed)
		}
	}
}

func TestTheDocumentsAndTheTestsKnowTheSameIssues(t *testing.T) {
	listed, tested := listedIssues(t), testedIssues(t)
	for number, entry := range listed {
		if (tested[number] == "") != strings.HasSuffix(entry, "no test yet)") {
			t.Errorf("the known issue %q must either have a test that expects it, or say that it has none", number)
		}
	}
	for number, path := range tested {
		if _, found := listed[number]; !found {
			t.Errorf("%s expects %q, which is no known issue, stated limit or assumption", path, number)
		}
	}
}

func TestEveryPromiseThatAnIssueBreaksExists(t *testing.T) {
	promises := read(t, "docs/internals/promises.md")
	for number, entry := range listedIssues(t) {
		for _, promise := range regexp.MustCompile(`\bP\d+\b`).FindAllString(entry, -1) {
			if !strings.Contains(promises, "\n| "+promise+" | ") {
				t.Errorf("%q breaks %s, which is no promise", number, promise)
			}
		}
	}
}

func TestNoNumberIsUsedTwice(t *testing.T) {
	for _, list := range lists {
		text := read(t, list.page)
		_, note, _ := strings.Cut(text, "<!-- The next free number is ")
		var next int
		if _, err := fmt.Sscanf(note, list.letter+"%d.", &next); err != nil {
			t.Fatalf("%s does not give its next free number: %v", list.page, err)
		}
		used := map[int]bool{}
		for _, entry := range list.entry.FindAllStringSubmatch(text, -1) {
			var n int
			if _, err := fmt.Sscanf(entry[1], list.letter+"%d.", &n); err != nil || used[n] || n >= next {
				t.Errorf("%s: %q needs a number of its own, below the next free one, %s%d", list.page, entry[1], list.letter, next)
			}
			used[n] = true
		}
	}
}

func read(t *testing.T, page string) string {
	text, err := os.ReadFile(filepath.Join(root, page))
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// listedIssues returns, for each number, the line that explains it. It leaves out what nobody can reproduce.
func listedIssues(t *testing.T) map[string]string {
	entries := map[string]string{}
	for _, list := range lists {
		explained, _, _ := strings.Cut(read(t, list.page), "\n## Seen, and not explained\n")
		for _, entry := range list.entry.FindAllStringSubmatch(explained, -1) {
			number, _, _ := strings.Cut(entry[1], ".")
			entries[number] = entry[2]
		}
	}
	return entries
}

// testedIssues returns, for each number, a file that expects it.
func testedIssues(t *testing.T) map[string]string {
	call, paths := regexp.MustCompile(`knownbug\.Expect\(\w+, "(.+?)",`), map[string]string{}
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && path != root && strings.HasPrefix(entry.Name(), "."):
			return filepath.SkipDir
		case !strings.HasSuffix(path, "_test.go"):
			return nil
		}
		source, err := os.ReadFile(path)
		for _, found := range call.FindAllSubmatch(source, -1) {
			paths[string(found[1])] = path
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return paths
}
