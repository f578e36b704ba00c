package courier

import "time"

const (
	// overloadPatience is all that a command may wait in the queue under overload.
	overloadPatience = 5 * time.Millisecond
	// Overload begins when drops have gone on for this long, and ends when they
	// have stopped for as long.
	overloadSpell = 250 * time.Millisecond
)

// overload tells a queue that will drain from one that will not, in the manner
// of CoDel. The first kind follows an election or a burst, and is worth
// waiting in. The second only makes every answer late, so while it lasts the
// courier refuses early whatever it cannot send at once.
type overload struct {
	on                      bool
	dropping                bool
	firstDropAt, lastDropAt time.Duration
}

// dropped records a command lost to the queue. A grave loss needs no second
// opinion: the queue was full, or longer than the default patience.
func (o *overload) dropped(now time.Duration, grave bool) {
	if !o.dropping {
		o.dropping, o.firstDropAt = true, now
	}
	o.lastDropAt = now
	o.on = o.on || grave || now-o.firstDropAt >= overloadSpell
}

func (o *overload) tick(now time.Duration) {
	if now-o.lastDropAt >= overloadSpell {
		*o = overload{}
	}
}
