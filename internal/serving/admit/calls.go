package admit

import "time"

const (
	// leastCalls of the slowest scripts take a runner a sixth of the default deadline.
	leastCalls = 32
	// promptCall is half of a gateway's 20 ms. A far cluster is allowed two round trips instead.
	promptCall = 10 * time.Millisecond
	// callsForgotten is how long a limit outlasts its last call. The next pipeline's may be slower.
	callsForgotten = 100 * time.Millisecond
)

// CallLimit limits the calls that one user's patient callers have in flight from an edge.
//
// The credit cannot, since it counts a script as one command, and a script may take as long
// as a thousand. Calls would then pile up in a runner, which refuses those that wait too long.
// So this limit starts small, as in TCP's slow start, and follows how soon the calls are answered.
type CallLimit struct {
	inFlight int
	// growth is how many more than leastCalls may be in flight.
	growth   float64
	judgedAt time.Duration
}

// Take reports whether there is room for one more call. If so, Release must follow.
func (l *CallLimit) Take(now time.Duration) bool {
	if l.inFlight == 0 && now-l.judgedAt > callsForgotten {
		l.growth = 0
	}
	if l.inFlight >= l.size() {
		return false
	}
	l.inFlight++
	return true
}

// Release gives a call's place back.
func (l *CallLimit) Release() { l.inFlight-- }

// Judge takes the round trip of a call that has run, before its Release. A limit that is
// in use grows by one for each that is prompt. It halves in a round trip of those that are not.
func (l *CallLimit) Judge(now, trip, path time.Duration) {
	if l.judgedAt = now; trip > max(promptCall, 2*path) {
		l.growth = max(l.growth-0.5, 0)
	} else if 2*l.inFlight > l.size() {
		l.growth++
	}
}

// Restart is for when a call has found no room in the cluster.
func (l *CallLimit) Restart() { l.growth = 0 }

func (l *CallLimit) size() int { return leastCalls + int(l.growth) }
