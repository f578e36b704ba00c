package slot

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
)

// MaxGroups is how many a store may have. A scan's cursor has room for no more.
const MaxGroups = 256

const maxRanges = 256

// Range is the slots from First to Last, both included.
type Range struct{ First, Last Slot }

func (r Range) String() string {
	if r.First == r.Last {
		return fmt.Sprint(r.First)
	}
	return fmt.Sprint(r.First, "-", r.Last)
}

// Part returns one of so many equal parts of the slots, counted from zero.
func Part(index, parts int) Range {
	return Range{First: Slot(index * Count / parts), Last: Slot((index+1)*Count/parts - 1)}
}

// ParseRanges reads a list such as "0-99,200", or "1/3" for Part(1, 3).
func ParseRanges(text string) (ranges []Range, err error) {
	below := func(number string, limit int) int {
		n, bad := strconv.Atoi(number)
		if bad != nil || n < 0 || n >= limit {
			err = fmt.Errorf("slots are ranges within 0-%d, such as 0-99,200-299, or K/N for part K of N, with 0 <= K < N <= %d; not %q", Count-1, MaxGroups, text)
		}
		return n
	}
	if index, of, ok := strings.Cut(text, "/"); ok {
		parts := below(of, MaxGroups+1)
		if k := below(index, parts); err == nil {
			return []Range{Part(k, parts)}, nil
		}
		return nil, err
	}
	for item := range strings.SplitSeq(text, ",") {
		first, last, isRange := strings.Cut(item, "-")
		if !isRange {
			last = first
		}
		end := below(last, Count)
		ranges = append(ranges, Range{First: Slot(below(first, end+1)), Last: Slot(end)})
	}
	return ranges, err
}

// Set is some slots. Its ranges are in order, and do not overlap.
type Set []Range

// SetOf returns the slots that pass a test.
func SetOf(has func(Slot) bool) (set Set) {
	for s := range Slot(Count) {
		switch last := len(set) - 1; {
		case !has(s):
		case last >= 0 && set[last].Last == s-1:
			set[last].Last = s
		default:
			set = append(set, Range{s, s})
		}
	}
	return set
}

// NewSet takes the ranges in any order.
func NewSet(ranges ...Range) (Set, error) {
	set := Set(slices.SortedFunc(slices.Values(ranges), func(a, b Range) int { return cmp.Compare(a.First, b.First) }))
	return set, set.check()
}

// ParseSet reads what ParseRanges does.
func ParseSet(text string) (Set, error) {
	ranges, err := ParseRanges(text)
	if err != nil {
		return nil, err
	}
	return NewSet(ranges...)
}

func (set Set) check() error {
	if len(set) == 0 || len(set) > maxRanges {
		return fmt.Errorf("a group has 1 to %d ranges of slots, not %d", maxRanges, len(set))
	}
	for i, r := range set {
		if r.First > r.Last || i > 0 && r.First <= set[i-1].Last {
			return fmt.Errorf("slot %d is given twice", r.First)
		}
	}
	return nil
}

// Has reports whether a slot is in the set.
func (set Set) Has(s Slot) bool {
	i, _ := slices.BinarySearchFunc(set, s, func(r Range, s Slot) int { return cmp.Compare(r.Last, s) })
	return i < len(set) && set[i].First <= s
}

// All yields its slots in order.
func (set Set) All(yield func(Slot) bool) {
	for _, r := range set {
		for s := r.First; s <= r.Last; s++ {
			if !yield(s) {
				return
			}
		}
	}
}

// String is what ParseRanges reads.
func (set Set) String() string {
	texts := make([]string, len(set))
	for i, r := range set {
		texts[i] = r.String()
	}
	return strings.Join(texts, ",")
}

func (set Set) write(w *wire.Writer) {
	w.Int(len(set))
	for _, r := range set {
		w.Int(int(r.First))
		w.Int(int(r.Last))
	}
}

func readSet(r *wire.Reader) (set Set) {
	for range r.Count(2) {
		set = append(set, Range{Slot(r.Below(Count)), Slot(r.Below(Count))})
	}
	return set
}
