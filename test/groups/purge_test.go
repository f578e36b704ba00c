package groups

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

// A hold's record has only a digest of so long a key.
func TestHoldsOnDeletedBudgetsWithLongNamesCanBePurged(t *testing.T) {
	t.Parallel()
	edge := connect(t, localtest.Start(t, threeGroups(1)).Edges[0])
	for _, tag := range tags {
		gone, kept := tag+strings.Repeat("g", 300), tag+strings.Repeat("k", 300)
		edge.expect("MSET "+gone+" 9 "+kept+" 9", "OK", "TH.HOLD call-a"+tag+" 600000 DEBIT "+gone+" 4", "[1", "TH.HOLD call-b"+tag+" 600000 DEBIT "+kept+" 4", "[1")
		edge.expect("DEL "+gone, "1")
	}
	for cursor, more := "0", true; more; more = cursor != "0" {
		page, err := edge.Do(t.Context(), "TH.PURGE", "HOLDS", "call-", cursor).Slice()
		must(t, err)
		cursor = fmt.Sprint(page[0])
	}
	for _, tag := range tags {
		edge.expect("TH.FORGET call-a"+tag, "1", "TH.CLOSE call-b"+tag+" DEBIT "+tag+strings.Repeat("k", 300)+" 1", "[1 [1 8]]")
	}
}
