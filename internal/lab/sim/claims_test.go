package sim

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// shareGroups of keys take most of a share.
const shareGroups = 6

// withAShare runs a plot on five replicas with one tenant. checkShares judges it.
func withAShare(t *testing.T, plot func(*story)) {
	shape := plainShape(5)
	shape.maxDiskBytes, shape.maxMemoryBytes, shape.deadline, shape.barrierEvery = leastDiskBytes, 4<<30, time.Second, 100*ms
	s := newStory(shape)
	s.play(t, func() {
		s.outlastFounding()
		s.setShare(tenantShareBytes)
		s.awaitTenants()
		plot(s)
		s.do("wait 1s")
		if s.agreedRoom("greedy") == 0 {
			s.failf("the tenant has no keys, so this proves nothing")
		}
	})
}

// shareOf returns one command for each group of keys in the nth share's worth.
func shareOf(nth int, group, kind command.Kind) (commands []command.Command) {
	for i := range shareGroups {
		commands = append(commands, onGroup(group, command.Op{Kind: kind, N: 1}, nth*shareGroups+i, churnGroupKeys))
	}
	return commands
}

// runAt has a replica run commands one after another.
func (s *story) runAt(m *machine, commands []command.Command) {
	for _, cmd := range commands {
		var replies []command.Reply
		s.submitRaw(m, []command.Command{cmd}, func(got []command.Reply) { replies = got })
		if s.runFor(30 * ms); len(replies) == 0 || replies[0].Code() != 0 {
			s.failf("a command that fits in the share got %v", replies)
		}
	}
}

// Each finds the share empty, and has heard of no other's commands.
func TestReplicasThatAllFillAShareAtOnceKeepToIt(t *testing.T) {
	t.Parallel()
	withAShare(t, func(s *story) {
		for _, m := range s.machines {
			s.submitRaw(m, shareOf(m.id, command.KindMSet, command.KindSet), func([]command.Reply) {})
		}
	})
}

// The rewrites need no room when they are admitted. They arrive after their keys have been replaced by others.
func TestRewritesThatAreHeldUpDoNotPassAShare(t *testing.T) {
	t.Parallel()
	withAShare(t, func(s *story) {
		old := shareOf(0, command.KindMSet, command.KindSet)
		s.runAt(s.machines[0], old)
		s.do("wait 3s", "hold 4 > *")
		s.submitRaw(s.machines[4], old, func([]command.Reply) {})
		s.do("wait 20ms")
		s.runAt(s.machines[0], shareOf(0, command.KindMDel, command.KindDel))
		s.runAt(s.machines[0], shareOf(1, command.KindMSet, command.KindSet))
		s.do("mend 4 > *")
	})
}
