package quota

import (
	"cmp"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// draw is what a joint hold has taken from one key.
//
// A bucket regains tokens in the order in which they were taken, and a close gives back only those that it has not regained.
// Two things show that it has not: too little time has passed (unregained), or it lacks more than was taken since (queued).
type draw struct {
	amount int64

	// Of a budget's amount, so much is held in its counter's set of that generation, and so much is
	// an advance. The rest was paid by a counter that has gone.
	held, advanced int64
	generation     uint64

	// The rest is for a bucket or a window. At most refundable can go back.
	refundable int64
	// at is when the first of that was counted, or the time from which a bucket has been regaining it.
	// In format 8 a window has its end here.
	at command.Time
	// raises are those of a sliding window, and its record has room for raisesBytes of them.
	raises      raises
	raisesBytes int
	// fastest is the highest rate at which a bucket was drawn from since then.
	fastest Worth
	// turnover is what the bucket's would be if nobody else had drawn on it after this hold.
	turnover Turnover
}

const bucketDrawBytes = limitDrawBytes + 8 + turnoverBytes

// forfeited is what a budget's earlier counters have paid. That is neither refunded nor charged again.
func (d *draw) forfeited() int64 { return d.amount - d.held - d.advanced }

// The most that the reply of a TH.CLOSE takes: found, and the head of its array.
const receiptHeadBytes = 2 + 2

// limitReceiptBytes is the same for each limit: [1, remaining, 0, reset_after_ms]. A budget may be a SPEND.
const limitReceiptBytes = 2 + 2 + 11 + 2 + 8

// append is for a limit. It stores a time as its distance from the hold's end, since a restore may move that.
func (d *draw) append(dst []byte, kind EntryKind, end command.Time) []byte {
	dst = le.AppendUint64(le.AppendUint64(le.AppendUint64(dst, uint64(d.amount)), uint64(d.refundable)), uint64(d.at-end))
	if kind == EntryBucket {
		dst = appendUint56(le.AppendUint64(dst, uint64(d.fastest)), uint64(d.turnover))
	}
	return dst
}

func (d *draw) decode(r *command.Reader, kind EntryKind, end command.Time) {
	*d = draw{amount: int64(r.Uint64()), refundable: int64(r.Uint64()), at: end + command.Time(r.Uint64())}
	if kind == EntryBucket {
		d.fastest, d.turnover = Worth(r.Uint64()), Turnover(uint56(r.Take(turnoverBytes)))
	}
}

// review gives up the refund of a limit that has recovered from the draw.
func (d *draw) review(op *command.Op, c *cell, ofFormat8 bool) {
	refundable := d.refundable != 0 && c.exists()
	if refundable && ofFormat8 {
		refundable = d.reviewOfFormat8(op, c)
	} else if refundable {
		refundable = meters[op.Kind].(limitMeter).review(d, op, c)
	}
	if !refundable {
		*d = draw{amount: d.amount, raisesBytes: d.raisesBytes}
	}
}

// add notes a check that has just been charged.
func (d *draw) add(op *command.Op, c *cell, ofFormat8 bool) {
	refundable := d.refundable + op.N
	switch {
	case op.N == 0 || !op.Kind.IsLimit():
	case ofFormat8:
		d.noteOfFormat8(op, c)
	default:
		c.since = cmp.Or(c.since, c.now)
		meters[op.Kind].(limitMeter).note(d, op, c)
	}
	d.amount, d.refundable = d.amount+op.N, refundable
}

// settle brings what a limit was charged to the op's amount, as far as that can be undone.
func (d *draw) settle(op *command.Op, c *cell) {
	switch m, unused := meters[op.Kind].(limitMeter), d.amount-op.N; {
	case unused < 0:
		adoptRate(op, c)
		m.charge(op, c, -unused)
	case unused > 0 && d.refundable > 0:
		m.refund(d, op, c, unused)
	}
}

func (windowMeter) note(d *draw, _ *command.Op, c *cell) { d.at = cmp.Or(d.at, c.now) }

func (windowMeter) review(d *draw, _ *command.Op, c *cell) bool { return c.hasGrantsOf(d.at) }

func (windowMeter) refund(d *draw, op *command.Op, c *cell, unused int64) {
	useWindow(op, c, -min(unused, d.refundable))
}

func (bucketMeter) note(d *draw, op *command.Op, c *cell) {
	if d.refundable == 0 {
		d.at, d.fastest, d.turnover = c.now, bucketOf(op).worth, c.turnover
	} else {
		d.fastest, d.turnover = min(d.fastest, bucketOf(op).worth), d.turnover.plus(op.N)
	}
}

func (bucketMeter) review(d *draw, op *command.Op, c *cell) bool {
	if b := bucketOf(op); !c.hasGrantsOf(d.at) { // so the time that has passed says nothing
		d.refundable, d.at, d.fastest = d.queued(&b, c), c.now, c.worth
	}
	d.fastest = min(d.fastest, c.worth)
	return d.reviewBucket(op, c)
}

func (d *draw) reviewBucket(op *command.Op, c *cell) (refundable bool) {
	b := bucketOf(op)
	if queued := d.queued(&b, c); d.unregained(&b, c.now).less(b.cost(queued)) {
		d.refundable, d.at = queued, c.now
	}
	return d.unregained(&b, c.now).positive()
}

// queued is how many tokens of the draw the bucket still lacks, even if none that were taken later have gone back.
func (d *draw) queued(b *bucket, c *cell) int64 {
	later, known := c.turnover.since(d.turnover)
	ticks := b.debt(c).minus(b.cost(later))
	switch {
	case !known || !ticks.positive():
		return 0
	case !ticks.less(b.cost(d.refundable)):
		return d.refundable
	}
	tokens, _ := ticks.divide(b.ticksPerToken)
	return tokens
}

// unregained is how many ticks of the draw the bucket still lacks, even if it has regained no others. It may be negative.
func (d *draw) unregained(b *bucket, now command.Time) Int128 {
	if d.refundable == 0 {
		return Int128{}
	}
	elapsed := max(now-d.at, 0)
	if d.fastest < b.worth {
		elapsed = command.Time(min(float64(elapsed)*(b.worth.Nanoseconds()/d.fastest.Nanoseconds()), float64(command.LatestStamp)))
	}
	return b.cost(d.refundable).minus(product(int64(elapsed), b.ticksPerNs))
}

func (bucketMeter) refund(d *draw, op *command.Op, c *cell, unused int64) {
	b := bucketOf(op)
	switch most := d.unregained(&b, c.now); {
	case !most.less(b.cost(unused)):
		b.giveBack(c, unused)
	case b.excess(c) > 0:
		tokens, _ := most.divide(b.ticksPerToken)
		b.giveBack(c, tokens)
	default:
		b.setDebt(c, b.debt(c).minus(most))
	}
}
