package replica

import (
	"cmp"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
)

// role is what a Node does in its cluster, besides holding a copy of the state.
type role interface {

	// checkPlace begins each turn, and ends a Node that is not where it takes itself to be. The rest of
	// the turn is await for a blank Node, work for one that runs, and windDown for one that has ended.
	checkPlace()
	await()
	work() (next time.Duration)
	windDown()
	// awaitsMachine reports that the executor is to be given nothing more just now.
	awaitsMachine() bool

	describe(s *Status)

	// The rest is not for a blank Node. resign hands over whatever the others rely on it for.
	resign()
	// refusal returns why every new command is refused now, and notReady why the role is not being filled.
	refusal() health.Reason
	notReady() health.Reason
}

// voter is the role of a member. Its turn is in node.go.
type voter struct{ *Node }

func (n voter) checkPlace() { n.identity.StopAmongForeigners() }

func (n voter) await() {
	n.tellOfVacancy()
	n.router.AskForRelays()
	n.search.AwaitCluster(n.beacons.Names.VotingCluster(n.shared.Now))
}

func (n voter) windDown() {
	n.path.GiveUpBefore(shared.Never)
	n.path.TendSetAside(n.obstacle())
}

func (n voter) awaitsMachine() bool { return n.path.AwaitsMachine() }

func (n voter) resign() {
	if !n.shared.Lone() {
		n.paxos.Resign()
	}
}

func (n voter) refusal() health.Reason {
	return cmp.Or(n.readiness.obstacle(), n.awaitsActivation(), n.awaitsRelease())
}

func (n voter) notReady() health.Reason {
	return cmp.Or(n.readiness.notReady(), n.awaitsActivation(), n.awaitsRelease())
}
