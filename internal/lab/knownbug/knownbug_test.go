package knownbug

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

const root = "../../.."

type verdict struct {
	testing.TB
	failed bool
}

func (v *verdict) Errorf(string, ...any) { v.failed = true }

func TestATestFailsOnceItsBugIsGone(t *testing.T) {
	for _, symptom := range []error{errors.New("a wrong answer"), nil} {
		v := &verdict{TB: t}
		Expect(v, "A bug.", func() error { return symptom })
		if v.failed != (symptom == nil) {
			t.Errorf("with the symptom %v, failed is %t", symptom, v.failed)
		}
	}
}

func TestTheReadmeAndTheTestsKnowTheSameIssues(t *testing.T) {
	listed, tested := listedIssues(t), testedIssues(t)
	for title := range listed {
		if tested[title] == "" {
			t.Errorf("no test expects the known issue %q", title)
		}
	}
	for title, path := range tested {
		if !listed[title] {
			t.Errorf("%s expects %q, which is not among the README's known issues", path, title)
		}
	}
}

func listedIssues(t *testing.T) map[string]bool {
	readme, err := os.ReadFile(filepath.Join(root, "README.md"))
	if err != nil {
		t.Fatal(err)
	}
	_, section, found := strings.Cut(string(readme), "\n## Known issues\n")
	if !found {
		t.Fatal("the README has no known issues")
	}
	section, _, _ = strings.Cut(section, "\n## ")
	titles := map[string]bool{}
	for _, entry := range regexp.MustCompile(`(?m)^- \*\*(.+?)\*\*`).FindAllStringSubmatch(section, -1) {
		titles[entry[1]] = true
	}
	return titles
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
