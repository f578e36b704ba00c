package books

import (
	"fmt"
	"math"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

func TestTheLargestBooksFitTheirPrice(t *testing.T) {
	const most, yearMs = math.MaxInt64, 366 * 24 * HourMs
	now := int64(1)<<42 - 9*yearMs
	b := Books{carried: most, LongestMs: yearMs, Lent: most, ahead: wholePeriod/2 - 1, Unalerted: 100, OfFormat11: true}
	b.aside = asidePeriods{{now + 3*yearMs, now + 2*yearMs, most, mostAhead}, {now, now - yearMs, most, mostAhead}}
	for range 1 + KeptPeriods {
		b.closeOpen(Period{now, now + 2*yearMs, most, most, most})
	}
	var read Books
	encoded := b.Append(nil)
	if read.Decode(encoded); record.MarkedHeadBytes+len(encoded) > MaxBooksBytes || fmt.Sprint(read) != fmt.Sprint(b) {
		t.Errorf("%v take %d bytes, and are read as %v", b, len(encoded), read)
	}
}

// They would take one byte more than that only if all sixteen of their amounts were over 2^56.
func TestNearlyTheLargestBooksWithASharedRowFitTheirPrice(t *testing.T) {
	const most, yearMs = math.MaxInt64, 366 * 24 * HourMs
	now := int64(1)<<42 - 9*yearMs
	b := Books{carried: -most, LongestMs: dayMs / 2, earlyMs: dayMs, Lent: 1 << 55, ahead: mostAhead, Unalerted: 100, OfFormat11: true}
	b.aside = asidePeriods{{now + 3*yearMs, now + 2*yearMs, most, mostAhead}, {now, now - yearMs, most, mostAhead}}
	for range KeptPeriods {
		b.closeOpen(Period{now, now + 2*yearMs, most, most, most})
	}
	b.closeOpen(Period{now, now + 2*dayMs, most, most, most})
	var read Books
	encoded := b.Append(nil)
	if read.Decode(encoded); record.MarkedHeadBytes+len(encoded) > MaxBooksBytes || fmt.Sprint(read) != fmt.Sprint(b) {
		t.Errorf("%v take %d bytes, and are read as %v", b, len(encoded), read)
	}
}
