package backup_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

func TestAnExportLeavesOutWhatASlidingWindowNoLongerCounts(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	p := localtest.Start(t, local.Config{Replicas: 1, ServeFlags: smallBounds}).Replicas[0]
	ctx, client := localtest.Context(t), connect(t, p)
	// On a busy machine the whole key may have ended before the backup. A longer period then leaves more time.
	for period := time.Second; ; period *= 2 {
		for _, n := range []int{900, 1} {
			must(t, client.Do(ctx, "TH.SLIDE", "key", n, 1000, period.Milliseconds()).Err())
			time.Sleep(period * 7 / 10)
		}
		path, _ := save(t, p)
		if rows := string(tallyhouse(t, "export", path)); strings.Contains(rows, ",sliding,1,") {
			return
		} else if strings.Contains(rows, ",sliding,") {
			t.Fatalf("only 1 counts, and the export is\n%s", rows)
		}
	}
}
