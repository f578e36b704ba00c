package paxos

import (
	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
)

func (d *Decoder) readMessage(k kind, r *wire.Reader) message {
	switch k {
	case kindBatch:
		return d.readBatch(r)
	case kindDescribedBatch:
		return readDescribedBatch(r)
	case kindFetchBatches:
		return &fetchBatches{readLaneID(r), r.Uint(), r.Uint()}
	case kindVotes:
		return readVotes(r)
	case kindAskWord:
		return &askWord{readLaneID(r), r.Uint()}
	case kindWord:
		w := word(readPart(r))
		return &w
	case kindResendVotes:
		return &resendVotes{r.Uint()}
	case kindExtend:
		return &extend{readBallot(r), r.Uint(), readExtensions(r)}
	case kindFetchProposal:
		return &fetchProposal{r.Uint()}
	case kindAcceptance:
		return &acceptance{readBallot(r), r.Uint()}
	case kindChosen:
		return &chosen{extension: readExtension(r), ballot: readBallot(r)}
	case kindPrepare:
		return &prepare{readBallot(r)}
	case kindPromise:
		return &promise{ballot: readBallot(r), base: r.Uint(), accepted: readBallot(r), tail: readExtensions(r), joined: rejoin.ReadIncarnations(r)}
	case kindReserve:
		return &reserve{Incarnation: rejoin.Incarnation(r.Uint()), Voted: rejoin.Incarnation(r.Uint()), Trusted: r.Bool()}
	case kindReservations:
		return &reservations{Yours: rejoin.ReadProgress(r), Reserved: rejoin.ReadIncarnations(r), Needs: rejoin.ReadSet(r)}
	case kindStatus:
		return readStatus(r)
	case kindVote:
		v := readVote(r)
		return &v
	case kindVotesDiscarded:
		return &votesDiscarded{}
	case kindAcceptorState:
		return readAcceptorState(r)
	case kindProgress:
		return &progress{rejoin.ReadProgress(r)}
	case kindRestatement:
		return &restatement{base: r.Uint()}
	case kindLaterRestatement:
		m := &restatement{r.Uint(), r.Uint()}
		r.Require(m.epoch != 0)
		return m
	}
	r.Require(false)
	return nil
}

func (m *resendVotes) write(w *wire.Writer)   { w.Uint(m.from) }
func (m *fetchProposal) write(w *wire.Writer) { w.Uint(m.from) }
func (m *prepare) write(w *wire.Writer)       { m.ballot.write(w) }
func (*votesDiscarded) write(*wire.Writer)    {}

func (m *progress) write(w *wire.Writer) { m.Write(w) }

func (m *fetchBatches) write(w *wire.Writer) {
	m.lane.write(w)
	w.Uint(m.from)
	w.Uint(m.to)
}

func (v *vote) write(w *wire.Writer) {
	v.lane.write(w)
	w.Uint(v.position)
	w.Uint(v.base)
	v.clean.write(w)
}

func readVote(r *wire.Reader) vote {
	return vote{lane: readLaneID(r), position: r.Uint(), base: r.Uint(), clean: readBits(r)}
}

// The flags of a message of votes.
const ofMember, hasTime = 1, 2

func (m *votes) write(w *wire.Writer) {
	flags := 0
	if m.member {
		flags |= ofMember
	}
	if m.time != 0 {
		flags |= hasTime
	}
	w.Int(flags)
	w.Uint(m.start)
	w.Uint(m.base)
	w.Uint(m.first)
	w.Uint(m.durable)
	w.Int(len(m.votes))
	for i := range m.votes {
		m.votes[i].write(w)
		w.Bool(m.votes[i].abstains)
	}
	if m.time != 0 {
		w.Fixed(uint64(m.time))
	}
}

func (m *askWord) write(w *wire.Writer) {
	m.lane.write(w)
	w.Uint(m.through)
}

func (m *word) write(w *wire.Writer) { (*part)(m).write(w) }

func readVotes(r *wire.Reader) *votes {
	flags := r.Below(2 * hasTime)
	m := &votes{member: flags&ofMember != 0, start: r.Uint(), base: r.Uint(), first: r.Uint(), durable: r.Uint(), votes: make([]vote, r.Count(5))}
	for i := range m.votes {
		m.votes[i] = readVote(r)
		m.votes[i].abstains = r.Bool()
	}
	if flags&hasTime != 0 {
		m.time = int64(r.Fixed())
		r.Require(m.time != 0)
	}
	return m
}

func (m *extend) write(w *wire.Writer) {
	m.ballot.write(w)
	w.Uint(m.whole)
	writeExtensions(w, m.extensions)
}

func (a *acceptance) write(w *wire.Writer) {
	a.ballot.write(w)
	w.Uint(a.length)
}

// The extension's index comes first, for AppendExcerpt to see.
func (m *chosen) write(w *wire.Writer) {
	m.extension.write(w)
	m.ballot.write(w)
}

func (m *promise) write(w *wire.Writer) {
	m.ballot.write(w)
	w.Uint(m.base)
	m.accepted.write(w)
	writeExtensions(w, m.tail)
	m.joined.Write(w)
}

func (m *reserve) write(w *wire.Writer) {
	w.Uint(uint64(m.Incarnation))
	w.Uint(uint64(m.Voted))
	w.Bool(m.Trusted)
}

func (m *reservations) write(w *wire.Writer) {
	m.Yours.Write(w)
	m.Reserved.Write(w)
	m.Needs.Write(w)
}

func (s *status) write(w *wire.Writer) {
	w.Bool(s.voting)
	w.Bool(s.eligible)
	w.Bool(s.room)
	w.Bool(s.follows)
	w.Bool(s.impatient)
	w.Bool(s.fetching)
	w.Byte(s.hears)
	w.Uint(s.base)
	s.baseOrigin.write(w)
	s.chosenIn.write(w)
	s.promised.write(w)
	s.leads.write(w)
	s.yours.Write(w)
	w.Uint(s.base - s.loggedBase)
	w.Int(len(s.taken))
	for _, t := range s.taken {
		t.lane.write(w)
		w.Uint(t.position)
	}
}

func readStatus(r *wire.Reader) *status {
	s := &status{
		voting: r.Bool(), eligible: r.Bool(), room: r.Bool(), follows: r.Bool(), impatient: r.Bool(), fetching: r.Bool(), hears: r.Byte(),
		base: r.Uint(), baseOrigin: readBallot(r), chosenIn: readBallot(r), promised: readBallot(r),
		leads: acceptance{readBallot(r), r.Uint()}, yours: rejoin.ReadProgress(r),
	}
	s.loggedBase = s.base - r.Uint()
	s.taken = make([]lanePosition, r.Count(3))
	for i := range s.taken {
		s.taken[i] = lanePosition{readLaneID(r), r.Uint()}
	}
	return s
}

func (m *acceptorState) write(w *wire.Writer) {
	w.Bool(m.Trusted)
	m.promised.write(w)
	m.Reserved.Write(w)
	for _, p := range m.Seen {
		p.Write(w)
	}
}

func readAcceptorState(r *wire.Reader) *acceptorState {
	m := new(acceptorState)
	m.Trusted, m.promised, m.Reserved = r.Bool(), readBallot(r), rejoin.ReadIncarnations(r)
	for i := range m.Seen {
		m.Seen[i] = rejoin.ReadProgress(r)
	}
	return m
}

func (m *restatement) write(w *wire.Writer) {
	w.Uint(m.base)
	if m.epoch != 0 {
		w.Uint(m.epoch)
	}
}
