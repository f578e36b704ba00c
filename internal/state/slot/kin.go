package slot

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// ChildName returns the name of the cluster that a split of another founds. A restored copy of either has another name.
func ChildName(parent, born uint64) uint64 {
	sum := sha256.Sum256(fmt.Append([]byte{0}, parent, born))
	return binary.LittleEndian.Uint64(sum[:]) | 1
}

// family finds out which claims descend from which, by their clusters' names.
type family struct {
	claims []Claim
	// parents has those that have been looked for, with -1 for none.
	parents map[int]int
}

func (f family) parentOf(i int) int {
	if _, known := f.parents[i]; !known {
		child := f.claims[i]
		f.parents[i] = slices.IndexFunc(f.claims, func(c Claim) bool {
			return c.born() < child.born() && ChildName(c.Cluster, child.born()) == child.Cluster
		})
	}
	return f.parents[i]
}

// yields reports that a claim is only late: its own cluster has since given the slots away, and they have come to the heir.
func (f family) yields(late, heir int) bool {
	for parent := f.parentOf(heir); parent >= 0; heir, parent = parent, f.parentOf(parent) {
		if parent == late {
			return f.claims[late].Ownership.VersionOrZero() <= f.claims[heir].born()
		}
	}
	return false
}

// Beside returns the ownership of a cluster that is restored while another group runs on. That keeps the slots which
// it has got from this one since. If there are none, it returns the same pointer.
func (o *Ownership) Beside(other *Ownership) (*Ownership, error) {
	if !other.IsGroup() {
		return nil, errors.New("that cluster is no group of a store")
	}
	next := *cmp.Or(o, &Ownership{Store: other.Store, Ranges: Set{Part(0, 1)}})
	if next.Name != other.Name {
		return nil, fmt.Errorf("that group belongs to store %s, and this one to %s", other.Name, next.Name)
	}
	younger := other.Born > next.Born
	theirs := SetOf(func(s Slot) bool {
		return other.Owns(s) || younger && slices.ContainsFunc(other.Children, func(c Child) bool { return c.Ranges.Has(s) })
	})
	if o.Stage() == StageCeded && other.Born >= o.Leaving().Born {
		frozen := o.Leaving().Ranges
		switch left := SetOf(func(s Slot) bool { return frozen.Has(s) && !theirs.Has(s) }); {
		case len(left) == 0:
			return o.besideChild(other), nil
		case !slices.Equal(left, frozen):
			return o.besideGrandchild(Child{Born: other.Born, Succeeds: other.Succeeds, State: Released, Ranges: theirs}, left), nil
		}
	}
	if next.Provisional && other.HasReleased(o) {
		next.Provisional = false
		return &next, nil
	}
	gift := SetOf(func(s Slot) bool { return next.Owns(s) && theirs.Has(s) })
	if len(gift) == 0 {
		return o, nil
	}
	if !younger {
		return nil, errors.New("that group has this one's slots, and does not come from a split of it" + o.adviceOnChildren(other))
	}
	if err := next.CheckGift(gift); err != nil {
		return nil, err
	}
	next.Version, next.Ranges = max(next.Version, other.Born)+1, next.without(gift)
	at := len(next.Children)
	if next.Splitting() { // that child must stay the last
		at--
	}
	next.Children = slices.Insert(slices.Clone(next.Children), at, Child{Born: other.Born, Succeeds: other.Succeeds, State: Released, Ranges: gift})
	return &next, nil
}

// adviceOnChildren names the children of another group that could be made from this one's backup.
func (o *Ownership) adviceOnChildren(parent *Ownership) (advice string) {
	for _, c := range parent.Children {
		if child := parent.ReleasedChild(c.Ranges); child != nil && o.Precedes(child) {
			advice += fmt.Sprintf("; if the group that got its slots %s is lost, give --child %[1]s", c.Ranges)
		}
	}
	return advice
}

// ReleasedChild returns the ownership of the child that got exactly those slots for good, or nil. It may be asked of nil.
func (o *Ownership) ReleasedChild(slots Set) *Ownership {
	for _, c := range cmp.Or(o, &Ownership{}).Children {
		if c.State == Released && slices.Equal(c.Ranges, slots) {
			return &Ownership{Store: o.Store, Version: c.Born + 1, Born: c.Born, Succeeds: c.Succeeds, Ranges: c.Ranges}
		}
	}
	return nil
}

// Precedes reports that this cluster, which may be nil, has all the keys of a group that is yet to be split off from it or from a child of it.
func (o *Ownership) Precedes(heir *Ownership) bool {
	if !o.IsGroup() {
		return true
	}
	leaving := cmp.Or(o.Leaving(), &Child{}).Ranges
	lacking := SetOf(func(s Slot) bool { return heir.Owns(s) && !o.Owns(s) && !leaving.Has(s) })
	return o.Name == heir.Name && o.Born < heir.Born && len(lacking) == 0
}

// besideChild is Beside for the child that has the frozen slots by now. It may have replaced a lost one, and may have been released.
func (o *Ownership) besideChild(child *Ownership) *Ownership {
	next := *o
	next.Version, next.Children = max(o.Version, child.Born)+1, slices.Clone(o.Children)
	next.Leaving().Born = child.Born
	next.Leaving().Succeeds = child.Succeeds
	if !child.Provisional {
		next.Leaving().State, next.Former = Released, nil
	}
	return &next
}

// besideGrandchild leaves only some slots frozen, since the child has passed the others on.
func (o *Ownership) besideGrandchild(heir Child, left Set) *Ownership {
	next := *o
	next.Version, next.Children = max(o.Version, heir.Born)+1, slices.Insert(slices.Clone(o.Children), len(o.Children)-1, heir)
	next.Leaving().Ranges = left
	return &next
}

// HasReleased reports that another group is this one's child, and has its slots for good. Either may be nil.
func (o *Ownership) HasReleased(child *Ownership) bool {
	return o != nil && child != nil && o.Name == child.Name &&
		slices.ContainsFunc(o.Children, func(c Child) bool { return c.State == Released && c.Born == child.Born })
}
