package order

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestASiftedTicketStandsForExactlyTheRest(t *testing.T) {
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
			share := rapid.IntRange(0, 3).Draw(t, "share")
			refused := g.Sift(ticket, func(tag uint64, cmd command.Command) bool {
				if !slices.Equal(cmd, commands[tag]) {
					t.Fatalf("%d is shown as %x", tag, cmd)
				}
				return rapid.IntRange(0, 3).Draw(t, "refused") < share
			})
			if left -= len(refused); refused != nil {
				if rest := slices.DeleteFunc(tags, func(tag uint64) bool { return slices.Contains(refused, tag) }); !slices.Equal(ticket.Tags(), rest) {
					t.Fatalf("without %v there is %v, want %v", refused, ticket.Tags(), rest)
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
