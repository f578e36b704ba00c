package paxos

import "slices"

// vote is an acceptor's verdict on one batch.
type vote struct {
	lane     LaneID
	position uint64
	// base is the acceptor's base when it voted.
	base  uint64
	clean Bits
}

// streamID names a stream. An incarnation has one from its Join on, and one
// before that only if it has to vote from its disk.
type streamID struct {
	incarnation Incarnation
	member      bool
}

func (s streamID) less(o streamID) bool {
	return s.incarnation < o.incarnation || s.incarnation == o.incarnation && !s.member && o.member
}

// stream is this acceptor's votes in the order cast. They are numbered without
// gaps, and those before start are settled or repeated later.
type stream struct {
	start uint64
	votes []castVote
}

type castVote struct {
	vote
	slot *slot
}

func (s *stream) end() uint64 { return s.start + uint64(len(s.votes)) }

// trimStream drops the votes on settled batches.
func (n *Node) trimStream() {
	s := &n.stream
	for len(s.votes) > 0 && s.votes[0].slot.gone {
		s.votes[0].slot = nil
		s.votes = s.votes[1:]
		s.start++
	}
	// A batch that nobody else can get stays at the front for as long as that
	// lasts. The votes that still matter are then issued again under new
	// numbers, in the same order, which tells a reader nothing new.
	unsettled := 0
	for _, l := range n.lanes {
		unsettled += len(l.slots)
	}
	if len(s.votes) > 4*unsettled+64 {
		n.reached("renumbered a stream")
		s.start = s.end()
		s.votes = slices.DeleteFunc(s.votes, func(v castVote) bool { return v.slot.gone })
		n.recordAct(&n.log.progress) // any record will do: it is the sync that counts
	}
}

// castVote votes on a batch that has been taken.
func (n *Node) castVote(s *slot) {
	clean := n.window.admit(s.batch).without(s.settled)
	// Before its Join a replica may have forgotten votes that it sent to the
	// coordinator unsynced, and a clean vote could contradict them.
	if !n.member || n.cfg.ClassicOnly {
		clean = Bits{}
	}
	v := vote{s.batch.Lane, s.batch.Position, n.base, clean}
	n.appendVote(v, s)
	n.recordAct(&v)
}

func (n *Node) appendVote(v vote, s *slot) {
	s.inWindow = true
	n.stream.votes = append(n.stream.votes, castVote{v, s})
}

// voteOnBacklog votes on whatever was taken while this replica was not voting.
func (n *Node) voteOnBacklog() {
	for _, l := range n.lanes {
		for _, s := range l.slots {
			if !s.inWindow {
				n.castVote(s)
			}
		}
	}
}

// discardStream forgets the stream and the window. They go together: a
// coordinator that reads "voted on x" relies on x being in the window.
func (n *Node) discardStream() {
	for _, v := range n.stream.votes {
		v.slot.inWindow = false
	}
	n.stream, n.window = stream{start: n.stream.end()}, window{}
}

// offerVotes sends each replica, this one included, the votes that are new to
// it. Learners can use only durable votes. The coordinator gets them at once,
// so that the classic path waits for one sync and not two.
func (n *Node) offerVotes(heartbeat bool) {
	for id := range n.peers {
		p := &n.peers[id]
		first, limit := max(p.votesSent, n.stream.start), n.durable.streamEnd
		if id == n.following {
			limit = n.stream.end()
		}
		limit = max(limit, first)
		if first == limit && p.durableSent == n.durable.streamEnd && !heartbeat {
			continue
		}
		m := &votes{member: n.member, start: n.stream.start, base: n.base, first: first, durable: n.durable.streamEnd}
		m.votes = n.scratchVotes[:0]
		for _, v := range n.stream.votes[first-n.stream.start : limit-n.stream.start] {
			m.votes = append(m.votes, v.vote)
		}
		n.scratchVotes = m.votes
		p.votesSent, p.durableSent = limit, n.durable.streamEnd
		if id == n.cfg.ID {
			n.hearVotes(n.sender(), m)
		} else {
			n.send(id, m)
		}
	}
}
