package beacon

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// KeptTime is how an anchor that has lost its folder answers a beacon. It sends none of its own.
type KeptTime struct {
	echo sending
	time command.Time
}

// AnswerWith returns the answer of a machine whose stopwatch shows t for the beacon's cluster.
func (b *Beacon) AnswerWith(t command.Time) KeptTime { return KeptTime{b.sent, t} }

// Write encodes the answer.
func (k KeptTime) Write(w *wire.Writer) {
	k.echo.write(w)
	w.Fixed(uint64(k.time))
}

// ReadKeptTime reads what Write wrote.
func ReadKeptTime(r *wire.Reader) KeptTime { return KeptTime{readSending(r), command.Time(r.Fixed())} }

// HearKeptTime takes an answer, unless it is meant for another process.
func (e *Exchange) HearKeptTime(now time.Duration, from int, k KeptTime) {
	if k.echo.name != 0 && k.echo.name == e.name {
		e.clock.HeardKept(from, k.time, k.echo.at, now)
	}
}
