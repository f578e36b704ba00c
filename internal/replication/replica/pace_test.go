package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestCommandsGatherOnlyBehindABatchThatIsUnanswered(t *testing.T) {
	t.Parallel()
	const pace = 20 * time.Millisecond // longer than the first command takes
	c := newLockstepWith(t, 5, func(s *shared.Settings) { s.BatchPace = pace })
	n, source := c.nodes[1], &propose.Source{Deliver: func(submit.Pack) {}}
	send := func(i int) (waits bool) {
		n.Submit(source, submit.Pack(nil).Append(uint64(i), command.Op{Kind: command.KindIncrBy, Key: fmt.Append(nil, i), N: 1}.Append(nil)), submit.Terms{})
		n.Turn()
		return n.path.Backlog().Queued > 0
	}
	began := c.now
	for send(0); n.path.Backlog().Queued > 0 || n.Waiting(); {
		c.step()
	}
	if c.now-began >= pace {
		t.Fatal("the pace has passed, so nothing would wait for it")
	}
	if send(1) || !send(2) {
		t.Fatal("the first must go at once, and the second wait for more")
	}
	c.holdsMachine = true
	for until := c.now + pace; c.now < until; {
		c.step()
	}
	if n.path.Backlog().Queued > 0 {
		t.Error("it waited for the answer, and not just for the pace")
	}
}
