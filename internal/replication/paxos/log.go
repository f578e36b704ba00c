package paxos

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
)

// logBuffer gathers the next group of records. A group reaches the disk whole
// or not at all, and groups do so in order.
type logBuffer struct {
	records wire.Writer
	// at is the log position that the group will have.
	at uint64
	// acted means that it holds a vote, a promise or an acceptance.
	acted bool
	// The acceptorState is recorded when the group is sealed, if it has changed. stateAt is when it last was.
	promiseChanged bool
	stateAt        time.Duration
	progress       rejoin.Progress
	// lastVoted is the incarnation in the last record of progress, even if that is of an epoch that a snapshot has left behind.
	lastVoted rejoin.Incarnation

	// affirmations counts the proposer's own clean votes that have been recorded (ownvote.go).
	affirmations uint64

	// syncing means that the group before is sealed and not yet durable.
	syncing   bool
	sealedAt  time.Duration
	replaying bool
	// restated means that the log holds a restatement.
	restated bool
	// Nothing is announced beyond durable. sealed is on its way there.
	sealed, durable durability
}

// durability is what this replica may announce, once the log is synced up to some point.
type durability struct {
	base     uint64
	votesEnd uint64
	promised ballot
	accepted acceptance
	progress rejoin.Progress
	standing rejoin.Record
	// unverified keeps a replica from serving until its owner has synced, and so marked, its Join.
	// Whoever sees it serve may then restart it at no cost.
	unverified   bool
	affirmations uint64
}

func (l *logBuffer) record(m message) {
	if !l.replaying {
		appendMessage(&l.records, m)
	}
}

// recordAct records something that others are waiting to see durable.
func (l *logBuffer) recordAct(m message) {
	l.record(m)
	l.acted = true
}

// recorder seals the groups, with whatever else a restart must find, and knows how much room is left for them.
type recorder struct {
	*shared
	acceptor *acceptor
	capacity Capacity
}

func (r *recorder) written() durability {
	a := r.acceptor
	return durability{r.base.length, a.votes.end(), a.promised, a.through, r.log.progress, r.self.Record(), r.self.Unverified(), r.log.affirmations}
}

func (r *recorder) recordState() {
	r.log.record(&acceptorState{r.self.Record(), r.acceptor.promised})
	r.log.promiseChanged, r.log.stateAt = false, r.timing.now
	r.self.Logged()
}

// stateBinds reports a change to the acceptorState that must be logged at once.
func (r *recorder) stateBinds() bool {
	return r.log.promiseChanged || r.self.Unlogged() == rejoin.AtOnce
}

// Urgent reports whether anybody is waiting for the records gathered so far.
func (r *recorder) Urgent() bool { return r.log.acted || r.stateBinds() }

// UnsealedBytes returns the size of the records gathered so far.
func (r *recorder) UnsealedBytes() int { return len(r.log.records) }

// Seal ends the group and returns it, or nil if there is nothing to write. The
// next is gathered in spare, and will be written where after says. The caller
// calls Synced before it seals again.
func (r *recorder) Seal(spare []byte, after func(at uint64, groupBytes int) uint64) []byte {
	log := r.log
	periodic := r.self.Unlogged() == rejoin.Eventually && r.timing.now-log.stateAt >= r.cfg.Timeouts.LogPeerProgress() && r.room()
	if r.stateBinds() || periodic {
		r.recordState()
	}
	if log.acted && r.self.Voting() {
		log.progress = rejoin.Progress{Incarnation: r.self.Incarnation(), Syncs: log.progress.Syncs + 1}
		log.record(&progress{log.progress})
	}
	log.acted, log.lastVoted = false, log.progress.Incarnation
	group := log.records
	if len(group) == 0 {
		return nil
	}
	log.sealed, log.syncing, log.sealedAt = r.written(), true, r.timing.now
	log.records, log.at = spare[:0], after(log.at, len(group))
	return group
}

// Synced says that the last group sealed is durable.
func (r *recorder) Synced() {
	r.log.durable, r.log.syncing = r.log.sealed, false
	r.self.Synced(r.log.durable.standing)
}

// Restate records again everything beyond the base that this replica must not
// forget, and returns the log position of that. With a snapshot of this base or
// a later one, the log before that position is no longer needed.
func (r *recorder) Restate() (at uint64) {
	log, a := r.log, r.acceptor
	log.restated = true
	log.record(&restatement{r.base.length, r.base.roster.Epoch})
	r.recordState()
	log.record(&progress{log.progress})
	for s := range r.lanes.slots {
		s.loggedAt = log.at
		log.record(s.batch)
	}
	for i := range a.votes.cast {
		if v := &a.votes.cast[i]; !v.slot.gone {
			log.record(v.logged())
		}
	}
	log.record(&extend{ballot: a.accepted, extensions: a.tail})
	return log.at
}

// RestatementBytes estimates what Restate would write.
func (r *recorder) RestatementBytes() (size int) {
	for _, l := range r.lanes.all {
		size += l.slotBytes
	}
	return size + 256 + 32*len(r.acceptor.tail)
}

// Founding returns the first group of the log of a replica in a new cluster. It is the only way
// for a disk to be trusted without a Join. An empty log is untrusted, since it may be that of a
// wiped disk.
func Founding() []byte {
	var w wire.Writer
	appendMessage(&w, &restatement{})
	appendMessage(&w, &acceptorState{Record: rejoin.Record{Trusted: true}})
	return w
}

// Allow tells the Node its Capacity, which holds until the next call. It starts with none.
func (r *recorder) Allow(c Capacity) { r.capacity = c }

// Fits reports whether a Capacity has room for another batch.
func (r *recorder) Fits(c Capacity) bool {
	unsealed := r.UnsealedBytes()
	return unsealed <= c.GroupBytes && unsealed+r.RestatementBytes() <= c.LogBytes
}

func (r *recorder) room() bool { return r.Fits(r.capacity) }

// HistoryStart returns a log position from which the log holds every batch and
// extension that comes after the present base.
func (r *recorder) HistoryStart() uint64 {
	at := r.log.at
	for _, l := range r.lanes.all {
		if len(l.slots) > 0 {
			at = min(at, l.slots[0].loggedAt)
		}
	}
	return at
}

// LoggedBase returns the base that a restart would find.
func (r *recorder) LoggedBase() uint64 { return r.log.durable.base }

// LastVoted returns the last incarnation that has voted, in the log as far as it is sealed or replayed.
func (r *recorder) LastVoted() rejoin.Incarnation { return r.log.lastVoted }
