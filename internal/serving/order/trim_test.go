package order

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestATrimmedTicketStandsForExactlyTheRest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g, commands := new(Gate), []command.Command{op(command.KindDebit, "a")}
		for range rapid.IntRange(0, 4).Draw(t, "adds") { // a run of them is too rare by chance
			n := rapid.SampledFrom([]int64{1, 1 << 20, 1 << 62, -1 << 62}).Draw(t, "n")
			commands = append(commands, command.Op{Kind: command.KindAdd, Key: []byte("a"), N: n}.Append(nil))
		}
		commands = append(commands, rapid.SliceOf(rapid.Custom(drawCommand)).Draw(t, "commands")...)
		for tag, cmd := range commands {
			g.Admit(uint64(tag), cmd)
		}
		left := len(commands)
		for ticket := g.Release(); ticket != nil; ticket = g.Release() {
			tags := slices.Clone(ticket.Tags())
			if n := rapid.IntRange(0, len(tags)-1).Draw(t, "trimmed"); n > 0 && g.Trim(ticket, n) {
				if left -= n; !slices.Equal(ticket.Tags(), tags[n:]) {
					t.Fatalf("%v less %d is %v", tags, n, ticket.Tags())
				}
				continue
			}
			var parts []command.Command
			for _, tag := range tags {
				parts = append(parts, commands[tag])
			}
			if left -= len(tags); !standsFor(ticket.Command(), parts) {
				t.Fatalf("%x is sent for %x", ticket.Command(), parts)
			}
			g.Done(ticket)
		}
		if left != 0 {
			t.Fatalf("%d commands are never sent", left)
		}
	})
}
