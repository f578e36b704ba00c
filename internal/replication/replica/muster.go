package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/base/quorum"
	"github.com/tallyhouse/tallyhouse/internal/replication/follow"
	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

// muster gets some processes ready to vote together, and finds out when they are. A Stop cannot be undone, so that comes first.
//
//	voter ──invitation: the addresses──▶ each process ──candidacy: its disk and process──▶ voter
//	voter ──invitation: the whole plan─▶ each process opens its links, and says when it has them all
//
// Those links prove that the addresses lead to those processes, and that their certificates may vote.
type muster struct {
	addresses []string
	// heals lets a voter that is away keep its place and its disk, as if it had restarted. Such a muster yields to any other.
	heals bool
	// apart is for followers that are to be another group. The voters then have nothing to prepare.
	apart bool
	// answers is by the link that each came on. This Node's own is under its id.
	answers [roster.FirstSeat + follow.AllSeats]heardCandidacy
	// The last invitations were to the plan with that key.
	key                   uint64
	invitedAt, advancedAt time.Duration
}

type heardCandidacy struct {
	*candidacy
	at time.Duration
}

// ErrUnchanged marks the obstacles to a change of members that waiting will not remove.
var ErrUnchanged = errors.New("the voters have not been changed")

var errRivalChange = errors.New("another change of members is being prepared")

// advance is for a voter. It returns the roster for as long as all in it are ready, and otherwise why one is not.
func (m *muster) advance(n *Node) (roster.Roster, error) {
	if other := n.muster; other != m && other != nil && !other.heals && n.now-other.advancedAt < n.Protocol.Timeouts.DeadWhenNoisy() {
		return roster.Roster{}, errRivalChange
	}
	n.muster, m.advancedAt = m, n.now
	plan, obstacle := m.plan(n)
	if obstacle != nil {
		plan = roster.Of(n.seat.voters.Epoch+1, m.addresses)
	}
	m.invite(n, plan)
	for id, member := range plan.Members {
		if obstacle == nil && member.Process != 0 {
			obstacle = m.answerOf(n, member.Address).check(plan, m.mustReach(plan, id))
		}
	}
	return plan, obstacle
}

// mustReach returns those to whom one of a plan needs a link. A healing does without those between voters
// that stay, but for the leader's: if one is broken, it is so already.
func (m *muster) mustReach(plan roster.Roster, id int) (needed rejoin.Set) {
	stays := func(id int) bool { return m.heals && id != plan.Leader && plan.Members[id].Was != roster.Nobody }
	for other := range plan.Members {
		needed.Put(other, !stays(id) || !stays(other))
	}
	return needed
}

func (m *muster) invite(n *Node, plan roster.Roster) {
	if plan.Key() == m.key && n.now-m.invitedAt < n.Protocol.Timeouts.Heartbeat {
		return
	}
	m.key, m.invitedAt = plan.Key(), n.now
	if !m.apart {
		m.answers[n.seat.id] = heardCandidacy{n.consider(n.seat.id, plan), n.now}
	}
	w := n.sender.begin(kindInvitation)
	plan.Write(&w)
	for to := range m.answers {
		fellow, follower := to < n.Protocol.Replicas && to != n.seat.id, to >= roster.FirstSeat
		if fellow && !m.apart || follower && slices.Contains(m.addresses, n.followers.Address(to-roster.FirstSeat)) {
			n.env.Send(to, w, false)
		}
	}
}

func (n *Node) hearCandidacy(from int, c *candidacy) {
	if c.Was = from; from >= roster.FirstSeat {
		c.Was = roster.Nobody
	} else if from < len(n.healer.ownNames) {
		n.healer.ownNames[from] = c.Address
	}
	if n.muster != nil {
		n.muster.answers[from] = heardCandidacy{c, n.now}
	}
}

// answerOf returns nil unless the process at an address has only just answered.
func (m *muster) answerOf(n *Node, address string) *candidacy {
	for _, a := range m.answers {
		if a.candidacy != nil && a.Address == address && n.now-a.at < n.Protocol.Timeouts.Dead {
			return a.candidacy
		}
	}
	return nil
}

// plan fails until all have answered, or all but a minority that is away if it heals.
func (m *muster) plan(n *Node) (roster.Roster, error) {
	var members []roster.Member
	var away []string
	for _, address := range m.addresses {
		switch answer, id := m.answerOf(n, address), n.seat.voters.Find(address); {
		case m.heals && id != roster.Nobody && !n.isAtWork(id):
			if lacksHost(address) {
				return roster.Roster{}, fmt.Errorf("the voter %s is away, and would not know its place by an address without a host: start it, or add a spare", address)
			}
			members = append(members, roster.Member{Contact: n.seat.voters.Members[id].Contact, Disk: n.paxos.JoinedOn(id), Was: id})
			away = append(away, address)
		case answer == nil:
			return roster.Roster{}, n.whySilent(address)
		case !m.apart && slices.ContainsFunc(founders(n.place.ownership).Members, func(f roster.Member) bool { return f.Disk == answer.Disk }):
			return roster.Roster{}, fmt.Errorf("%s has been given to the new group of a split; %w", address, ErrUnchanged)
		case answer.barred:
			return roster.Roster{}, fmt.Errorf("%s has a follower's certificate, which cannot vote: put a replica's in its place, "+
				"from 'tallyhouse certs --replica-hosts', which needs no restart; %w", address, ErrUnchanged)
		default:
			members = append(members, answer.Member)
		}
	}
	if len(members)-len(away) < quorum.Majority(len(members)) {
		return roster.Roster{}, fmt.Errorf("too few of the next voters could serve without %s", strings.Join(away, ","))
	}
	return roster.Arrange(n.seat.voters.Epoch+1, members, n.seat.id), nil
}

// isAtWork reports whether a voter is voting, as far as this one can tell.
func (n *Node) isAtWork(id int) bool {
	p := n.paxos.Peer(id)
	return id == n.seat.id || p.Connected && p.Voting && !p.Fetching
}

// knownAddresses lists the voters and the followers.
func (n *Node) knownAddresses() []string {
	known := n.seat.voters.Addresses()
	for f := range n.followers.All(n.now) {
		known = append(known, f.Address)
	}
	return known
}

func (n *Node) whySilent(address string) error {
	if n.seat.voters.Find(address) != roster.Nobody {
		return fmt.Errorf("the voter %s does not answer: start it, or leave it out", address)
	}
	for f := range n.followers.All(n.now) {
		if f.Address == address {
			return fmt.Errorf("%s is not ready (%s)", address, cmp.Or(f.NotReady, health.Behind).Explain())
		}
	}
	return fmt.Errorf("%s is neither a voter nor a follower, which are %s: start it with 'serve --follow' first", address, strings.Join(n.knownAddresses(), ","))
}

func (c *candidacy) check(plan roster.Roster, needed rejoin.Set) error {
	switch unreached := c.unreached & needed; {
	case c.notReady != health.None:
		return fmt.Errorf("%s is not ready (%s)", c.Address, c.notReady.Explain())
	case c.key != plan.Key():
		return errRivalChange
	case unreached != 0:
		return fmt.Errorf("%s cannot reach %s as a voter: check that address, the firewalls and the certificates", c.Address, plan.Members[unreached.IDs()[0]].Address)
	}
	return nil
}
