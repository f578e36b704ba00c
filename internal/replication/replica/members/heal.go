package members

import (
	"slices"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/replication/follow"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

// healer puts spares in the places of voters that have long been dead. That is an ordinary Change, so a wrong
// guess costs no answer: the voter that was taken for dead comes back as a follower.
//
// Every voter keeps count, so that an election does not start the wait again. Only the coordinator acts.
type healer struct {
	// deadFor is by id. It counts only while this replica serves, and by the clock that leaves out its stalls.
	deadFor  [paxos.MaxReplicas]time.Duration
	lookedAt time.Duration
	// ownNames are the addresses under which the voters have answered invitations. This one's flags may have others for them.
	ownNames [paxos.MaxReplicas]string
	// change is the present attempt, which began at triedAt. After a failure the spares are tried singly, in turn.
	change   *Change
	triedAt  time.Duration
	failures int
}

// carriedOver keeps the count of a dead voter that stays, so that it does not wait twice.
func (h *healer) carriedOver(from, to roster.Roster) (next healer) {
	for id, m := range to.Members {
		if was := from.Find(m.Address); was != roster.Nobody && m.Process == 0 {
			next.deadFor[id] = h.deadFor[was]
		}
	}
	return next
}

// Heal is a chore.
func (c *Changer) Heal() {
	h := &c.healer
	h.count(c)
	var wanted []string
	if slices.Max(h.deadFor[:]) > 0 && c.shared.Now >= c.shared.ExcusedUntil && c.local.Paxos.State().Coordinator {
		wanted = h.choose(c)
	}
	if wanted == nil {
		h.change = nil
		return
	}
	if h.change == nil || !slices.Equal(wanted, h.change.preparation.Addresses) {
		c.shared.Trace.Print("began to heal")
		c.shared.Log.Warn("replacing dead voters by spares", "voters", strings.Join(wanted, ","))
		h.change, h.triedAt = &Change{preparation: Preparation{Addresses: wanted, heals: true}}, c.shared.Now
	}
	if obstacle := h.change.Advance(c); c.shared.Now-h.triedAt > timeouts.Muster {
		c.shared.Log.Error("cannot replace dead voters by spares", "cause", obstacle)
		h.change, h.failures = nil, h.failures+1
	}
}

func (h *healer) count(n *Changer) {
	elapsed, serving := n.local.Paxos.Listened()-h.lookedAt, n.host.Refusal() == health.None
	if h.lookedAt += elapsed; n.shared.Now < n.shared.ExcusedUntil {
		return // new peers are taken to hear everybody, until they have spoken
	}
	for id := range n.shared.Protocol.Replicas {
		if id == n.shared.Membership.ID || n.showsLife(id) {
			h.deadFor[id] = 0
		} else if serving {
			h.deadFor[id] += elapsed
		}
	}
}

// showsLife reports that another voter votes, or is on its way to. One that is behind a Stop is heard only as a follower.
func (c *Changer) showsLife(id int) bool {
	// Its beacons say that it may vote, and its heartbeats whether its log still takes the votes.
	if p := c.local.Paxos.Peer(id); p.Connected && c.beacons.News(id).Voting && !p.Voting && !p.Fetching {
		return false
	}
	return c.local.Paxos.HeardByAnyone(id) || c.Followers.HearsBehind(c.shared.Now, c.shared.Membership.Voters.Members[id].Address, c.shared.Membership.Voters.Since)
}

// voters names each that is at work as it names itself.
func (h *healer) voters(n *Changer) []string {
	addresses := n.shared.Membership.Voters.Addresses()
	for id := range addresses {
		if h.ownNames[id] != "" && n.IsAtWork(id) {
			addresses[id] = h.ownNames[id]
		}
	}
	if !slices.Contains(addresses, n.shared.Self.Address) { // machines may share a name
		addresses[n.shared.Membership.ID] = n.shared.Self.Address
	}
	return addresses
}

// choose returns the voters that there should be, or nil if no spare is due.
func (h *healer) choose(n *Changer) (wanted []string) {
	var spares []follow.Report
	for f := range n.Followers.All(n.shared.Now) {
		if timeouts.LeastSpareAfter <= f.SpareAfter && f.SpareAfter <= slices.Max(h.deadFor[:]) && f.NotReady == health.None {
			spares = append(spares, f)
		}
	}
	addresses, deadFor := h.voters(n), h.deadFor
	if h.failures > 0 && len(spares) > 0 {
		spares = spares[h.failures%len(spares):][:1]
	}
	for _, spare := range spares {
		longest := slices.Max(deadFor[:])
		if id := slices.Index(deadFor[:], longest); longest >= spare.SpareAfter && !slices.Contains(addresses, spare.Address) {
			addresses[id], deadFor[id], wanted = spare.Address, 0, addresses
		}
	}
	return wanted
}
