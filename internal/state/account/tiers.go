package account

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// tier is terms that many accounts share. They refer to it by name, so a change reaches them all at once.
type tier struct {
	name []byte
	terms
}

func (t *tier) code(c *codec) {
	lasting(c)
	t.terms.code(c)
	c.require(t.has&^tierOptions == 0 && t.check() == nil)
}

// noTier is in force where none is named.
var noTier = new(tier)

// tiers are all of the records of KindTier, decoded. None is ever deleted.
type tiers map[string]*tier

// find takes the empty name for noTier.
func (all tiers) find(name []byte) (*tier, error) {
	if len(name) == 0 {
		return noTier, nil
	}
	if t := all[string(name)]; t != nil {
		return t, nil
	}
	return nil, fmt.Errorf("there is no tier %q", name)
}

// require fails unless every tier that a change refers to is there.
func (all tiers) require(ch *Change) error {
	for name := range ch.given.tierNames {
		if _, err := all.find(name); err != nil {
			return err
		}
	}
	return nil
}

// LoadTier tells the machine of a record of KindTier that it did not write itself. It reads none from its Records.
func (m *Machine) LoadTier(name, value []byte) error {
	t, c := &tier{name: slices.Clone(name)}, reading(value)
	if t.code(&c); c.end() != nil || checkTierName(name) != nil {
		return fmt.Errorf("the tier %q: %w", name, errMalformed)
	}
	m.tiers[string(name)] = t
	return nil
}

func (m *Machine) setTier(dst []byte, c *Command) (command.Reply, error) {
	if err := m.tiers.require(c.Change); err != nil {
		return nil, err
	}
	t := m.tiers[string(c.Path)]
	if t == nil {
		if len(m.tiers) >= MaxTiers {
			return nil, fmt.Errorf("there are at most %d tiers", MaxTiers)
		}
		t = &tier{name: slices.Clone(c.Path)}
		m.tiers[string(c.Path)] = t
	}
	c.Change.applyTo(&t.terms)
	m.store.write(KindTier, c.Path, t)
	return command.AppendOK(dst), nil
}

func (all tiers) appendOne(dst, name []byte) command.Reply {
	if t := all[string(name)]; t != nil {
		return appendTerms(dst, &t.terms)
	}
	return command.AppendNil(dst)
}

func (all tiers) appendNames(dst []byte) command.Reply {
	dst = command.AppendArray(dst, len(all))
	for _, name := range slices.Sorted(maps.Keys(all)) {
		dst = appendText(dst, name)
	}
	return dst
}
