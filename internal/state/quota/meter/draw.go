package meter

import (
	"cmp"

	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// ReviewDraw gives up the refund of a limit that has recovered from the draw.
func ReviewDraw(d *record.Draw, op *command.Op, c *record.Cell, ofFormat8 bool) {
	refundable := d.Refundable != 0 && c.Exists()
	if refundable && ofFormat8 {
		refundable = reviewOfFormat8(d, op, c)
	} else if refundable {
		refundable = ByKind[op.Kind].(limitMeter).review(d, op, c)
	}
	if !refundable {
		*d = record.Draw{Amount: d.Amount, RaisesBytes: d.RaisesBytes}
	}
}

// AddToDraw notes a check that has just been charged.
func AddToDraw(d *record.Draw, op *command.Op, c *record.Cell, ofFormat8 bool) {
	refundable := d.Refundable + op.N
	switch {
	case op.N == 0 || !op.Kind.IsLimit():
	case ofFormat8:
		noteOfFormat8(d, op, c)
	default:
		c.Since = cmp.Or(c.Since, c.Now)
		ByKind[op.Kind].(limitMeter).note(d, op, c)
	}
	d.Amount, d.Refundable = d.Amount+op.N, refundable
}

// SettleDraw brings what a limit was charged to the op's amount, as far as that can be undone.
func SettleDraw(d *record.Draw, op *command.Op, c *record.Cell) {
	switch m, unused := ByKind[op.Kind].(limitMeter), d.Amount-op.N; {
	case unused < 0:
		AdoptRate(op, c)
		m.charge(op, c, -unused)
	case unused > 0 && d.Refundable > 0:
		m.refund(d, op, c, unused)
	}
}

func (windowMeter) note(d *record.Draw, _ *command.Op, c *record.Cell) { d.At = cmp.Or(d.At, c.Now) }

func (windowMeter) review(d *record.Draw, _ *command.Op, c *record.Cell) bool {
	return c.HasGrantsOf(d.At)
}

func (windowMeter) refund(d *record.Draw, op *command.Op, c *record.Cell, unused int64) {
	useWindow(op, c, -min(unused, d.Refundable))
}

func (bucketMeter) note(d *record.Draw, op *command.Op, c *record.Cell) {
	if d.Refundable == 0 {
		d.At, d.Fastest, d.Turnover = c.Now, BucketOf(op).Worth, c.Turnover
	} else {
		d.Fastest, d.Turnover = min(d.Fastest, BucketOf(op).Worth), d.Turnover.Plus(op.N)
	}
}

func (bucketMeter) review(d *record.Draw, op *command.Op, c *record.Cell) bool {
	if b := BucketOf(op); !c.HasGrantsOf(d.At) { // so the time that has passed says nothing
		d.Refundable, d.At, d.Fastest = queued(d, &b, c), c.Now, c.Worth
	}
	d.Fastest = min(d.Fastest, c.Worth)
	return reviewBucket(d, op, c)
}

func reviewBucket(d *record.Draw, op *command.Op, c *record.Cell) (refundable bool) {
	b := BucketOf(op)
	if queued := queued(d, &b, c); unregained(d, &b, c.Now).Less(b.Cost(queued)) {
		d.Refundable, d.At = queued, c.Now
	}
	return unregained(d, &b, c.Now).Positive()
}

// queued is how many tokens of the draw the bucket still lacks, even if none that were taken later have gone back.
func queued(d *record.Draw, b *Bucket, c *record.Cell) int64 {
	later, known := c.Turnover.Since(d.Turnover)
	ticks := b.debt(c).Sub(b.Cost(later))
	switch {
	case !known || !ticks.Positive():
		return 0
	case !ticks.Less(b.Cost(d.Refundable)):
		return d.Refundable
	}
	tokens, _ := ticks.Divide(b.TicksPerToken)
	return tokens
}

// unregained is how many ticks of the draw the bucket still lacks, even if it has regained no others. It may be negative.
func unregained(d *record.Draw, b *Bucket, now command.Time) int128.Int {
	if d.Refundable == 0 {
		return int128.Int{}
	}
	elapsed := max(now-d.At, 0)
	if d.Fastest < b.Worth {
		elapsed = command.Time(min(float64(elapsed)*(b.Worth.Nanoseconds()/d.Fastest.Nanoseconds()), float64(command.LatestStamp)))
	}
	return b.Cost(d.Refundable).Sub(int128.Product(int64(elapsed), b.TicksPerNs))
}

func (bucketMeter) refund(d *record.Draw, op *command.Op, c *record.Cell, unused int64) {
	b := BucketOf(op)
	switch most := unregained(d, &b, c.Now); {
	case !most.Less(b.Cost(unused)):
		b.GiveBack(c, unused)
	case b.excess(c) > 0:
		tokens, _ := most.Divide(b.TicksPerToken)
		b.GiveBack(c, tokens)
	default:
		b.setDebt(c, b.debt(c).Sub(most))
	}
}

// reviewOfFormat8 knows a limit only by its end, or by how much time has passed.
func reviewOfFormat8(d *record.Draw, op *command.Op, c *record.Cell) (refundable bool) {
	switch op.Kind {
	case command.KindWindow:
		return c.Ends == d.At
	case command.KindSlide:
		return countsAt(c.Now, d.At, op.PeriodMs)
	}
	return reviewBucket(d, op, c)
}

func noteOfFormat8(d *record.Draw, op *command.Op, c *record.Cell) {
	switch {
	case op.Kind == command.KindTake:
		bucketMeter{}.note(d, op, c)
	case op.Kind == command.KindWindow:
		d.At = c.Ends
	case d.Refundable == 0:
		d.At = c.Now
	}
}
