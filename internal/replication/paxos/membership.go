package paxos

import (
	"slices"
	"strconv"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
)

// membership connects package rejoin, which decides when a replica may vote, to the roles.
type membership struct {
	*shared
	acceptor *acceptor
	recorder *recorder
	health   *health
	sentry   *sentry
	proposer *proposer

	joinHeld bool
	detours  detours
}

// join moves a starting replica along, and proposes its Join once that could be chosen.
func (m *membership) join() {
	if m.self.Member() {
		return
	}
	wasVoting := m.self.Voting()
	request := m.self.Tick(m.timing.now, rejoin.Cluster{
		Joined: m.base.joined, Voters: m.peers.voters(anyStatus), Led: m.peers.voters(isLed), Room: m.recorder.room(),
	})
	if request != nil {
		m.peers.broadcast((*reserve)(request))
		m.detours.request = (*reserve)(request)
	}
	if m.self.Voting() && !wasVoting {
		m.beginVoting()
	}
	named := m.self.Incarnation() != 0
	held := m.joinHeld && m.self.Standing() == rejoin.Untrusted
	if named && !held && m.health.caughtUp && m.anyoneVotes() && m.lanes.taken(m.ownLane()) == 0 && m.recorder.room() && !m.earlierJoinWaits() {
		secret := m.cfg.Secret.Derive(strconv.FormatUint(m.cfg.Rand.Uint64(), 16))
		m.proposer.propose(&BatchBuilder{}, Batch{Kind: Join, secret: secret, format: m.cfg.FoundingFormat})
	}
}

// HoldJoin keeps a replica that has no disk to vote from out of the cluster, for as long as its owner
// says so. The others lose no majority by that, since they would have to choose its Join without it.
func (m *membership) HoldJoin(held bool) { m.joinHeld = held }

// FoundInAtMost lowers the format that this replica's Join would give a new cluster.
func (m *membership) FoundInAtMost(f format.Number) {
	m.cfg.FoundingFormat = min(m.cfg.FoundingFormat, f)
}

// earlierJoinWaits reports that a start which failed has left its Join unsettled, here or at a
// peer that votes. Only settling a Join frees its room, so a replica that added one with
// each start could fill every log, and then nothing could be settled any more.
func (m *membership) earlierJoinWaits() bool {
	own := m.ownLane()
	isEarlier := func(t lanePosition) bool { return t.position > 0 && m.lanes.opensBefore(t.lane, own) }
	holdsEarlier := func(s *status) bool { return slices.ContainsFunc(s.taken, isEarlier) }
	return m.lanes.holdsJoinBefore(own) || m.peers.voters(holdsEarlier).Heads() > 0
}

// anyoneVotes holds back a Join that nobody could choose yet. If this start
// failed too, the next would have to wait for that Join before its own.
func (m *membership) anyoneVotes() bool {
	return m.self.Voting() || slices.ContainsFunc(m.peers.list, func(p peer) bool { return p.status.voting })
}

// beginVoting votes on whatever was taken while this replica could not.
func (m *membership) beginVoting() {
	for s := range m.lanes.slots {
		if !s.isPending {
			m.acceptor.vote(s, m.self.Member())
		}
	}
	m.health.announce()
}

func (m *membership) sendReservations() {
	for id := range m.cfg.Replicas {
		if answer := m.self.TakeAnswer(id); answer != nil {
			m.peers.send(id, (*reservations)(answer))
			if d := &m.detours; d.asked.Has(id) {
				d.asked.Put(id, false)
				d.answers[id] = (*reservations)(answer)
			}
		}
	}
}

// noteJoins acts on the Joins that have just been applied.
func (m *membership) noteJoins(joins []LaneID) {
	for _, id := range joins {
		m.self.NoteJoin(id.Replica, id.Incarnation)
	}
	if own := m.self.Incarnation(); !m.self.Member() && own != 0 && m.base.joined[m.cfg.ID] == own {
		m.becomeMember()
	}
}

// becomeMember starts full service. Whatever an earlier vote of this replica helped to choose
// lies before the Join, so it can forget those votes, and begin again with an empty pending set.
func (m *membership) becomeMember() {
	m.self.BecomeMember()
	m.sentry.joinedAt = m.base.length
	m.acceptor.discardVotes()
	m.log.recordAct(&votesDiscarded{})
	m.beginVoting()
}
