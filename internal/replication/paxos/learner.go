package paxos

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/replication/liveness"
	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

// maxAhead limits how far beyond the base extensions are kept. The history with which a ballot
// begins is exempt, since it can only be accepted whole.
const maxAhead = 8192

// base is the part of the history that classic ballots have chosen, and that this
// replica has applied. Every role reads it, and only the learner changes it.
type base struct {
	// length counts its extensions. origin is the ballot that built the last, and
	// chosenIn is one that chose it, and with it all before.
	length           uint64
	origin, chosenIn ballot
	// terms says which ballots built the latest extensions, and those at which each replica was last seen.
	terms terms
	// eraStart is the index of the last extension that held a barrier.
	eraStart uint64
	// closedBefore is the highest of the extensions after that one.
	closedBefore int64
	// What its Joins have decided.
	identity Identity
	joined   rejoin.Incarnations
	// joinedAt holds, for each of those, the length that ended in its Join.
	joinedAt places
	// format is the one in force. The first Join sets it, and other barriers may raise it.
	format format.Number
	// roster is zero in the first epoch. successor is nil unless the base ends in a Stop.
	roster    roster.Roster
	successor *roster.Roster
}

// continuedBy reports whether an extension could come next.
func (b *base) continuedBy(e *extension) bool { return e.index == b.length+1 && e.previous == b.origin }

// beyond returns the part of a run of extensions that continues the base.
// It is empty if the run ends in the base or belongs to a history that lost.
func (b *base) beyond(run []*extension) []*extension {
	for i, e := range run {
		if b.continuedBy(e) {
			return run[i:]
		}
	}
	return nil
}

// proposal is the history of the highest ballot heard of, beyond the base. The
// acceptor accepts from it, and the learner learns from it.
type proposal struct {
	ballot ballot
	// whole is the least length that may be accepted: the history that the
	// coordinator adopted. A shorter part of it, under the higher ballot, would
	// hide extensions that a lower ballot has chosen.
	whole      uint64
	extensions map[uint64]*extension
	refetch    liveness.Backoff
}

// learner finds out which extensions are chosen, and adds them to the base.
type learner struct {
	cfg   *Config
	base  *base
	lanes *lanes

	proposal proposal
	// accepted is how much each acceptor has durably accepted.
	accepted [MaxReplicas]struct {
		acceptance
		needs rejoin.Set
	}
	// known holds extensions that peers have shown to be chosen, by index.
	known map[uint64]*chosen
	// settling is reused for each extension.
	settling settlement
}

// settlement is all that follows from adding one extension to the base.
type settlement struct {
	Learned
	// gone are the slots that it has removed from their lanes, and joins its Joins.
	gone  []*slot
	joins []LaneID
}

// hearExtend takes in phase 2a, and reports whether all of it could be kept.
func (l *learner) hearExtend(m *extend) (kept bool) {
	if m.ballot != l.proposal.ballot {
		l.proposal = proposal{ballot: m.ballot, whole: m.whole, extensions: map[uint64]*extension{}}
	}
	kept = true
	for _, e := range m.extensions {
		if e.index > max(l.base.length+maxAhead, m.whole) {
			kept = false
		} else if e.index > l.base.length {
			l.proposal.extensions[e.index] = e
		}
	}
	return kept
}

func (l *learner) hearAcceptance(from sender, a acceptance) {
	if last := &l.accepted[from.id]; !a.less(last.acceptance) {
		last.acceptance, last.needs = a, from.needs
	}
}

// hearChosen notes an extension that a peer has applied.
func (l *learner) hearChosen(c *chosen) {
	if c.index > l.base.length && c.index <= l.base.length+maxAhead {
		l.known[c.index] = c
	}
}

// chosenThrough is the rule of the classic path: how much of the proposal a majority has durably accepted.
func (l *learner) chosenThrough() uint64 {
	lengths := make([]claim, 0, MaxReplicas)
	for id, a := range l.accepted[:l.cfg.Replicas] {
		if a.ballot == l.proposal.ballot {
			lengths = append(lengths, claim{id, a.length, a.needs})
		}
	}
	return reachedBy(l.cfg.quorum().majority, lengths)
}

// next returns the chosen extension that follows the base, or nil.
func (l *learner) next() *chosen {
	if c := l.known[l.base.length+1]; c != nil {
		return c
	}
	if e := l.proposal.extensions[l.base.length+1]; e != nil && e.index <= l.chosenThrough() {
		return &chosen{l.proposal.ballot, e}
	}
	return nil
}

// settle adds the next chosen extension to the base. All its batches have been taken,
// and there is no contradiction (fork.go).
func (l *learner) settle(c *chosen) *settlement {
	out := &l.settling
	*out = settlement{Learned: Learned{Commands: emptied(out.Commands)}, gone: emptied(out.gone)}
	// First the commands that may have been chosen fast, then the rest, and then the barriers.
	for _, p := range c.parts {
		lane := l.lanes.find(p.lane)
		for _, f := range p.picks {
			s := lane.slot(f.position)
			s.settled = s.settled.or(f.commands)
			out.add(s, f.commands, s.batch.Stamp)
		}
	}
	var barriers []*Batch
	for _, p := range c.parts {
		for lane := l.lanes.find(p.lane); lane.settled < p.through; {
			s := lane.dropFirst()
			out.add(s, firstBits(s.batch.Len()), c.moment.timeOf(s.batch))
			out.gone, out.Settled = append(out.gone, s), out.Settled+s.batch.Len()
			if s.batch.barrier() {
				barriers = append(barriers, s.batch)
			}
		}
	}
	if c.origin != l.base.origin || len(l.base.terms) == 0 {
		l.base.terms = l.base.terms.begin(c.extension, l.base, l.cfg.recentTerms())
	}
	l.base.terms = l.base.terms.reachedBy(c.holders)
	l.base.length, l.base.origin, l.base.chosenIn = c.index, c.origin, c.ballot
	l.base.closedBefore = max(l.base.closedBefore, c.moment.closedBefore)
	delete(l.known, c.index)
	delete(l.proposal.extensions, c.index)
	if barriers != nil {
		l.base.successor = l.base.stopAmong(barriers, c.moment)
		l.base.amend(barriers, c.moment)
		l.passBarrier(barriers, out)
	}
	return out
}

// add leaves out the commands that the fast path has already had applied.
func (out *settlement) add(s *slot, commands Bits, time int64) {
	if fresh := s.markApplied(commands); !fresh.empty() {
		out.Commands = append(out.Commands, Chosen{s.batch, fresh, time})
	}
}

// passBarrier ends an era. The barriers of one extension act as one.
func (l *learner) passBarrier(batches []*Batch, out *settlement) {
	out.Barrier = &Barrier{Kind: Routine, Stop: l.base.successor != nil}
	for _, b := range batches {
		if !b.inEra || b.era == l.base.eraStart {
			out.Barrier.Stamp = max(out.Barrier.Stamp, b.Stamp)
		}
		if b.Kind == Join {
			l.base.admit(b)
			out.joins = append(out.joins, b.Lane)
		} else {
			out.Barrier.Kind = max(out.Barrier.Kind, b.Kind)
			l.base.activate(b)
		}
	}
	if out.joins != nil && l.base.format >= format.Nine {
		l.base.terms = l.base.terms.noteJoins(l.base)
	}
	out.Barrier.Format = l.base.format
	out.gone = l.lanes.closeSuperseded(out.gone)
	l.base.eraStart = l.base.length
	l.base.closedBefore = 0
}

// activate puts a barrier's format in force, if it has one and is on time.
func (b *base) activate(barrier *Batch) {
	if barrier.era == b.eraStart {
		b.format = max(b.format, barrier.format)
	}
}

// admit applies a Join. The first of all also names the cluster, and sets its format.
func (b *base) admit(join *Batch) {
	id := join.Lane
	if id.Incarnation > b.joined[id.Replica] {
		b.joined[id.Replica], b.joinedAt[id.Replica] = id.Incarnation, b.length
	}
	if b.identity.Cluster == 0 {
		// Frames and the status page show the name, so it must not give the secret away.
		sum := sha256.Sum256(join.encoded)
		b.identity.Cluster = binary.LittleEndian.Uint64(sum[:]) | 1
	}
	b.identity.Secrets = b.identity.Secrets.Complete(join.secret)
	if b.format == 0 {
		b.format = join.format
	}
}

func emptied[T any](s []T) []T {
	clear(s)
	return s[:0]
}
