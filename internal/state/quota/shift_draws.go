package quota

import (
	"bytes"
	"math"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A record of TypeDraws does not say of what kinds its limits are, since each command on the hold does. A restore has
// no command, so it tells a bucket's longer draw by what follows the fields that all have. See [draw.append].

// limitDraw is those fields, in a record: the amount, what is refundable, and the time.
type limitDraw []byte

const limitDrawBytes = 3 * 8

func (l limitDraw) at(end command.Time) command.Time { return end + command.Time(le.Uint64(l[16:])) }

func (l limitDraw) setAt(at, end command.Time) { le.PutUint64(l[16:], uint64(at-end)) }

func (l limitDraw) refundable() bool { return le.Uint64(l[8:]) != 0 }

// limitDraws yields the draws of an open hold's limits that may give something back. They point into the record.
func (first remembered) limitDraws(yield func(limitDraw) bool) {
	budgets, rest := first.draws()
	for range budgets {
		_, rest = cutBudgetDraw(rest)
	}
	for len(rest) >= limitDrawBytes {
		l := limitDraw(rest[:limitDrawBytes])
		if l.refundable() && !yield(l) {
			return
		}
		if startsWithBucketDraw(rest, first.end()) {
			rest = rest[bucketDrawBytes:]
		} else {
			rest = rest[limitDrawBytes:]
		}
	}
}

// startsWithBucketDraw looks at the word that is either a bucket's rate or the next
// limit's amount. As a number, every rate lies between 17 and 20 quadrillion.
func startsWithBucketDraw(draws []byte, end command.Time) bool {
	if len(draws) < bucketDrawBytes {
		return false
	}
	next := draws[limitDrawBytes:]
	if limitDraw(draws).refundable() {
		rate := Worth(le.Uint64(next))
		return rate >= worthOf(int64(command.Millisecond), math.MaxInt64) && rate <= worthOf(int64(command.MaxPeriodMs*command.Millisecond), 1)
	}
	// A bucket that can get nothing back has zeros there. So has a next limit of which nothing was asked.
	var unasked draw
	return bytes.HasPrefix(next, make([]byte, bucketDrawBytes-limitDrawBytes)) && !bytes.HasPrefix(next, unasked.append(nil, EntryWindow, end))
}
