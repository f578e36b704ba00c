package quota

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
)

func TestAChargeThatHasLapsedChangesNothing(t *testing.T) {
	debit := command.Op{Kind: command.KindDebit, Flags: command.FlagForce, Key: []byte("budget"), N: 1}.Append(nil)
	for _, kind := range []command.Kind{command.KindWindow, command.KindSlide, command.KindTake} {
		op := command.Op{Kind: kind, Flags: command.FlagForce, Key: []byte("limit"), N: 5, Limit: 9, PeriodMs: 60_000}
		alone := op.LapsingAt(int64(at(1000) / command.Millisecond)).Append(nil)
		for _, c := range []command.Command{alone, groupOf(command.KindAll, debit, alone)} {
			if err := c.Validate(); err != nil {
				t.Fatalf("%v must be valid: %v", c, err)
			}
			m := NewMachine(capacity.Config{Chunks: 1})
			if reply := apply(m, c, at(1000)); string(reply) != string(command.Lapsed) || len(entries(stateOf(m))) > 0 {
				t.Errorf("%v got %v when it was late, and left %v", c, reply, entries(stateOf(m)))
			}
			if reply := apply(NewMachine(capacity.Config{Chunks: 1}), c, at(999)); reply.Code() != 0 {
				t.Errorf("%v got %v in time", c, reply)
			}
		}
	}
}
