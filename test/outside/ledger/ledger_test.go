package ledger

import (
	"io"
	"slices"
	"strings"
	"testing"
)

func TestAKnownIssueExcusesOnlyItsOwnCheck(t *testing.T) {
	l := New(io.Discard)
	l.Of(4).KnownIssue("A bug.").Expect(false, "as usual")
	var report strings.Builder
	if l.Report(&report, 3); len(l.Broken()) > 0 || !strings.Contains(report.String(), "BROKEN in 1 of 1") {
		t.Errorf("broken are %v, and the report is:\n%s", l.Broken(), &report)
	}
	if l.Of(4).Expect(false, "something new"); !slices.Equal(l.Broken(), []int{4}) {
		t.Errorf("after another failure, broken are %v", l.Broken())
	}
}
