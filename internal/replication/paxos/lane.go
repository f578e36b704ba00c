package paxos

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/liveness"
)

const (
	// maxLaneBatches caps a lane's unsettled batches, as Config.LaneBytes caps their size.
	maxLaneBatches = 8192
	// refillBytes limits one answer to a fetch.
	refillBytes = 1 << 20
)

// lane is what a replica holds of one proposer's batches. Positions up to
// settled are in the base and forgotten. Those that follow are taken strictly
// in order: logged, voted on, and kept in slots.
type lane struct {
	id        LaneID
	settled   uint64
	slots     []*slot
	slotBytes int
	// lastSum is that of the last batch that was taken, or zero if a snapshot covers that.
	lastSum uint32

	// early holds batches that cannot be taken yet.
	early      map[uint64]*Batch
	earlyBytes int
	// covered holds the single commands beyond settled that a snapshot covers,
	// until their batches are taken.
	covered map[uint64]Bits
	// needed is the highest position that an extension waits for. Up to it the caps do not apply,
	// because room is freed only by settling that extension, and that needs these batches.
	needed uint64

	// heard is the highest position known to exist, and witness is who said so.
	heard   uint64
	witness int
	refill  liveness.Backoff

	// voted is the last position that each replica has voted on. It is the fastLearner's.
	voted [MaxReplicas]uint64
	// placed is how far the lane is in the coordinator's history.
	placed uint64
	// spokenThrough is how far its proposer has given its word, and doubt is the coordinator's (stamps.go).
	spokenThrough uint64
	doubt         doubt
}

// slot is an unsettled batch, with each role's notes on it.
type slot struct {
	batch *Batch
	// loggedAt is the log position of the group that holds the batch.
	loggedAt uint64
	// takenAt is by the clock that leaves out this replica's own stalls.
	takenAt time.Duration
	// gone is set when the batch is wholly settled or its lane is closed.
	gone bool
	// applied is the commands that either learner has handed over, and settled those of them that are in the base.
	applied, settled Bits
	// placed is those in the coordinator's history, which includes the base.
	placed Bits
	// isPending means that the acceptor has voted on it.
	isPending bool
	// own means that this process proposed it. answered is the commands that its proposer has learned fast.
	own      bool
	answered Bits
	ownVote  ownVote
	// votes are the fastLearner's, and ready is set while that has the slot in its queue.
	votes [MaxReplicas]heardVote
	ready bool
}

// markApplied returns those of the commands that had not been applied before.
func (s *slot) markApplied(commands Bits) (fresh Bits) {
	fresh, s.applied = commands.without(s.applied), s.applied.or(commands)
	return fresh
}

// taken returns the last position that was taken.
func (l *lane) taken() uint64 { return l.settled + uint64(len(l.slots)) }

// slot returns nil for a position that is settled or not yet taken.
func (l *lane) slot(position uint64) *slot {
	if position <= l.settled || position > l.taken() {
		return nil
	}
	return l.slots[position-l.settled-1]
}

// holdsBarrier reports whether any unsettled batch from one position through another is a barrier.
func (l *lane) holdsBarrier(from, through uint64) bool {
	for position := max(from, l.settled+1); position <= through; position++ {
		if l.slot(position).batch.barrier() {
			return true
		}
	}
	return false
}

// holdsFormat reports whether any unsettled batch from one position through another may change the base's format.
func (l *lane) holdsFormat(from, through uint64, base *base) bool {
	for position := max(from, l.settled+1); position <= through; position++ {
		if b := l.slot(position).batch; b.format > base.format && (b.Kind != Join || base.format == 0) {
			return true
		}
	}
	return false
}

// hear notes that a position exists, so that it is fetched if it does not come.
func (l *lane) hear(position uint64, witness int) {
	if position > l.heard {
		l.heard, l.witness = position, witness
	}
}

// append gives the lane's next batch its slot.
func (l *lane) append(b *Batch, loggedAt uint64) *slot {
	assert(b.Position == l.taken()+1, "batch %v/%d does not follow %d", l.id, b.Position, l.taken())
	if e := l.early[b.Position]; e != nil {
		delete(l.early, b.Position)
		l.earlyBytes -= e.logBytes()
	}
	s := &slot{batch: b, loggedAt: loggedAt}
	if covered, ok := l.covered[b.Position]; ok {
		s.applied, s.settled, s.placed = covered, covered, covered
		delete(l.covered, b.Position)
	}
	l.slots, l.lastSum = append(l.slots, s), b.sum
	l.slotBytes += b.logBytes()
	l.refill.Reset()
	return s
}

// dropFirst removes the lane's first slot, and returns it.
func (l *lane) dropFirst() *slot {
	s := l.slots[0]
	l.slots[0] = nil
	l.slots = l.slots[1:]
	l.settled++
	l.slotBytes -= s.batch.logBytes()
	s.gone = true
	return s
}

// lanes holds every unsettled batch that a replica has.
type lanes struct {
	cfg  *Config
	base *base
	all  []*lane // in lane order
}

func newLanes(cfg *Config, base *base, from Cover) *lanes {
	ls := &lanes{cfg: cfg, base: base}
	for _, p := range from.parts {
		if l := ls.open(p.lane); l != nil {
			l.settled, l.covered = p.through, map[uint64]Bits{}
			for _, f := range p.picks {
				l.covered[f.position] = f.commands
			}
		}
	}
	return ls
}

// find returns the lane with that id, or nil if there is none.
func (ls *lanes) find(id LaneID) *lane {
	for _, l := range ls.all {
		if l.id == id {
			return l
		}
	}
	return nil
}

// taken returns the last position of a lane that was taken, or zero.
func (ls *lanes) taken(id LaneID) uint64 {
	if l := ls.find(id); l != nil {
		return l.taken()
	}
	return 0
}

// closed reports a lane that can never again have a batch applied.
func (ls *lanes) closed(id LaneID) bool {
	return id.Replica >= ls.cfg.Replicas || id.Incarnation < ls.base.joined[id.Replica]
}

// opensBefore reports that one lane is an earlier one of the same replica as another, and that its Join is not settled.
func (ls *lanes) opensBefore(id, later LaneID) bool {
	return id.Replica == later.Replica && id.Incarnation < later.Incarnation && id.Incarnation > ls.base.joined[id.Replica]
}

// holdsJoinBefore reports that the unsettled Join of an earlier lane of the same replica has been taken.
func (ls *lanes) holdsJoinBefore(id LaneID) bool {
	return slices.ContainsFunc(ls.all, func(l *lane) bool { return l.taken() > 0 && ls.opensBefore(l.id, id) })
}

// open returns the lane with that id, and makes it if need be. It returns nil if that is closed.
func (ls *lanes) open(id LaneID) *lane {
	l := ls.find(id)
	if l == nil && !ls.closed(id) {
		l = &lane{id: id}
		i, _ := slices.BinarySearchFunc(ls.all, id, func(l *lane, id LaneID) int { return l.id.compare(id) })
		// Into a copy, since a caller may be ranging over the old one.
		ls.all = slices.Insert(slices.Clone(ls.all), i, l)
	}
	return l
}

// need lifts the lanes' caps for the batches that an extension names.
func (ls *lanes) need(e *extension) {
	for i := range e.parts {
		if l := ls.open(e.parts[i].lane); l != nil {
			l.needed = max(l.needed, e.parts[i].last())
		}
	}
}

// closeSuperseded drops the lanes that a Join has closed, and appends their slots to gone.
// What was not placed in them never runs.
func (ls *lanes) closeSuperseded(gone []*slot) []*slot {
	var open []*lane
	for _, l := range ls.all {
		if !ls.closed(l.id) {
			open = append(open, l)
			continue
		}
		for len(l.slots) > 0 {
			ls.cfg.Trace.Print("closed a lane that had unplaced batches")
			gone = append(gone, l.dropFirst())
		}
	}
	ls.all = open
	return gone
}

// slots yields every slot, lane by lane.
func (ls *lanes) slots(yield func(*slot) bool) {
	for _, l := range ls.all {
		for _, s := range l.slots {
			if !yield(s) {
				return
			}
		}
	}
}

func (ls *lanes) unsettled() (batches int) {
	for _, l := range ls.all {
		batches += len(l.slots)
	}
	return batches
}

func (ls *lanes) forgetVotesOf(voter int) {
	for _, l := range ls.all {
		l.voted[voter] = 0
	}
	for s := range ls.slots {
		s.votes[voter] = heardVote{}
	}
}

// keepEarly holds a batch that cannot be taken yet, and reports whether there was room.
// A replica that is far behind drops live traffic, and gets it later as history. It
// starts to keep it when the gap is small enough to close.
func (ls *lanes) keepEarly(l *lane, b *Batch) (kept bool) {
	if l.early[b.Position] != nil {
		return true
	}
	// Each lane has room of its own, and all of them some more to share.
	all := 0
	for _, each := range ls.all {
		all += each.earlyBytes
	}
	near, room := b.Position <= l.taken()+maxLaneBatches/2, l.earlyBytes < 2*ls.cfg.LaneBytes || all < ls.cfg.EarlyBytes
	if next := b.Position == l.taken()+1; !next && !(near && room) {
		return false
	}
	if l.early == nil {
		l.early = map[uint64]*Batch{}
	}
	l.early[b.Position] = b
	l.earlyBytes += b.logBytes()
	return true
}

// askForMissing fetches the batches that this replica has heard of and lacks. So a
// batch that reached one live acceptor reaches all, even if its proposer died.
func (ls *lanes) askForMissing(now time.Duration, peers *peers) {
	for _, l := range ls.all {
		from := l.taken() + 1
		if l.heard < from || l.early[from] != nil {
			l.refill.Reset()
			continue
		}
		if !l.refill.Attempt(now, ls.cfg.Timeouts.Missing()) {
			continue
		}
		// The witness first, then everybody in turn.
		if donor := peers.nextAlive(l.witness + l.refill.Attempts() - 1); donor != nobody {
			peers.send(donor, &fetchBatches{l.id, from, l.heard})
		}
	}
}

// serve answers from memory. A replica that lacks settled batches is
// behind, and its owner asks for history instead.
func (ls *lanes) serve(to int, m *fetchBatches, peers *peers) {
	l := ls.open(m.lane)
	if l == nil || !peers.list[to].mayRefill(l.id) {
		return
	}
	for p, sent := m.from, 0; p <= m.to && l.slot(p) != nil && sent < refillBytes; p++ {
		ls.cfg.Trace.Print("filled a gap in a lane")
		b := l.slot(p).batch
		peers.send(to, b.forPeers())
		sent += len(b.described) + len(b.encoded)
	}
}
