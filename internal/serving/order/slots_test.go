package order

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

func TestTheGateJoinsCommandsOnlyWithinASlot(t *testing.T) {
	store := new(slot.Store)
	g := Gate{Store: func() *slot.Store { return store }}
	for tag := range uint64(90) {
		g.Admit(tag, command.Op{Kind: command.KindIncrBy, Key: []byte([]string{"{a}1", "{a}2", "b"}[tag%3]), N: 1}.Append(nil))
	}
	sent := 0
	for ticket := g.Release(); ticket != nil; ticket = g.Release() {
		if sent++; store.Of(ticket.Command()) == slot.Crossed {
			t.Fatalf("it made %v", ticket.Command())
		}
		g.Done(ticket)
	}
	if sent > 6 {
		t.Errorf("it sent %d, and so hardly joined any", sent)
	}
}
