package pace

import "time"

const (
	quickestTurn, slowestTurn = 120 * time.Microsecond, 250 * time.Microsecond
	// turnsPerAnswer keeps the rests to a small part of what a command waits.
	turnsPerAnswer = 12
	tempoPeriod    = 100 * time.Millisecond
)

// Tempo is the Governor's interval for a replica. It follows how long answers take.
//
// Where the network and the disks are quick, rests are a good part of that, and
// short ones pay. Where they are slow, more turns would only make more packets.
type Tempo struct {
	interval time.Duration
	// The mean is being measured from this time and these totals on.
	since   time.Duration
	waited  time.Duration
	answers uint64
}

// Interval takes the number of answers ever given, and the sum of their waits.
func (t *Tempo) Interval(now time.Duration, answers uint64, waited time.Duration) time.Duration {
	if now-t.since >= tempoPeriod {
		interval := slowestTurn // with no clients of its own, it cannot tell
		if answers > t.answers {
			mean := (waited - t.waited) / time.Duration(answers-t.answers)
			interval = min(mean/turnsPerAnswer, slowestTurn)
		}
		*t = Tempo{interval, now, waited, answers}
	}
	return max(t.interval, quickestTurn)
}
