package replica

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

// pathHost is a Node as its propose.Path sees it.
type pathHost struct{ node *Node }

func (n *Node) pathConfig() propose.Config {
	return propose.Config{
		Host: pathHost{n}, Bounds: &n.Bounds, Timeout: n.Timeout, BatchPace: n.BatchPace, FeedReviewEvery: n.BarrierEvery,
		Totals: &n.Totals.path, Handover: &n.Handover.path, Trace: n.trace,
	}
}

func (h pathHost) TurnTime() time.Duration { return h.node.now }

func (h pathHost) Now() time.Duration { return h.node.env.Now() }

func (h pathHost) Ended() bool { return h.node.err != nil }

func (h pathHost) Reopening() bool { return h.node.err == ErrReopen }

func (h pathHost) Fetching() bool { return h.node.standing == fetching }

func (h pathHost) Voters() int { return h.node.Protocol.Replicas }

func (h pathHost) LogHasRoom() bool { return h.node.room.forBatch() && !h.node.log.full() }

func (h pathHost) Ownership() *slot.Ownership { return h.node.place.ownership }

func (h pathHost) TenantOf(cmd command.Command) string {
	tenants := h.node.tenants()
	for first := range cmd.Ops() {
		_, name := command.SplitKey(first.Key)
		if i := tenants.Of(name); i != tenant.None {
			return tenants.All()[i].Name
		}
		break
	}
	return ""
}

func (h pathHost) RunScript(worker int, work, done func()) {
	n := h.node
	n.busy++
	n.env.Go(FirstScriptWorker+Worker(worker), work, func() {
		n.busy--
		done()
	})
}
