package order

import (
	"fmt"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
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

func TestCommandsThatRoamInDifferentSlotsShareARoundTrip(t *testing.T) {
	const commands = 50
	store := new(slot.Store)
	g := Gate{Store: func() *slot.Store { return store }}
	for tag := range uint64(commands) {
		g.AdmitRoaming(tag, command.Op{Kind: command.KindIncrBy, Key: fmt.Append(nil, "customer", tag), N: 1}.Append(nil))
	}
	roundTrips := 0
	for done := 0; done < commands; roundTrips++ {
		var flying []*Ticket
		for ticket := g.Release(); ticket != nil; ticket = g.Release() {
			flying, done = append(flying, ticket), done+len(ticket.Tags())
		}
		if len(flying) == 0 {
			t.Fatalf("it is stuck after %d", done)
		}
		for _, ticket := range flying {
			g.Done(ticket)
		}
	}
	knownbug.Expect(t, "K43", "50 commands took 50 round trips", func() error {
		if roundTrips > 2 {
			return fmt.Errorf("%d commands took %d round trips", commands, roundTrips)
		}
		return nil
	})
}
