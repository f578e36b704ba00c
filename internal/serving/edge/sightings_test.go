package edge

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

func TestChangesOnTheirWayNeitherCauseARepairOfPlansNorPutOneOff(t *testing.T) {
	const tick = timeouts.PlansApart / 10
	var seen sightings
	now := time.Unix(1e9, 0)
	for i := range uint64(10_000) {
		if now = now.Add(tick); seen.note(now, []uint64{1, i}) != nil || len(seen) > int(timeouts.PlansAgain/tick)+1 {
			t.Fatalf("passing difference %d is repaired, or %d are kept", i, len(seen))
		}
	}
	for i := range uint64(6) {
		if isDue := seen.note(now, []uint64{2, 7}) != nil; isDue != (i == 5) {
			t.Errorf("after %v of a lasting difference, a repair is due: %v", time.Duration(2*i)*tick, isDue)
		}
		seen.note(now.Add(tick), []uint64{3, i})
		now = now.Add(2 * tick)
	}
}
