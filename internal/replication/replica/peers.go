package replica

import (
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

// Notified takes the Notice of another process, which this one has dialled or else been called by.
func (n *Node) Notified(theirs lineage.Name, notice []byte, dialled bool) {
	n.shared.Now = n.shared.Env.Now()
	r, err := roster.Parse(notice)
	switch {
	case err != nil || n.shared.Err != nil || !theirs.Complete():
	case n.search.IsFoundedBeside(theirs) && r.Find(n.shared.Self.Address) != roster.Nobody:
		n.search.YieldAddress(r)
	case n.Name().Foreign(theirs):
		n.fences.WidenFence(theirs, r)
	case n.shared.Standing == shared.Blank:
		if joined := n.search.ConsiderCluster(theirs, r, dialled); joined {
			n.hearOfVoters(r)
		}
	case theirs == n.Name():
		n.hearOfVoters(r)
	case !n.shared.CameLate:
		n.shared.CameLate = true
		n.shared.Log.Error("this folder was formatted by init or restore, and the cluster at its peers' addresses has changed its voters since; empty the folder to join that one")
	}
}

// Name returns as much as is known of the name of the Node's cluster.
func (n *Node) Name() lineage.Name { return n.shared.Name() }

// Refused says that the process at a peer's address is of another cluster.
func (n *Node) Refused(peer int, theirs lineage.Name) {
	switch {
	case !n.Name().Foreign(theirs), peer < roster.FirstSource && n.local.IsChildOf(theirs):
	case peer >= roster.FirstSource:
		n.sources.ForeignAt[peer-roster.FirstSource] = n.shared.Env.Now()
	case peer < n.shared.Protocol.Replicas:
		n.beacons.Names.Hear(n.shared.Env.Now(), peer, theirs, false)
	}
}
