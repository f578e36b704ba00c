package entry

import (
	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// KeyOfRecord returns the key whose slot a record goes with. An id or a plan has none, and stays on both sides of a split.
func KeyOfRecord(space table.Space, name []byte) (key []byte, has bool) {
	switch space {
	case record.SpaceOnce:
		return command.BooksOf(name)
	case record.SpaceAccounts:
		return account.CustomerOf(name), true
	case record.SpaceHolds:
		key, _ = record.SplitHoldName(name)
		return key, true
	}
	return name, space == record.SpaceKeys
}

// HasLeft reports an entry of another group's slot. A parent keeps those, as they were, until its split has ended.
func (e *Entry) HasLeft(o *slot.Ownership) bool {
	key, has := e.Key, e.Key != nil && e.Kind != record.KindEvents
	if e.Kind == record.KindOnce {
		key, has = command.BooksOf(key)
	} else if e.Kind == record.KindAccount {
		key = account.CustomerOf(key)
	}
	return has && o.IsGroup() && !o.Owns(o.OfKey(key))
}

// KeptSlots is Moment.Kept, ready for use.
type KeptSlots struct {
	Encoded string
	// Slots is nil if all keys are kept.
	Slots *slot.Ownership
}

// ParseKept keeps everything unless it is given an Ownership.
func ParseKept(encoded string) KeptSlots {
	slots, _ := slot.ParseOwnership(encoded)
	return KeptSlots{encoded, slots}
}

// Lacks reports whether a record has gone to another group for good.
func (k *KeptSlots) Lacks(space table.Space, name []byte) bool {
	return k.Slots != nil && k.lacksSlotOf(space, name)
}

func (k *KeptSlots) lacksSlotOf(space table.Space, name []byte) bool {
	key, has := KeyOfRecord(space, name)
	return has && !k.Slots.Owns(k.Slots.OfKey(key))
}
