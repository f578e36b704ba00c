package quota

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
)

// chainer sends the commands of one session through a proposer's admission.
type chainer struct {
	*lanes
	t     *testing.T
	id    command.SessionID
	acked uint64
}

func newChainer(t *testing.T) *chainer {
	l := newLanes(capacity.Config{Chunks: 16, SessionHorizon: command.DefaultSessionHorizon, MaxMemoryBytes: 16 << 20, MaxSnapshotBytes: 8 << 20})
	l.m.SetFormat(format.Eight)
	return &chainer{lanes: l, t: t, id: command.NewSessionID(l.now, 1)}
}

func (c *chainer) chained(text string, number uint64, predecessors ...uint64) command.Command {
	var after command.Predecessors
	for _, predecessor := range predecessors {
		after = after.Append(number - predecessor)
	}
	return command.AppendChained(nil, parse(text), command.Numbering{Session: c.id, Number: number, Acked: c.acked}, after)
}

func (c *chainer) withdrawal(number uint64) command.Command {
	return command.AppendWithdrawal(nil, c.id, number, c.acked)
}

func (c *chainer) expect(cmd command.Command, want string) {
	c.t.Helper()
	if err := cmd.Validate(); err != nil {
		c.t.Fatal(err)
	}
	if got := c.do(cmd).String(); got != want {
		c.t.Fatalf("%v got %s, want %s", cmd, got, want)
	}
}

func TestAChainedCommandRunsOnlyAfterItsPredecessors(t *testing.T) {
	c, broken := newChainer(t), command.ChainBroken.String()
	first, read, last := c.chained("incrby k 1", 1), c.chained("get k", 2, 1), c.chained("incrby k 10", 40, 2, 1)
	c.expect(read, broken)
	c.expect(first, "1")
	c.expect(last, broken)
	c.expect(read, `"1"`)
	c.expect(last, "11")
	c.expect(read, `"1"`)
	c.expect(last, "11")
}

func TestAReplicaThatDoesNotAnswerAChainedReadKeepsItsOutcome(t *testing.T) {
	c := newChainer(t)
	c.m.Apply([]command.Command{c.chained("get k", 1)}, c.now, nil)
	c.expect(c.chained("incrby k 1", 2, 1), "1")
	c.expect(c.chained("get k", 1), "nil")
}

// A replica that has loaded its state has forgotten it, so all must.
func TestAPredecessorBelowTheFloorIsNotKnownToHaveRun(t *testing.T) {
	c := newChainer(t)
	c.expect(c.chained("incrby k 1", 1), "1")
	c.acked = 1
	c.expect(c.chained("incrby k 1", 2, 1), "2")
	c.pass(time.Second)
	c.expect(c.chained("incrby k 1", 3, 1), command.ChainBroken.String())
}

func TestAWithdrawalSettlesWhetherANumberRuns(t *testing.T) {
	c, withdrawn := newChainer(t), command.Withdrawn.String()
	c.expect(numbered(parse("incrby k 1"), c.id, 1, 0), "1")
	c.expect(c.withdrawal(1), "1")
	c.expect(c.withdrawal(2), withdrawn)
	c.expect(c.withdrawal(2), withdrawn)
	c.expect(numbered(parse("incrby k 1"), c.id, 2, 0), withdrawn)
	c.expect(c.chained("incrby k 1", 3, 2), command.ChainBroken.String())
	c.expect(parse("get k"), `"1"`)
}

func TestFormat7TakesNoChainedCommand(t *testing.T) {
	c := newChainer(t)
	c.m.SetFormat(format.First)
	c.expect(c.chained("incrby k 1", 1), command.ChainBroken.String())
	c.expect(c.withdrawal(1), command.ChainBroken.String())
}

func TestAChainedCommandConflictsWithItsPredecessorsOnAnyKey(t *testing.T) {
	c := newChainer(t)
	first, follower, other := c.chained("get a", 1), c.chained("add b 1", 2, 1), c.chained("add b 1", 3, 1)
	if !command.Conflicts(first, follower) || !command.Conflicts(follower, first) || command.Conflicts(follower, other) {
		t.Error("a command must conflict with its predecessor, and not with another follower of that")
	}
}

func TestMalformedChainsAreRefused(t *testing.T) {
	c := newChainer(t)
	call := command.Call{Program: []byte("any")}.Append(nil, nil)
	for name, cmd := range map[string]command.Command{
		"itself":     c.chained("get a", 5, 5),
		"number 0":   c.chained("get a", 5, 0),
		"a later":    c.chained("get a", 5, 6),
		"too many":   c.chained("get a", 5, slices.Repeat([]uint64{4}, command.MaxPredecessors+1)...),
		"cut short":  command.AppendChained(nil, parse("get a"), command.Numbering{Number: 500}, []byte{0x81}),
		"a call":     command.AppendChained(nil, call, command.Numbering{Number: 5}, nil),
		"no command": command.AppendChained(nil, command.Command(command.DoNothing), command.Numbering{Number: 5}, []byte{1}),
	} {
		if cmd.Validate() == nil {
			t.Errorf("%s: it is valid", name)
		}
	}
}

func TestAPredecessorMustHaveRunWhereverItLies(t *testing.T) {
	const follower = 400
	for _, gaps := range []uint64{1, 7, 40} {
		for missing := uint64(1); missing < follower; missing += gaps {
			m, n := NewMachine(capacity.Config{Chunks: 1}), command.Numbering{Session: command.NewSessionID(epoch, 1)}
			chained := func(number uint64, after command.Predecessors) command.Command {
				n.Number = number
				return command.AppendChained(nil, parse("add k 1"), n, after)
			}
			var commands []command.Command
			for number := uint64(1); number < follower; number += gaps {
				if number != missing {
					commands = append(commands, chained(number, nil))
				}
			}
			next := chained(follower, command.Predecessors{}.Append(follower-missing))
			m.Apply(append(commands, next, chained(missing, nil), next), epoch, func(i int, r command.Reply) {
				if r.IsChainBroken() != (i == len(commands)) {
					t.Fatalf("with %d missing, command %d of %d gets %v", missing, i, len(commands), r)
				}
			})
		}
	}
}
