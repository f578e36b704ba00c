package books

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// halveInFormat9 moves books so often to periods of half the length, and uses less in each. It counts those that then carry too much.
func halveInFormat9(t *testing.T, moves int) (inexact int) {
	var b Books
	var ends []int64
	now, used := int64(1)<<40, func(i int) int64 { return 100_000 - int64(i) }
	for i := range 1 + moves {
		b.FollowInFormat9(&command.Calendar{Unit: command.Fixed, LengthMs: 1 << (31 - i)}, now)
		b.Open.Allowance, now, ends = used(i), b.Open.End, append(ends, b.Open.End)
		encoded := b.Append(nil)
		if len(encoded)-len(b.Open.append(nil)) > MaxBooksBytes-record.MarkedHeadBytes-maxPeriodBytes {
			t.Fatalf("books of %d bytes have no room for the largest figures", len(encoded))
		}
		b.Decode(encoded)
	}
	for i := range moves {
		if got := b.aside.carriedInto(ends[i]-1, now); got < used(i) {
			t.Errorf("period %d carries %d too little", i, used(i)-got)
		} else if got > used(i) {
			inexact++
		}
	}
	return inexact
}

func TestBooksOfFormat9RememberNineMovesAndJoinMore(t *testing.T) {
	if inexact := halveInFormat9(t, 9); inexact > 0 {
		t.Errorf("after nine moves, %d periods carry too much", inexact)
	}
	if halveInFormat9(t, 20) == 0 {
		t.Error("after twenty moves, none has been joined as version 0.3 joined them")
	}
}
