package knownbug

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

const verdictsPage = "docs/internals/promised.md"

var (
	issueRow   = regexp.MustCompile(`(?m)^\| (.+?) \| (P\d+(?:, P\d+)*|none) \|`)
	verdictRow = regexp.MustCompile(`(?m)^\| (P\d+) \| (.+?) \|`)
)

func TestTheVerdictsNameTheReadmesIssues(t *testing.T) {
	_, issues := readVerdicts(t)
	listed := listedIssues(t)
	for _, row := range issueRow.FindAllStringSubmatch(issues, -1) {
		if !listed[row[1]] {
			t.Errorf("%s names %q, which is not among the README's known issues", verdictsPage, row[1])
		}
		delete(listed, row[1])
	}
	for title := range listed {
		t.Errorf("%s does not say which promises %q breaks", verdictsPage, title)
	}
}

func TestAPromiseIsCalledBrokenIfAnIssueBreaksIt(t *testing.T) {
	verdicts, issues := readVerdicts(t)
	broken := map[string]bool{}
	for _, row := range issueRow.FindAllStringSubmatch(issues, -1) {
		for promise := range strings.SplitSeq(row[2], ", ") {
			broken[promise] = true
		}
	}
	delete(broken, "none")
	for _, row := range verdictRow.FindAllStringSubmatch(verdicts, -1) {
		if promise, verdict := row[1], row[2]; broken[promise] != (verdict == "**broken**") {
			t.Errorf("in %s the verdict on %s is %q, but that an issue breaks it is %t", verdictsPage, promise, verdict, broken[promise])
		}
		delete(broken, row[1])
	}
	for promise := range broken {
		t.Errorf("%s has no verdict on %s", verdictsPage, promise)
	}
}

// readVerdicts returns the page's last two tables.
func readVerdicts(t *testing.T) (verdicts, issues string) {
	page, err := os.ReadFile(filepath.Join(root, verdictsPage))
	if err != nil {
		t.Fatal(err)
	}
	_, rest, _ := strings.Cut(string(page), "\n## Verdicts\n")
	verdicts, issues, found := strings.Cut(rest, "\n### What breaks them\n")
	if !found {
		t.Fatalf("%s has no verdicts, or no table of issues", verdictsPage)
	}
	return verdicts, issues
}
