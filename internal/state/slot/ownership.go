package slot

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// MaxGroups is how many a store may have. A scan's cursor has room for no more.
const MaxGroups = 256

const maxRanges = 256

// State says what a group may do with some slots. The values are stored.
type State uint8

// A slot that leaves a group passes through these in order. A group serves only the first.
const (
	Owned State = iota
	// Frozen slots have been given to another group, and their keys are kept until that has saved them.
	Frozen
	// Released slots are safe there, so their keys may be freed.
	Released
	statesEnd
)

// Range is the slots from First to Last, both included.
type Range struct {
	First, Last Slot
	State       State
}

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

// Ownership is a group's place in its store. It never changes once made, so any goroutine may use
// it. A nil *Ownership is that of a cluster which is no group, and runs any command.
type Ownership struct {
	Store
	// Version rises whenever the group's ranges change, so that the newer of two replicas' words can be told.
	Version uint64
	// Ranges are in order, and do not overlap.
	Ranges []Range
}

// NewOwnership is for a group that is being founded. It takes the ranges in any order.
func NewOwnership(store Store, ranges ...Range) (*Ownership, error) {
	byFirst := func(a, b Range) int { return cmp.Compare(a.First, b.First) }
	o := &Ownership{Store: store, Version: 1, Ranges: slices.SortedFunc(slices.Values(ranges), byFirst)}
	return o, o.check()
}

func (o *Ownership) check() error {
	if len(o.Ranges) == 0 || len(o.Ranges) > maxRanges {
		return fmt.Errorf("a group has 1 to %d ranges of slots, not %d", maxRanges, len(o.Ranges))
	}
	for i, r := range o.Ranges {
		if r.First > r.Last || i > 0 && r.First <= o.Ranges[i-1].Last {
			return fmt.Errorf("slot %d is given twice", r.First)
		}
	}
	return o.Store.check()
}

// Owns reports whether the group serves a slot.
func (o *Ownership) Owns(s Slot) bool {
	i, _ := slices.BinarySearchFunc(o.Ranges, s, func(r Range, s Slot) int { return cmp.Compare(r.Last, s) })
	return i < len(o.Ranges) && o.Ranges[i].First <= s && o.Ranges[i].State == Owned
}

func (o *Ownership) owned() []Range {
	return slices.DeleteFunc(slices.Clone(o.Ranges), func(r Range) bool { return r.State != Owned })
}

// Slots lists those that the group serves, as ParseRanges reads them.
func (o *Ownership) Slots() string { return list(o.owned()) }

func list(ranges []Range) string {
	texts := make([]string, len(ranges))
	for i, r := range ranges {
		texts[i] = r.String()
	}
	return strings.Join(texts, ",")
}

// Refusal returns the reply to a valid command that the group may not run, or else nil.
func (o *Ownership) Refusal(cmd command.Command) command.Reply {
	if o == nil {
		return nil
	}
	switch s := o.Of(cmd); {
	case s == Crossed:
		return command.CrossSlot
	case s < Count && !o.Owns(s):
		return command.WrongGroup(int(s))
	}
	return nil
}

// Encode returns what ParseOwnership reads. It is empty for nil.
func (o *Ownership) Encode() string {
	if o == nil {
		return ""
	}
	var w wire.Writer
	w.Bytes([]byte(o.Name))
	w.Int(len(o.Prefixes))
	for _, prefix := range o.Prefixes {
		w.Bytes([]byte(prefix))
	}
	w.Uint(o.Version)
	w.Int(len(o.Ranges))
	for _, r := range o.Ranges {
		w.Int(int(r.First))
		w.Int(int(r.Last))
		w.Int(int(r.State))
	}
	return string(w)
}

// ParseOwnership is safe on any bytes.
func ParseOwnership(encoded string) (*Ownership, error) {
	if encoded == "" {
		return nil, nil
	}
	r := wire.NewReader([]byte(encoded))
	o := &Ownership{Store: Store{Name: string(r.Bytes())}}
	for range r.Count(1) {
		o.Prefixes = append(o.Prefixes, string(r.Bytes()))
	}
	o.Version = r.Uint()
	for range r.Count(3) {
		o.Ranges = append(o.Ranges, Range{Slot(r.Below(Count)), Slot(r.Below(Count)), State(r.Below(int(statesEnd)))})
	}
	if err := cmp.Or(r.End(), o.check()); err != nil {
		return nil, fmt.Errorf("a group's slots: %w", err)
	}
	return o, nil
}
