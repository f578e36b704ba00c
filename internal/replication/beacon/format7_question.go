package beacon

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Question asks a peer for the time, or is its answer. Commands wait for that
// in format 7, so it is answered at once, and is far lighter than a Beacon.
type Question struct {
	asked sending
	// answer is zero on the way there.
	answer command.Time
}

// Write encodes it.
func (q *Question) Write(w *wire.Writer) {
	q.asked.write(w)
	w.Fixed(uint64(q.answer))
}

// ReadQuestion reads what Write wrote.
func ReadQuestion(r *wire.Reader) *Question {
	return &Question{readSending(r), command.Time(r.Fixed())}
}

// Ask returns a Question for every peer, which is sent no earlier than now.
func (e *Exchange) Ask(now time.Duration) Question { return Question{asked: sending{e.name, now}} }

// HearQuestion takes in a Question, and reports whether it has become an answer that must be sent back.
func (e *Exchange) HearQuestion(now time.Duration, from int, q *Question) (answered bool) {
	if q.answer == 0 {
		q.answer = e.Time.OwnTime()
		return true
	}
	if q.asked.name == e.name {
		e.Time.Peers().Answered(from, q.answer, q.asked.at, now)
	}
	return false
}
