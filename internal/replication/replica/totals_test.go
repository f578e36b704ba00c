package replica

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
)

// 60,000 commands a second that take 5 ms each add up to three centuries in a year.
func TestTheSumOfLatenciesOutlastsADuration(t *testing.T) {
	const year = 365 * 24 * time.Hour
	var totals shared.Totals
	for range 3000 {
		totals.Path.Latency.Observe(year)
	}
	var s Status
	if describeTotals(&totals, &s); s.LatencySumMicros != 3000*uint64(year.Microseconds()) {
		t.Errorf("3,000 years add up to %d µs", s.LatencySumMicros)
	}
}
