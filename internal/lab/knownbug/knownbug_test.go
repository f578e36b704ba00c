package knownbug

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const root = "../../.."

var (
	issue      = regexp.MustCompile(`(?m)^### (.+)\n\n(.*)`)
	assumption = regexp.MustCompile(`(?m)^- \*\*(.+?)\*\*(.*)`)
)

type verdict struct {
	testing.TB
	failed bool
}

func (v *verdict) Errorf(string, ...any) { v.failed = true }

func TestATestFailsOnceItsBugIsGoneOrDiffers(t *testing.T) {
	late := errors.New("late by 3ms")
	for _, outcome := range []error{late, errors.New("late by 3s"), errors.New("a wrong answer"), nil} {
		v := &verdict{TB: t}
		Expect(v, "A bug.", `late by \dms`, func() error { return outcome })
		if v.failed != (outcome != late) {
			t.Errorf("with the outcome %v, failed is %t", outcome, v.failed)
		}
	}
}

func TestTheDocumentsAndTheTestsKnowTheSameIssues(t *testing.T) {
	listed, tested := listedIssues(t), testedIssues(t)
	for title, entry := range listed {
		if (tested[title] == "") != strings.HasSuffix(entry, "no test yet)") {
			t.Errorf("the known issue %q must either have a test that expects it, or say that it has none", title)
		}
	}
	for title, path := range tested {
		if _, found := listed[title]; !found {
			t.Errorf("%s expects %q, which is neither a known issue nor an assumption", path, title)
		}
	}
}

func TestEveryPromiseThatAnIssueBreaksExists(t *testing.T) {
	promises := read(t, "docs/internals/promises.md")
	for title, entry := range listedIssues(t) {
		for _, number := range regexp.MustCompile(`\bP\d+\b`).FindAllString(entry, -1) {
			if !strings.Contains(promises, "\n| "+number+" | ") {
				t.Errorf("%q breaks %s, which is no promise", title, number)
			}
		}
	}
}

func TestTheReadmeListsEveryLossAndWrongAnswer(t *testing.T) {
	_, worst, _ := strings.Cut(read(t, "docs/known-issues.md"), "\n## Wrong answers and lost data\n")
	worst, _, _ = strings.Cut(worst, "\n## ")
	var want, got []string
	for _, entry := range issue.FindAllStringSubmatch(worst, -1) {
		want = append(want, entry[1])
	}
	_, section, _ := strings.Cut(read(t, "README.md"), "\n## Known issues\n")
	for _, link := range regexp.MustCompile(`(?m)^- \[(.+)\]\(docs/known-issues.md#`).FindAllStringSubmatch(section, -1) {
		got = append(got, link[1])
	}
	if !slices.Equal(got, want) || !strings.Contains(section, "(docs/known-issues.md)") {
		t.Errorf("it should link to the full list, and to these in this order:\n%s", strings.Join(want, "\n"))
	}
}

func read(t *testing.T, page string) string {
	text, err := os.ReadFile(filepath.Join(root, page))
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// listedIssues returns, for each title, the line that explains it.
func listedIssues(t *testing.T) map[string]string {
	explained, _, _ := strings.Cut(read(t, "docs/known-issues.md"), "\n## Seen, and not explained\n")
	entries := map[string]string{}
	for _, entry := range slices.Concat(issue.FindAllStringSubmatch(explained, -1), assumption.FindAllStringSubmatch(read(t, "docs/assumptions.md"), -1)) {
		entries[entry[1]] = entry[2]
	}
	return entries
}

// testedIssues returns, for each title, a file that expects it.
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
