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
	// tentative is as in a clock.Reading. It is written only if it is set.
	tentative bool
}

// AnswerWith returns the answer of a machine whose stopwatch shows t for the beacon's cluster.
func (b *Beacon) AnswerWith(t command.Time, tentative bool) KeptTime {
	return KeptTime{b.sent, t, tentative && ranksAnchors(b.readIn)}
}

// Write encodes the answer.
func (k KeptTime) Write(w *wire.Writer) {
	k.echo.write(w)
	w.Fixed(uint64(k.time))
	if k.tentative {
		w.Bool(true)
	}
}

// ReadKeptTime reads what Write wrote.
func ReadKeptTime(r *wire.Reader) KeptTime {
	k := KeptTime{readSending(r), command.Time(r.Fixed()), len(r.Rest()) > 0}
	if k.tentative {
		r.Require(r.Bool())
	}
	return k
}

// HearKeptTime takes an answer, unless it is meant for another process.
func (e *Exchange) HearKeptTime(now time.Duration, from int, k KeptTime) {
	if k.echo.name != 0 && k.echo.name == e.name {
		e.Time.Peers().HeardKept(from, k.time, k.tentative, k.echo.at, now)
	}
}
