package record

import "github.com/tallyhouse/tallyhouse/internal/state/command"

// Draw is what a joint hold has taken from one key.
//
// A bucket regains tokens in the order in which they were taken, and a close gives back only those that it has not regained.
// Two things show that it has not: too little time has passed (unregained), or it lacks more than was taken since (queued).
type Draw struct {
	Amount int64

	// Of a budget's amount, so much is held in its counter's set of that generation, and so much is
	// an advance. The rest was paid by a counter that has gone.
	Held, Advanced int64
	Generation     uint64

	// The rest is for a bucket or a window. At most refundable can go back.
	Refundable int64
	// At is when the first of that was counted, or the time from which a bucket has been regaining it.
	// In format 8 a window has its end here.
	At command.Time
	// Fastest is the highest rate at which a bucket was drawn from since then.
	Fastest Worth
	// Turnover is what the bucket's would be if nobody else had drawn on it after this hold.
	Turnover Turnover
}

const bucketDrawBytes = LimitDrawBytes + 8 + TurnoverBytes

// Forfeited is what a budget's earlier counters have paid. That is neither refunded nor charged again.
func (d *Draw) Forfeited() int64 { return d.Amount - d.Held - d.Advanced }

// The most that the reply of a TH.CLOSE takes: found, and the head of its array.
const ReceiptHeadBytes = 2 + 2

// LimitReceiptBytes is the same for each limit: [1, remaining, 0, reset_after_ms]. A budget may be a SPEND.
const LimitReceiptBytes = 2 + 2 + 11 + 2 + 8

// Append is for a limit. It stores a time as its distance from the hold's end, since a restore may move that.
func (d *Draw) Append(dst []byte, kind Kind, end command.Time) []byte {
	dst = Le.AppendUint64(Le.AppendUint64(Le.AppendUint64(dst, uint64(d.Amount)), uint64(d.Refundable)), uint64(d.At-end))
	if kind == KindBucket {
		dst = AppendUint56(Le.AppendUint64(dst, uint64(d.Fastest)), uint64(d.Turnover))
	}
	return dst
}

func (d *Draw) Decode(r *command.Reader, kind Kind, end command.Time) {
	*d = Draw{Amount: int64(r.Uint64()), Refundable: int64(r.Uint64()), At: end + command.Time(r.Uint64())}
	if kind == KindBucket {
		d.Fastest, d.Turnover = Worth(r.Uint64()), Turnover(Uint56(r.Take(TurnoverBytes)))
	}
}
