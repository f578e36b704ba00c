package quota

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
)

// nearbyNumber makes a command that often repeats a number, follows one, or withdraws it.
func (w *world) nearbyNumber(n *command.Numbering) command.Command {
	if w.IntN(12) == 0 {
		n.Acked += w.Uint64N(20)
	}
	n.Number = max(n.Acked+1, n.Number+w.Uint64N(5)-1)
	body := pick(w, parse("incrby k 1"), parse("incrby k 1"), parse("incrby k 2"), longReply(20, 1))
	switch w.IntN(8) {
	case 0:
		return command.AppendWithdrawal(nil, n.Session, n.Number, n.Acked)
	case 1, 2:
		return numbered(body, n.Session, n.Number, n.Acked)
	case 3, 4:
		return command.AppendChained(nil, body, *n, command.Predecessors{}.Append(1+w.Uint64N(20)))
	}
	return command.AppendChained(nil, body, *n, nil)
}

func TestASequenceDoesWhatItsCommandsDoOneByOne(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		w, together, alone := newWorld(seed), NewMachine(worldConfig), NewMachine(worldConfig)
		n := command.Numbering{Session: command.NewSessionID(epoch, 1), Number: 30, Acked: 25}
		for range 12 {
			commands := make([]command.Command, 1+w.IntN(50))
			for i := range commands {
				commands[i] = w.nearbyNumber(&n)
			}
			together.Apply(commands, epoch, func(i int, got command.Reply) {
				if want := apply(alone, commands[i], epoch); !bytes.Equal(got, want) {
					t.Fatalf("seed %d: %v gives %v, and alone %v", seed, commands[i], got, want)
				}
			})
			if w.IntN(3) == 0 {
				together.Barrier(epoch)
				alone.Barrier(epoch)
			}
		}
		if got, want := snapshot(together), snapshot(alone); !slices.Equal(digests(t, got), digests(t, want)) {
			t.Fatalf("seed %d: the state is %v, and not %v", seed, entries(got), entries(want))
		}
	}
}

// A busy session counts some acknowledged replies as live for a while, and its logs go round.
func TestABusySessionCountsWhatItHoldsAfterEachBarrier(t *testing.T) {
	for seed := range uint64(20) {
		w, m := newWorld(seed), NewMachine(capacity.Config{Chunks: 2})
		n := command.Numbering{Session: command.NewSessionID(epoch, 1)}
		for range 8 {
			var commands []command.Command
			var replies []string
			for body := pick(w, parse("incrby k 1"), longReply(5, 1), longReply(20, 1)); len(commands) < 300; {
				if n.Number++; w.IntN(20) == 0 {
					n.Acked = max(n.Acked, n.Number-min(n.Number, 1+w.Uint64N(200)))
				}
				commands = append(commands, command.AppendChained(nil, body, n, nil))
			}
			m.Apply(commands, epoch, func(_ int, r command.Reply) { replies = append(replies, r.String()) })
			m.Apply(commands, epoch, func(i int, r command.Reply) {
				if r.String() != replies[i] {
					t.Fatalf("seed %d: a copy gets %v, and not %s", seed, r, replies[i])
				}
			})
			m.Barrier(epoch)
			sweepAll(m)
			loaded := restore(t, m.store.Config, snapshot(m))
			if got, want := m.sessions.SnapshotBytes, loaded.sessions.SnapshotBytes; got != want || m.sessions.Find(n.Session).LiveBytes != loaded.sessions.Find(n.Session).LiveBytes {
				t.Fatalf("seed %d: the session counts for %d bytes, and after a load for %d", seed, got, want)
			}
		}
	}
}
