package order

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// Store says how keys fall into slots, or returns nil if any may go together. A nil Store always does.
type Store func() *slot.Store

// Get is a call that allows for nil.
func (s Store) Get() *slot.Store {
	if s == nil {
		return nil
	}
	return s()
}

// slotWith returns the slot that a ticket would have with one more command. No group would take a transaction that crosses slots.
func (g *Gate) slotWith(t *Ticket, cmd command.Command) slot.Slot {
	store := g.Store.Get()
	if store == nil {
		return slot.Any
	}
	if len(t.ends) == 0 {
		t.slot = store.Of(t.cmd)
	}
	return t.slot.With(store.Of(cmd))
}
