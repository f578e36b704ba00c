package quota

import (
	"fmt"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// The key has used 90 in a period that ended before that of its last plan began.
func TestBooksRememberEachMoveToShorterPeriods(t *testing.T) {
	for activatedAt, want := range []string{"[1 99 ", "[1 99 ", "[1 99 ", "[1 99 ", "[1 10 "} {
		m, start := machineIn(format.Eight), epoch-epoch%(3600*command.Second)+3600*command.Second
		for i, step := range []struct{ atS, periodS, n int64 }{{0, 3600, 1}, {3600, 600, 90}, {4200, 100, 1}, {4300, 10, 1}} {
			if i == activatedAt {
				m.SetFormat(format.Nine)
			}
			apply(m, parse(fmt.Sprint("plan set p", i, " 100 0 ", 1000*step.periodS)), start)
			apply(m, parse(fmt.Sprint("spend ", step.n, " k=p", i)), start.PlusMs(1000*step.atS))
		}
		apply(m, parse("plan set last 100 0 200000"), start)
		if err := errUnlessReplyBegins(m, "spend 0 k=last", start.PlusMs(4310_000), want); err != nil {
			t.Errorf("with format 9 from step %d: %v", activatedAt, err)
		}
	}
}

// halvePeriods moves books so often to periods of half the length, and uses less in each.
func halvePeriods(t *testing.T, moves int) error {
	var b books
	var ends []int64
	now, used := int64(1)<<40, func(i int) int64 { return 100_000 - int64(i) }
	for i := range 1 + moves {
		b.turnOrResume(&command.Calendar{Unit: command.Fixed, LengthMs: 1 << (31 - i)}, now)
		b.open.allowance, now, ends = used(i), b.open.end, append(ends, b.open.end)
		encoded := b.append(nil)
		if len(encoded)-len(b.open.append(nil)) > maxBooksBytes-markedHeadBytes-maxPeriodBytes {
			t.Fatalf("books of %d bytes have no room for the largest figures", len(encoded))
		}
		b.decode(encoded)
	}
	for i := range moves {
		if got := b.slower.carriedInto(ends[i]-1, now); got != used(i) {
			return fmt.Errorf("period %d carries %d too much", i, got-used(i))
		}
	}
	return nil
}

func TestBooksRememberManyMovesToShorterPeriods(t *testing.T) {
	if err := halvePeriods(t, 9); err != nil {
		t.Error(err)
	}
	knownbug.Expect(t, "A key that has moved to shorter periods ten times can get too little allowance.", `carries \d too much`, func() error {
		return halvePeriods(t, 20)
	})
}
