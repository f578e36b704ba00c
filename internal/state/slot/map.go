package slot

import (
	"cmp"
	"fmt"
	"slices"
)

// Claim is what is known of one of the groups that somebody takes for a store.
type Claim struct {
	// Who names the group in an error, by its addresses or its file.
	Who string
	// Heard means that Ownership is the group's own word.
	Heard     bool
	Ownership *Ownership
	// Cluster is the name of a running group. It lets the group's word give way to that of a child which has since taken some of its slots.
	Cluster uint64
	// Born, Succeeds and Given are its parent's word, which stands in until it has been heard.
	Born, Succeeds uint64
	Given          Set
}

// Map says which group owns each slot. It never changes once made.
type Map struct {
	Store
	// Final is false while the one cluster may yet go back to running any command.
	Final bool
	// owners holds a group's index plus one.
	owners [Count]uint16
	order  []int
}

// NewMap says what is wrong with a set of groups, if anything: one of another store, a slot with two owners,
// or, once all have been heard, a slot with none. The map is nil if none has been heard.
func NewMap(claims []Claim) (m *Map, err error) {
	first := slices.IndexFunc(claims, func(c Claim) bool { return c.Heard })
	kin := family{claims, map[int]int{}}
	for i, c := range claims {
		if !c.Heard {
			continue
		}
		if err := c.belongsWith(claims[first]); err != nil {
			return nil, err
		}
		if m == nil {
			m = &Map{Store: c.Ownership.Store}
		}
		store, fits := m.Store.With(c.Ownership.Store)
		if !fits {
			return nil, fmt.Errorf("%s keeps the prefixes %q together, and %s %q", claims[first].Who, m.Prefixes, c.Who, c.Ownership.Prefixes)
		}
		m.Store, m.Final = store, m.Final || c.Ownership.IsGroup()
		if err := m.add(i, c.Ownership.Ranges, kin); err != nil {
			return nil, err
		}
	}
	if m == nil {
		return nil, nil
	}
	for i, c := range claims {
		if c.Heard {
			err = cmp.Or(err, c.differsFrom(claims[:i]))
		} else {
			err = cmp.Or(err, m.add(i, c.Given, kin))
		}
	}
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(claims, func(c Claim) bool { return !c.Heard && c.Given == nil }) {
		return m, nil
	}
	if gaps := SetOf(func(s Slot) bool { return m.owners[s] == 0 }); len(gaps) > 0 {
		return nil, fmt.Errorf("a group of store %s is missing: none of those given owns slots %s", m.Name, gaps)
	}
	m.number(claims)
	return m, nil
}

func (m *Map) number(claims []Claim) {
	for i, c := range claims {
		if c.Heard || len(c.Given) > 0 {
			m.order = append(m.order, i)
		}
	}
	slices.SortFunc(m.order, func(a, b int) int { return cmp.Compare(claims[a].rank(), claims[b].rank()) })
}

func (c Claim) rank() uint64 {
	return cmp.Or(c.Ownership, &Ownership{Born: c.Born, Succeeds: c.Succeeds}).Rank()
}

// Rank puts a store's groups in the order of their numbers. It counts the slots that a group has given away, so no split changes it.
func (o *Ownership) Rank() uint64 {
	if o.Succeeds != 0 {
		return Count + o.Succeeds
	}
	return o.Tag()
}

// Tag tells a group from the store's others, and from a lost child that it succeeds. Clients of every version have the same.
func (o *Ownership) Tag() uint64 {
	if o.Born != 0 {
		return Count + o.Born
	}
	lowest := o.Ranges[0].First
	for _, child := range o.Children {
		lowest = min(lowest, child.Ranges[0].First)
	}
	return 1 + uint64(lowest)
}

func (c Claim) born() uint64 {
	if c.Heard {
		return c.Ownership.Born
	}
	return c.Born
}

func (c Claim) belongsWith(first Claim) error {
	switch ours, theirs := c.Ownership, first.Ownership; {
	case ours == nil:
		return fmt.Errorf("%s is a cluster of its own, and no group of a store", c.Who)
	case ours.Name != theirs.Name:
		return fmt.Errorf("%s belongs to store %s, and %s to store %s", first.Who, theirs.Name, c.Who, ours.Name)
	}
	return nil
}

func (c Claim) differsFrom(others []Claim) error {
	for _, other := range others {
		if other.Heard && other.Cluster == c.Cluster && c.Cluster != 0 {
			return fmt.Errorf("%s and %s are one cluster", other.Who, c.Who)
		}
	}
	return nil
}

func (m *Map) add(group int, slots Set, kin family) error {
	ours := kin.claims[group]
	for s := range slots.All {
		switch other, taken := m.Owner(s); {
		case !taken || kin.yields(other, group):
			m.owners[s] = uint16(group + 1)
		case !ours.Heard && kin.claims[other].born() > ours.Born: // its parent cannot know what it has passed on
		case !kin.yields(group, other):
			return fmt.Errorf("the groups overlap: both %s and %s own slot %d", kin.claims[other].Who, ours.Who, s)
		}
	}
	return nil
}

// Owner returns the index of the claim that has a key's slot, unless that group has yet to be heard.
func (m *Map) Owner(s Slot) (group int, known bool) { return int(m.owners[s]) - 1, m.owners[s] != 0 }

// Order lists the founded groups by the lowest slots that they began with, and then the children of splits by their births.
// A group's number is its place here, in cursors, backups and statuses alike. It is nil until all have been heard.
func (m *Map) Order() []int { return m.order }
