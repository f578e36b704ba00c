package replica

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/call"
)

func TestIdlePortsDoNotKeepTheirBursts(t *testing.T) {
	n := &Node{}
	n.Totals, n.Bounds.QueueBytes = &Totals{}, mib
	var burst call.Pack
	for range 1000 {
		burst = burst.Append(0, make([]byte, 50))
	}
	ports := make([]Port, 100)
	for i := range ports {
		ports[i].Deliver = func(call.Pack) {}
		n.enqueue(&ports[i], burst, arrival{})
	}
	n.shed(1, replyOverloaded)
	n.deliverReplies()

	kept := n.spares.bytes
	for _, p := range ports {
		kept += cap(p.queue) + cap(p.replies)
	}
	if kept > mib {
		t.Errorf("%d bytes are kept", kept)
	}
}
