package meter

import (
	"cmp"

	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// Draw is what a joint hold has taken from one key. A limit recovers by itself, so only some of that can go back.
type Draw struct {
	record.Draw
	// Raises is the room that the hold's record has for those of a sliding window: see record.Raises.
	Raises []byte
}

// Review brings a limit's draw up to the cell's time. It gives up the refund if the limit has recovered from it.
func (m *Meter) Review(d *Draw, c *record.Cell, ofFormat8 bool) {
	if d.Refundable == 0 || !c.Exists() || !m.isRefundable(d, c, ofFormat8) {
		d.Draw = record.Draw{Amount: d.Amount}
		clear(d.Raises)
	}
}

func (m *Meter) isRefundable(d *Draw, c *record.Cell, ofFormat8 bool) bool {
	switch {
	case ofFormat8:
		return m.reviewOfFormat8(d, c)
	case m.Kind == command.KindWindow:
		return c.HasGrantsOf(d.At)
	case m.Kind == command.KindSlide:
		return reviewSliding(d, m.Op, c)
	}
	if !c.HasGrantsOf(d.At) { // so the time that has passed says nothing
		d.Refundable, d.At, d.Fastest = queued(d, &m.bucket, c), c.Now, c.Worth
	}
	d.Fastest = min(d.Fastest, c.Worth)
	return reviewBucket(d, &m.bucket, c)
}

// AddToDraw notes a check that has just been charged.
func (m *Meter) AddToDraw(d *Draw, c *record.Cell, ofFormat8 bool) {
	refundable := d.Refundable + m.N
	switch {
	case m.N == 0 || m.IsOnBudget():
	case ofFormat8:
		m.noteOfFormat8(d, c)
	default:
		c.Since = cmp.Or(c.Since, c.Now)
		m.noteGrant(d, c)
	}
	d.Amount, d.Refundable = d.Amount+m.N, refundable
}

// noteGrant follows the charge of a limit's N, which is positive and not yet counted in the draw.
func (m *Meter) noteGrant(d *Draw, c *record.Cell) {
	switch {
	case m.Kind == command.KindWindow:
		d.At = cmp.Or(d.At, c.Now)
	case m.Kind == command.KindSlide:
		noteSliding(d, m.Op, c)
	case d.Refundable == 0:
		d.At, d.Fastest, d.Turnover = c.Now, m.bucket.Worth, c.Turnover
	default:
		d.Fastest, d.Turnover = min(d.Fastest, m.bucket.Worth), d.Turnover.Plus(m.N)
	}
}

// Settle brings what a limit was charged to the op's amount, as far as that can be undone.
func (m *Meter) Settle(d *Draw, c *record.Cell) {
	switch unused := d.Amount - m.N; {
	case unused < 0:
		m.AdoptRate(c)
		m.Charge(c, -unused)
	case unused == 0 || d.Refundable <= 0:
	case m.Kind == command.KindWindow:
		m.useWindow(c, -min(unused, d.Refundable))
	case m.Kind == command.KindSlide:
		refundSliding(d, m.Op, c, unused)
	default:
		refundBucket(d, &m.bucket, c, unused)
	}
}

func reviewBucket(d *Draw, b *Bucket, c *record.Cell) (refundable bool) {
	if queued := queued(d, b, c); unregained(d, b, c.Now).Less(b.Cost(queued)) {
		d.Refundable, d.At = queued, c.Now
	}
	return unregained(d, b, c.Now).Positive()
}

// queued is how many tokens of the draw the bucket still lacks, even if none that were taken later have gone back.
func queued(d *Draw, b *Bucket, c *record.Cell) int64 {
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
func unregained(d *Draw, b *Bucket, now command.Time) int128.Int {
	if d.Refundable == 0 {
		return int128.Int{}
	}
	elapsed := max(now-d.At, 0)
	if d.Fastest < b.Worth {
		elapsed = command.Time(min(float64(elapsed)*(b.Worth.Nanoseconds()/d.Fastest.Nanoseconds()), float64(command.LatestStamp)))
	}
	return b.Cost(d.Refundable).Sub(int128.Product(int64(elapsed), b.TicksPerNs))
}

// refundBucket gives back as much of what is unused as it may.
func refundBucket(d *Draw, b *Bucket, c *record.Cell, unused int64) {
	switch most := unregained(d, b, c.Now); {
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
func (m *Meter) reviewOfFormat8(d *Draw, c *record.Cell) (refundable bool) {
	switch m.Kind {
	case command.KindWindow:
		return c.Ends == d.At
	case command.KindSlide:
		return countsAt(c.Now, d.At, m.PeriodMs)
	}
	return reviewBucket(d, &m.bucket, c)
}

func (m *Meter) noteOfFormat8(d *Draw, c *record.Cell) {
	switch {
	case m.Kind == command.KindTake:
		m.noteGrant(d, c)
	case m.Kind == command.KindWindow:
		d.At = c.Ends
	case d.Refundable == 0:
		d.At = c.Now
	}
}
