package paxos

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/liveness"
	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
)

// maxUnreadVotes limits the votes that wait for their batches, for each voter.
const maxUnreadVotes = 4 * maxLaneBatches

// fastLearner reads every acceptor's vote log into the batches' slots, and learns this replica's own
// commands that have a fast quorum of clean votes. It needs no coordinator. Nobody here waits for
// the others' commands, so they are left until they are settled, and one replica can say what was answered.
type fastLearner struct {
	cfg    *Config
	base   *base
	log    *logBuffer
	lanes  *lanes
	voters [MaxReplicas]voter
	// ready holds the slots that have enough durable votes to be worth counting.
	ready []*slot
}

// voteLogID names a vote log. An incarnation has one from its Join on, and one
// before that only if it has to vote from its disk.
type voteLogID struct {
	incarnation rejoin.Incarnation
	member      bool
}

func (s voteLogID) less(o voteLogID) bool {
	return s.incarnation < o.incarnation || s.incarnation == o.incarnation && !s.member && o.member
}

// voter is what has been heard of one acceptor's vote log: always a gapless
// prefix, apart from votes on batches that are settled.
type voter struct {
	id    voteLogID
	needs rejoin.Set
	// time is its latest, from after all the votes that have arrived.
	time int64
	// next numbers the next vote to arrive, and durable the first not yet synced.
	next, durable uint64
	// skippedAt is the voter's base when it last dropped votes that we had not read. Their batches
	// are all in that base.
	skippedAt uint64
	// The votes read show that it abstains in every era that starts before this index.
	abstainsBefore uint64
	// unread are the last votes to arrive. The first waits for its batch.
	unread []vote
	// unsynced are the votes read whose durability is still to be announced.
	unsynced []numberedSlot
	resend   liveness.Backoff
}

type numberedSlot struct {
	number uint64
	slot   *slot
}

// heardVote is a vote as its batch's slot keeps it.
type heardVote struct {
	// number is its first in the vote log, or zero if there is no vote yet.
	number  uint64
	time    int64
	base    uint64
	clean   Bits
	durable bool
}

func (v *heardVote) heard() bool { return v.number != 0 }

// hearVotes takes in a stretch of a vote log. If that leaves a gap, it may return a request to fill it.
func (f *fastLearner) hearVotes(now time.Duration, by sender, m *votes) *resendVotes {
	v, id := &f.voters[by.id], voteLogID{by.incarnation, m.member}
	if id.less(v.id) {
		return nil
	}
	if v.id != id {
		f.lanes.forgetVotesOf(by.id)
		*v = voter{id: id, time: math.MaxInt64}
	}
	v.needs = by.needs
	if m.first > v.next && m.first == m.start {
		v.next, v.skippedAt, v.unread = m.start, m.base, nil
	}
	v.durable = max(v.durable, m.durable)
	switch known := v.next - m.first; {
	case len(v.unread) >= maxUnreadVotes && by.id != f.cfg.ID:
		// Dropped, and asked for again when the queue has drained.
	case m.first > v.next:
		if v.resend.Attempt(now, f.cfg.Timeouts.Missing()) {
			f.cfg.Trace.Print("asked for a vote log again")
			return &resendVotes{v.next}
		}
	case known <= uint64(len(m.votes)):
		v.time = cmp.Or(m.time, math.MaxInt64)
		for _, arrived := range m.votes[known:] {
			arrived.time = v.time
			v.unread = append(v.unread, arrived)
		}
		v.next = m.first + uint64(len(m.votes))
		v.resend.Reset()
	}
	return nil
}

// readVotes moves the votes that have arrived into their batches' slots. If needAll
// is set, as on a coordinator, a missing batch is taken whatever the lane's caps say.
func (f *fastLearner) readVotes(needAll bool) {
	for id := range f.cfg.Replicas {
		v := &f.voters[id]
		read := 0
		for read < len(v.unread) && f.readVote(id, v.next-uint64(len(v.unread)-read), &v.unread[read], needAll) {
			read++
		}
		v.unread = dropFront(v.unread, read)

		synced := 0
		for ; synced < len(v.unsynced) && v.unsynced[synced].number < v.durable; synced++ {
			f.noteDurable(v.unsynced[synced].slot, id)
		}
		v.unsynced = dropFront(v.unsynced, synced)
	}
}

// readVote reports false if the vote's batch is not here. The voter's later votes then
// wait: a command placed on the strength of that vote might exist nowhere but on a
// voter that dies, and then nobody could ever accept the extension.
func (f *fastLearner) readVote(id int, number uint64, v *vote, needAll bool) bool {
	l := f.lanes.open(v.lane)
	if l == nil {
		return true
	}
	if v.position > l.taken() {
		l.hear(v.position, id)
		if needAll {
			l.needed = max(l.needed, v.position)
		}
		return false
	}
	l.voted[id] = max(l.voted[id], v.position)
	if v.abstains {
		f.voters[id].abstainsBefore = v.base + 1
	}
	if s := l.slot(v.position); s != nil {
		// A vote that is read again, under a new number, keeps its place among those that have yet to be.
		if !s.votes[id].heard() {
			s.votes[id] = heardVote{number: number, time: v.time, base: v.base, clean: v.clean.and(firstBits(s.batch.Len()))}
		}
		f.voters[id].unsynced = append(f.voters[id].unsynced, numberedSlot{number, s})
	}
	return true
}

func (f *fastLearner) noteDurable(s *slot, id int) {
	s.votes[id].durable = true
	if s.own && s.durableVotes() >= f.cfg.quorum().fast && !s.ready {
		s.ready = true
		f.ready = append(f.ready, s)
	}
}

func (s *slot) durableVotes() (durable int) {
	for i := range s.votes {
		if s.votes[i].durable {
			durable++
		}
	}
	return durable
}

// tally is the rule of the fast path. It returns a slot's commands that are chosen,
// and whether some of its votes can be counted only later.
func (f *fastLearner) tally(s *slot) (chosen Bits, later bool) {
	var clean counter
	var unlogged Bits
	for id := range f.cfg.Replicas {
		switch v := &s.votes[id]; {
		case !v.durable:
		case v.base > f.base.length:
			// The vote may be clean only because a conflicting command had
			// been settled, which must be applied here first.
			later = true
		case v.base < f.base.eraStart:
			// The vote is from before the last barrier. If that was the voter's own Join, it has emptied
			// its pending set since, and may have called a conflicting command clean too.
		case id == f.cfg.ID && !s.ownVote.counts(f.log):
			unlogged = v.clean
		default:
			clean.add(v.clean)
		}
	}
	chosen = clean[f.cfg.quorum().fast]
	if clean.add(unlogged); clean[f.cfg.quorum().fast] != chosen {
		f.affirm(s)
		later = true
	}
	return chosen, later
}

// learn yields what is newly chosen, until the caller has had enough.
func (f *fastLearner) learn(yield func(Chosen) bool) {
	for _, s := range f.ready {
		if s.gone || s.batch.Position <= f.lanes.find(s.batch.Lane).spokenThrough {
			s.ready = false
			continue
		}
		chosen, later := f.tally(s)
		s.ready, s.answered = later, s.answered.or(chosen)
		if fresh := s.markApplied(chosen); !fresh.empty() && !yield(Chosen{s.batch, fresh, s.batch.Stamp}) {
			break
		}
	}
	f.prune()
}

// prune drops the slots that have been counted, or settled.
func (f *fastLearner) prune() {
	f.ready = slices.DeleteFunc(f.ready, func(s *slot) bool { return !s.ready || s.gone })
}

// dropFront removes a queue's first items, reusing its memory when it empties.
func dropFront[T any](queue []T, n int) []T {
	clear(queue[:n])
	if n == len(queue) {
		return queue[:0]
	}
	return queue[n:]
}
