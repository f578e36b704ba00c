package quota

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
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
