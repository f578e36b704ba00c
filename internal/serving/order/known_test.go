package order

import (
	"fmt"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestHoldsOnOneKeyAreRefusedTogether(t *testing.T) {
	g := Gate{Backend: Backend{OrdersWrites: true}}
	for tag := range uint64(100) {
		g.Admit(tag, command.Op{Kind: command.KindReserve, Key: []byte("budget"), Hold: fmt.Append(nil, tag), N: 1, TTLMs: 1}.Append(nil))
	}
	trips, refused := 0, 0
	for ; refused < 100; trips++ {
		var sent []*Ticket
		for ticket := g.Release(); ticket != nil; ticket = g.Release() {
			sent = append(sent, ticket)
		}
		for _, ticket := range sent {
			for range ticket.Replies(command.AppendError(nil, command.CodeOOM, "full")) {
				refused++
			}
			g.Done(ticket)
		}
	}
	knownbug.Expect(t, "K27", "took 10[01] round", func() error {
		if trips > 4 {
			return fmt.Errorf("a hundred took %d round trips", trips)
		}
		return nil
	})
}
