package account

import (
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"unsafe"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// tier is terms that many accounts share. They refer to it by name, so a change reaches them all at once.
type tier struct {
	name []byte
	// terms has the defaults for the numbers that it lacks.
	terms
	// ofMembers saves a search. It is nil unless the terms name such a tier, and that is there.
	ofMembers *tier
	// check is that of the terms, which last matched it in the round checkedIn.
	check     uint32
	checkedIn uint64
}

// MaxTierBytes is the longest encoded tier.
const MaxTierBytes = 1 + 4 + 8*int(optionEvery) + 1 + MaxLevelBytes

func (t *terms) codeTier(c *codec) {
	mark := uint8(command.TierMark)
	c.small(&mark, command.TierMark)
	t.code(c)
	c.require(mark == command.TierMark && t.has&^tierOptions == 0 && t.check() == nil)
}

func decodeTier(encoded []byte) (t terms, err error) {
	c := reading(encoded)
	t.numbers = defaults
	t.codeTier(&c)
	return t, c.end()
}

// CheckTier returns an error unless Tiers can take a tier of that name and encoding.
func CheckTier(name, encoded []byte) error {
	if _, err := decodeTier(encoded); err != nil || checkTierName(name) != nil {
		return fmt.Errorf("the tier %q: %w", name, errMalformed)
	}
	return nil
}

func (t *tier) checkNow() uint32 {
	return crc32.ChecksumIEEE((*[unsafe.Sizeof(t.terms)]byte)(unsafe.Pointer(&t.terms))[:])
}

// noTier is in force where none is named.
var noTier = &tier{terms: terms{numbers: defaults}}

// Tiers are all that a store has, decoded. Whoever keeps them encoded gives each to Put. None is ever deleted. The zero value is empty.
type Tiers struct {
	// Damage is what to panic with if one has changed by itself.
	Damage error
	byName map[string]*tier
	// recent was found last.
	recent *tier
	round  uint64
}

// Recheck has each tier checked for damage when it is next used.
func (all *Tiers) Recheck() { all.round++ }

func (all *Tiers) checked(t *tier) *tier {
	if t.checkedIn != all.round {
		all.verify(t)
	}
	return t
}

func (all *Tiers) verify(t *tier) {
	if t.checkedIn = all.round; t.checkNow() != t.check {
		panic(all.Damage)
	}
}

// find returns nil if there is none.
func (all *Tiers) find(name []byte) *tier {
	if all.recent == nil || string(all.recent.name) != string(name) {
		if all.recent = all.byName[string(name)]; all.recent == nil {
			return nil
		}
	}
	return all.checked(all.recent)
}

func errNoTier(name []byte) error { return fmt.Errorf("there is no tier %q", name) }

// require fails unless every tier that a change refers to is there.
func (all *Tiers) require(ch *Change) error {
	for name := range ch.given.tierNames {
		if all.find(name) == nil {
			return errNoTier(name)
		}
	}
	return nil
}

// Put adds or replaces a tier that has passed CheckTier.
func (all *Tiers) Put(name, encoded []byte) {
	t := all.byName[string(name)]
	if t == nil {
		if t = (&tier{name: slices.Clone(name)}); all.byName == nil {
			all.byName = map[string]*tier{}
		}
		all.byName[string(name)] = t
	}
	t.terms, _ = decodeTier(encoded)
	t.check, t.ofMembers = t.checkNow(), all.byName[string(t.members.get())]
	for _, other := range all.byName {
		if other.ofMembers == nil && string(other.members.get()) == string(name) {
			other.ofMembers = t
		}
	}
}

// Run answers a valid command on tiers. For a change it also returns the tier as it is to be stored, and Put.
func (all *Tiers) Run(dst []byte, c *Command) (reply command.Reply, encoded []byte) {
	t := all.find(c.Path)
	switch {
	case c.Op == OpListTiers:
		return all.appendNames(dst), nil
	case c.Op == OpGetTier && t == nil:
		return command.AppendNil(dst), nil
	case c.Op == OpGetTier:
		return appendTerms(dst, &t.terms), nil
	}
	var changed terms
	if err := all.require(c.Change); err != nil {
		return AppendError(dst, err), nil
	} else if t != nil {
		changed = t.terms
	} else if len(all.byName) >= MaxTiers {
		return AppendError(dst, fmt.Errorf("there are at most %d tiers", MaxTiers)), nil
	}
	c.Change.applyTo(&changed)
	w := writing(nil)
	changed.codeTier(&w)
	return command.AppendOK(dst), w.bytes
}

func (all *Tiers) appendNames(dst []byte) command.Reply {
	dst = command.AppendArray(dst, len(all.byName))
	for _, name := range slices.Sorted(maps.Keys(all.byName)) {
		dst = appendText(dst, name)
	}
	return dst
}
