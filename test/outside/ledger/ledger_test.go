package ledger

import (
	"io"
	"slices"
	"strings"
	"testing"
)

func TestOneFailedCheckBreaksItsPromise(t *testing.T) {
	l := New(io.Discard)
	l.Of(3, 4).Held()
	l.Of(4).Expect(false, "it waited")
	var report strings.Builder
	if l.Report(&report, 3); !slices.Equal(l.Broken(), []int{4}) || !strings.Contains(report.String(), "BROKEN in 1 of 2") {
		t.Errorf("broken are %v, and the report is:\n%s", l.Broken(), &report)
	}
}
