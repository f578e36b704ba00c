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
	// MayLag lets a group's word give way to that of a child which has since taken some of its slots.
	MayLag bool
	// Born and Given are its parent's word, which stands in until it has been heard.
	Born  uint64
	Given Set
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
		m.Final = m.Final || c.Ownership.IsGroup()
		if err := m.add(i, claims); err != nil {
			return nil, err
		}
	}
	if m == nil {
		return nil, nil
	}
	for i, c := range claims {
		for s := range c.Given.All {
			if m.owners[s] == 0 && !c.Heard {
				m.owners[s] = uint16(i + 1)
			}
		}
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
	for s, owner := range m.owners {
		if (s == 0 || owner != m.owners[s-1]) && !slices.Contains(m.order, int(owner-1)) {
			m.order = append(m.order, int(owner-1))
		}
	}
	slices.SortStableFunc(m.order, func(a, b int) int { return cmp.Compare(claims[a].born(), claims[b].born()) })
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
	case !slices.Equal(ours.Prefixes, theirs.Prefixes):
		return fmt.Errorf("%s keeps the prefixes %q together, and %s %q", first.Who, theirs.Prefixes, c.Who, ours.Prefixes)
	}
	return nil
}

func (m *Map) add(group int, claims []Claim) error {
	ours := claims[group].Ownership
	for s := range ours.Ranges.All {
		switch other, taken := m.Owner(s); {
		case !taken || claims[other].yieldsTo(ours):
			m.owners[s] = uint16(group + 1)
		case !claims[group].yieldsTo(claims[other].Ownership):
			return fmt.Errorf("the groups overlap: both %s and %s own slot %d", claims[other].Who, claims[group].Who, s)
		}
	}
	return nil
}

// yieldsTo reports that a claim is from before the other group got its slots.
func (c Claim) yieldsTo(other *Ownership) bool {
	return c.MayLag && other.Born != 0 && c.Ownership.Version <= other.Born
}

// Owner returns the index of the claim that has a key's slot, unless that group has yet to be heard.
func (m *Map) Owner(s Slot) (group int, known bool) { return int(m.owners[s]) - 1, m.owners[s] != 0 }

// Order lists the claims by their births and then their lowest slots, which is the same however they were given.
// A group's number is its place here. It is nil until all have been heard.
func (m *Map) Order() []int { return m.order }
