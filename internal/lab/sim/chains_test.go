package sim

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// If it could be chosen without a coordinator, replicas could apply the two in either order, and only some would run it.
func TestAChainedCommandIsOrderedBehindItsPredecessor(t *testing.T) {
	shape := plainShape(5)
	shape.barrierEvery, shape.electionTimeout, shape.leastSilence = time.Minute, 2*time.Second, 2*time.Second
	s := newStory(shape)
	s.heal(s.machines)
	s.requireAnswers(s.machines)
	s.runFor(100 * ms)
	frozen := s.coordinator()
	frozen.process.paused = true
	c, id := s.dial(s.machines[(frozen.id+1)%5]), command.NewSessionID(s.trueTime(), 1)
	send := func(said spoken, number uint64, after command.Predecessors) *request {
		return c.send(said.args, command.AppendChained(nil, said.command, command.Numbering{Session: id, Number: number}, after))
	}
	first, follower := send(add("a", 1), 1, nil), send(add("b", 1), 2, command.Predecessors{1})
	if s.runFor(200 * ms); s.err != nil || !first.ran() || follower.reply != nil {
		t.Fatalf("without a coordinator, they got %v and %v: %v", first.reply, follower.reply, s.err)
	}
}
