package members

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
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/frames"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

// Preparation gets some processes ready to vote together, and finds out when they are. A Stop cannot be undone, so that comes first.
//
//	voter ──invitation: the addresses──▶ each process ──candidacy: its disk and process──▶ voter
//	voter ──invitation: the whole plan─▶ each process opens its links, and says when it has them all
//
// Those links prove that the addresses lead to those processes, and that their certificates may vote.
type Preparation struct {
	Addresses []string
	// heals lets a voter that is away keep its place and its disk, as if it had restarted. Such a Preparation yields to any other.
	heals bool
	// Apart is for followers that are to be another group. The voters then have nothing to prepare.
	Apart bool
	// answers is by the link that each came on. This Node's own is under its id.
	answers [roster.FirstSeat + follow.AllSeats]heardCandidacy
	// The last invitations were to the plan with that key.
	key                   uint64
	invitedAt, advancedAt time.Duration
}

type heardCandidacy struct {
	*frames.Candidacy
	at time.Duration
}

// ErrUnchanged marks the obstacles to a change of members that waiting will not remove.
var ErrUnchanged = errors.New("the voters have not been changed")

var errRivalChange = errors.New("another change of members is being prepared")

// Advance is for a voter. It returns the roster for as long as all in it are ready, and otherwise why one is not.
func (m *Preparation) Advance(n *Changer) (roster.Roster, error) {
	if other := n.preparation; other != m && other != nil && !other.heals && n.shared.Now-other.advancedAt < n.shared.Protocol.Timeouts.DeadWhenNoisy() {
		return roster.Roster{}, errRivalChange
	}
	n.preparation, m.advancedAt = m, n.shared.Now
	plan, obstacle := m.plan(n)
	if obstacle != nil {
		plan = roster.Of(n.shared.Membership.Voters.Epoch+1, m.Addresses)
	}
	m.invite(n, plan)
	for id, member := range plan.Members {
		if obstacle == nil && member.Process != 0 {
			obstacle = checkCandidacy(m.answerOf(n, member.Address), plan, m.mustReach(plan, id))
		}
	}
	return plan, obstacle
}

// mustReach returns those to whom one of a plan needs a link. A healing does without those between voters
// that stay, but for the leader's: if one is broken, it is so already.
func (m *Preparation) mustReach(plan roster.Roster, id int) (needed rejoin.Set) {
	stays := func(id int) bool { return m.heals && id != plan.Leader && plan.Members[id].Was != roster.Nobody }
	for other := range plan.Members {
		needed.Put(other, !stays(id) || !stays(other))
	}
	return needed
}

func (m *Preparation) invite(n *Changer, plan roster.Roster) {
	if plan.Key() == m.key && n.shared.Now-m.invitedAt < n.shared.Protocol.Timeouts.Heartbeat {
		return
	}
	m.key, m.invitedAt = plan.Key(), n.shared.Now
	if !m.Apart {
		m.answers[n.shared.Membership.ID] = heardCandidacy{n.consider(n.shared.Membership.ID, plan), n.shared.Now}
	}
	w := n.sender.Begin(frames.KindInvitation)
	plan.Write(&w)
	for to := range m.answers {
		fellow, follower := to < n.shared.Protocol.Replicas && to != n.shared.Membership.ID, to >= roster.FirstSeat
		if fellow && !m.Apart || follower && slices.Contains(m.Addresses, n.Followers.Address(to-roster.FirstSeat)) {
			n.shared.Env.Send(to, w, false)
		}
	}
}

func (c *Changer) HearCandidacy(from int, candidate *frames.Candidacy) {
	if candidate.Was = from; from >= roster.FirstSeat {
		candidate.Was = roster.Nobody
	} else if from < len(c.healer.ownNames) {
		c.healer.ownNames[from] = candidate.Address
	}
	if c.preparation != nil {
		c.preparation.answers[from] = heardCandidacy{candidate, c.shared.Now}
	}
}

// answerOf returns nil unless the process at an address has only just answered.
func (m *Preparation) answerOf(n *Changer, address string) *frames.Candidacy {
	for _, a := range m.answers {
		if a.Candidacy != nil && a.Address == address && n.shared.Now-a.at < n.shared.Protocol.Timeouts.Dead {
			return a.Candidacy
		}
	}
	return nil
}

// plan fails until all have answered, or all but a minority that is away if it heals.
func (m *Preparation) plan(n *Changer) (roster.Roster, error) {
	var members []roster.Member
	var away []string
	for _, address := range m.Addresses {
		switch answer, id := m.answerOf(n, address), n.shared.Membership.Voters.Find(address); {
		case m.heals && id != roster.Nobody && !n.IsAtWork(id):
			if LacksHost(address) {
				return roster.Roster{}, fmt.Errorf("the voter %s is away, and would not know its place by an address without a host: start it, or add a spare", address)
			}
			members = append(members, roster.Member{Contact: n.shared.Membership.Voters.Members[id].Contact, Disk: n.local.Paxos.JoinedOn(id), Was: id})
			away = append(away, address)
		case answer == nil:
			return roster.Roster{}, n.whySilent(address)
		case !m.Apart && slices.ContainsFunc(Founders(n.local.Slots.Ownership).Members, func(f roster.Member) bool { return f.Disk == answer.Disk }):
			return roster.Roster{}, fmt.Errorf("%s has been given to the new group of a split; %w", address, ErrUnchanged)
		case answer.Barred:
			return roster.Roster{}, fmt.Errorf("%s has a follower's certificate, which cannot vote: put a replica's in its place, "+
				"from 'tallyhouse certs --replica-hosts', which needs no restart; %w", address, ErrUnchanged)
		default:
			members = append(members, answer.Member)
		}
	}
	if len(members)-len(away) < quorum.Majority(len(members)) {
		return roster.Roster{}, fmt.Errorf("too few of the next voters could serve without %s", strings.Join(away, ","))
	}
	if m.Apart {
		if err := n.refuseCopies(members); err != nil {
			return roster.Roster{}, err
		}
	}
	return roster.Arrange(n.shared.Membership.Voters.Epoch+1, members, n.shared.Membership.ID), nil
}

// IsAtWork reports whether a voter is voting, as far as this one can tell.
func (c *Changer) IsAtWork(id int) bool {
	p := c.local.Paxos.Peer(id)
	return id == c.shared.Membership.ID || p.Connected && p.Voting && !p.Fetching
}

// knownAddresses lists the voters and the followers.
func (c *Changer) knownAddresses() []string {
	known := c.shared.Membership.Voters.Addresses()
	for f := range c.Followers.All(c.shared.Now) {
		known = append(known, f.Address)
	}
	return known
}

func (c *Changer) whySilent(address string) error {
	if voters := c.shared.Membership.Voters; voters.Find(address) != roster.Nobody {
		silent := fmt.Errorf("the voter %s does not answer: start it, or leave it out", address)
		if voters.Epoch == 0 { // a founder may call itself otherwise than these flags do
			return fmt.Errorf("%w; if it runs, name it as 'tallyhouse members' does when --http lists every voter", silent)
		}
		return silent
	}
	for f := range c.Followers.All(c.shared.Now) {
		if f.Address == address {
			return fmt.Errorf("%s is not ready (%s)", address, cmp.Or(f.NotReady, health.Behind).Explain())
		}
	}
	return fmt.Errorf("%s is neither a voter nor a follower, which are %s: start it with 'serve --follow' first", address, strings.Join(c.knownAddresses(), ","))
}

func checkCandidacy(c *frames.Candidacy, plan roster.Roster, needed rejoin.Set) error {
	switch unreached := c.Unreached & needed; {
	case c.NotReady != health.None:
		return fmt.Errorf("%s is not ready (%s)", c.Address, c.NotReady.Explain())
	case c.Key != plan.Key():
		return errRivalChange
	case unreached != 0:
		return fmt.Errorf("%s cannot reach %s as a voter: check that address, the firewalls and the certificates", c.Address, plan.Members[unreached.IDs()[0]].Address)
	}
	return nil
}
