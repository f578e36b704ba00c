package replica

import (
	"fmt"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestCommandsGatherOnlyBehindABatchThatIsUnanswered(t *testing.T) {
	t.Parallel()
	c := newLockstep(t, 5, nil)
	n, source := c.nodes[1], &Source{Deliver: func(submit.Pack) {}}
	n.BatchPace = timeouts.BatchPace
	send := func(i int) (waits bool) {
		n.Submit(source, submit.Pack(nil).Append(uint64(i), command.Op{Kind: command.KindIncrBy, Key: fmt.Append(nil, i), N: 1}.Append(nil)), submit.Terms{})
		n.Turn()
		return n.clients.queue.Len() > 0
	}
	for send(0); n.clients.queue.Len() > 0 || n.Waiting(); {
		c.step()
	}
	n.intake.proposedAt = c.now // however quick the answer was
	if send(1) || !send(2) {
		t.Fatal("the first must go at once, and the second wait for more")
	}
	c.holdsMachine = true
	for until := c.now + n.BatchPace; c.now < until; {
		c.step()
	}
	if n.clients.queue.Len() > 0 {
		t.Error("it waited for the answer, and not just for the pace")
	}
}
