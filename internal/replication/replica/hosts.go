package replica

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/frames"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

// pathHost is a Node as its propose.Path sees it.
type pathHost struct{ node *Node }

func pathConfig(n *Node) propose.Config {
	return propose.Config{
		Host: pathHost{n}, Bounds: &n.shared.Bounds, Timeout: n.shared.Timeout, BatchPace: n.shared.BatchPace, FeedReviewEvery: n.shared.BarrierEvery,
		Totals: &n.shared.Totals.Path, Handover: &n.shared.Handover.Path, Trace: n.shared.Trace,
	}
}

func (h pathHost) TurnTime() time.Duration { return h.node.shared.Now }

func (h pathHost) Now() time.Duration { return h.node.shared.Env.Now() }

func (h pathHost) Ended() bool { return h.node.shared.Err != nil }

func (h pathHost) Reopening() bool { return h.node.shared.Err == shared.ErrReopen }

func (h pathHost) Fetching() bool { return h.node.shared.Standing == shared.Fetching }

func (h pathHost) Voters() int { return h.node.shared.Protocol.Replicas }

func (h pathHost) Backlog(overloaded bool) time.Duration {
	return h.node.backlogs.ofCluster(h.Now(), h.node.local.Applier.Backlog(), h.Voters(), overloaded)
}

func (h pathHost) LogHasRoom() bool { return h.node.local.Room.ForBatch() && !h.node.local.Log.Full() }

func (h pathHost) Ownership() *slot.Ownership { return h.node.local.Slots.Ownership }

func (h pathHost) TenantOf(cmd command.Command) string {
	tenants := h.node.shared.CurrentTenants()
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
	n.shared.Busy++
	n.shared.Env.Go(shared.FirstScriptWorker+shared.Worker(worker), work, func() {
		n.shared.Busy--
		done()
	})
}

// changeHost is a Node as its members.Changer sees it.
type changeHost struct{ node *Node }

func (h changeHost) Refusal() health.Reason { return h.node.obstacle() }

func (h changeHost) NotReady() health.Reason { return h.node.NotReady() }

func (h changeHost) LastProposed() uint64 { return h.node.path.LastPosition() }

func (h changeHost) ShareRoom(proposers int) { h.node.shareAdmission(proposers) }

func (h changeHost) Receive(from int, f *frames.Frame) { h.node.Receive(from, f) }

func (h changeHost) Relink() {
	h.node.untied = true
	h.node.tendLinks()
}
