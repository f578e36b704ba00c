package replica

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// The answers are on their way when the time leaps by three seconds. That may be only the first news of a longer freeze.
func TestAReserveAsksAgainAfterALeap(t *testing.T) {
	t.Parallel()
	for _, leap := range []command.Time{0, 3 * command.Second} {
		s := &smallShares{lockstep: newLockstepIn(t, format.First, 3, nil)}
		s.wait(100 * time.Millisecond)
		n, answered := s.nodes[1], false
		reserve := command.Op{Kind: command.KindReserve, Key: []byte("k"), Hold: []byte("h"), N: 1, TTLMs: 1000}.Append(nil)
		n.Submit(&Source{Deliver: func(submit.Pack) { answered = true }}, submit.Pack(nil).Append(1, reserve), submit.Terms{})
		for askedAt := n.intake.confirmation.askedAt; n.intake.confirmation.askedAt == askedAt; {
			s.step()
		}
		s.step()
		s.cutOff = []int{1}
		n.Handover.leaps.Look(n.Stamp()+leap, s.now, s.now)
		s.wait(5 * time.Millisecond)
		if waits := n.intake.queue.Len() == 1; waits != (leap > 0) {
			t.Errorf("after a leap of %v, and no answer since, the reserve waits: %v", time.Duration(leap), waits)
		}
		s.reconnect()
		if s.wait(20 * time.Millisecond); !answered {
			t.Errorf("after a leap of %v, the reserve gets no reply", time.Duration(leap))
		}
	}
}
