package quota

import "github.com/tallyhouse/tallyhouse/internal/state/command"

// draw is what a joint hold has taken from one key.
type draw struct {
	amount int64

	// The rest is for a bucket or a window. At most refundable can go back.
	refundable int64
	// at is the end of the window in which that was counted, or the time from which a bucket has been regaining it.
	at command.Time
	// fastest is the highest rate at which a bucket was drawn from since then.
	fastest Worth
}

// The most that the reply of a TH.CLOSE takes: found, and the head of its array.
const receiptHeadBytes = 2 + 2

// receiptBytes is the same for each check: [1, balance] or [1, remaining, 0, reset_after_ms].
func receiptBytes(kind EntryKind) int {
	if kind == EntryCounter {
		return 2 + 2 + 11
	}
	return 2 + 2 + 11 + 2 + 8
}

// append stores a time as its distance from the hold's end, since a restore may move that.
func (d *draw) append(dst []byte, kind EntryKind, end command.Time) []byte {
	if dst = le.AppendUint64(dst, uint64(d.amount)); kind != EntryCounter {
		dst = le.AppendUint64(le.AppendUint64(dst, uint64(d.refundable)), uint64(d.at-end))
	}
	if kind == EntryBucket {
		dst = le.AppendUint64(dst, uint64(d.fastest))
	}
	return dst
}

func (d *draw) decode(r *command.Reader, kind EntryKind, end command.Time) {
	if *d = (draw{amount: int64(r.Uint64())}); kind != EntryCounter {
		d.refundable, d.at = int64(r.Uint64()), end+command.Time(r.Uint64())
	}
	if kind == EntryBucket {
		d.fastest = Worth(r.Uint64())
	}
}

// review gives up the refund if the window is over, or the bucket has regained it all.
func (d *draw) review(op *command.Op, c *cell) {
	over := !c.exists()
	if op.Kind == command.KindWindow {
		over = over || c.ends != d.at
	} else {
		b := bucketOf(op)
		over = over || !d.unregained(&b, c.now).positive()
	}
	if over {
		*d = draw{amount: d.amount}
	}
}

// add notes a check that has just been charged.
func (d *draw) add(op *command.Op, c *cell) {
	if op.N == 0 {
		return
	}
	switch {
	case op.Kind == command.KindWindow:
		d.at = c.ends
	case op.Kind == command.KindTake && d.refundable == 0:
		d.at, d.fastest = c.now, bucketOf(op).worth
	case op.Kind == command.KindTake:
		d.fastest = min(d.fastest, bucketOf(op).worth)
	}
	d.amount, d.refundable = d.amount+op.N, d.refundable+op.N
}

// unregained is how many ticks of the draw the bucket surely still lacks. It may be negative.
//
// A bucket does not know whose tokens it regains, so each hold takes all that has come in to be its own.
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

// settle brings what a bucket or a window was charged to the op's amount, as far as that can be undone.
func (d *draw) settle(op *command.Op, c *cell) {
	switch unused := d.amount - op.N; {
	case unused < 0:
		more := *op
		more.N = -unused
		adoptRate(&more, c)
		chargeValue(&more, c)
	case unused == 0 || d.refundable == 0:
	case op.Kind == command.KindWindow:
		useWindow(op, c, -min(unused, d.refundable))
	default:
		b := bucketOf(op)
		d.refill(&b, c, unused)
	}
}

func (d *draw) refill(b *bucket, c *cell, unused int64) {
	switch most := d.unregained(b, c.now); {
	case !most.less(b.cost(unused)):
		b.giveBack(c, unused)
	case b.excess(c) > 0:
		tokens, _ := most.divide(b.ticksPerToken)
		b.giveBack(c, tokens)
	default:
		b.setDebt(c, b.debt(c).minus(most))
	}
}
