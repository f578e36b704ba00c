package record

import (
	"bytes"
	"math"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A record of TypeDraws does not say of what kinds its limits are, since each command on the hold does. A restore has
// no command, so it tells a bucket's longer draw by what follows the fields that all have. See [draw.append].

// LimitDraw is those fields, in a record: the amount, what is refundable, and the time.
type LimitDraw []byte

const LimitDrawBytes = 3 * 8

func (l LimitDraw) At(end command.Time) command.Time { return end + command.Time(Le.Uint64(l[16:])) }

func (l LimitDraw) SetAt(at, end command.Time) { Le.PutUint64(l[16:], uint64(at-end)) }

func (l LimitDraw) refundable() bool { return Le.Uint64(l[8:]) != 0 }

// LimitDraws yields the draws of an open hold's limits that may give something back. They point into the record.
func (first Remembered) LimitDraws(yield func(LimitDraw) bool) {
	budgets, rest := first.Draws()
	for range budgets {
		_, rest = CutBudgetDraw(rest)
	}
	for len(rest) >= LimitDrawBytes {
		l := LimitDraw(rest[:LimitDrawBytes])
		if l.refundable() && !yield(l) {
			return
		}
		if startsWithBucketDraw(rest, first.End()) {
			rest = rest[bucketDrawBytes:]
		} else {
			rest = rest[LimitDrawBytes:]
		}
	}
}

// startsWithBucketDraw looks at the word that is either a bucket's rate or the next
// limit's amount. As a number, every rate lies between 17 and 20 quadrillion.
func startsWithBucketDraw(draws []byte, end command.Time) bool {
	if len(draws) < bucketDrawBytes {
		return false
	}
	next := draws[LimitDrawBytes:]
	if LimitDraw(draws).refundable() {
		rate := Worth(Le.Uint64(next))
		return rate >= WorthOf(int64(command.Millisecond), math.MaxInt64) && rate <= WorthOf(int64(command.MaxPeriodMs*command.Millisecond), 1)
	}
	// A bucket that can get nothing back has zeros there. So has a next limit of which nothing was asked.
	var unasked Draw
	return bytes.HasPrefix(next, make([]byte, bucketDrawBytes-LimitDrawBytes)) && !bytes.HasPrefix(next, unasked.Append(nil, KindWindow, end))
}
