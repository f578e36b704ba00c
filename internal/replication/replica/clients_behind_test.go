package replica

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestAReplicaThatCatchesUpKeepsALoaderWaiting(t *testing.T) {
	t.Parallel()
	node := newNeighbours(t).node
	c, add := node.clients, submit.Pack(nil).Append(0, command.Op{Kind: command.KindAdd, Key: []byte("k"), N: 1}.Append(nil))
	var loader, gateway admit.Source
	c.queue.Submit(c.now, &loader, add, submit.Terms{Deep: true})
	c.queue.Submit(c.now, &gateway, add, submit.Terms{})
	refused := func(after time.Duration) map[*admit.Source]bool {
		node.now += after
		c.tend(health.Behind, true)
		answered := map[*admit.Source]bool{}
		c.queue.Deliver(func(s *admit.Source, _ submit.Pack) { answered[s] = true })
		return answered
	}
	if got := refused(time.Millisecond); got[&loader] || !got[&gateway] {
		t.Errorf("the loader was refused: %v; the gateway: %v", got[&loader], got[&gateway])
	}
	if !refused(2 * c.queue.Outage())[&loader] {
		t.Error("the loader waits for ever")
	}
}
