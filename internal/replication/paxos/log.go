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

	// syncing means that the group before is sealed and not yet durable.
	syncing   bool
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
	unverified bool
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

func (n *Node) written() durability {
	a := &n.acceptor
	return durability{n.base.length, a.votes.end(), a.promised, a.through, n.log.progress, n.self.Record(), n.self.Unverified()}
}

func (n *Node) recordState() {
	n.log.record(&acceptorState{n.self.Record(), n.acceptor.promised})
	n.log.promiseChanged, n.log.stateAt = false, n.now
	n.self.Logged()
}

// stateBinds reports a change to the acceptorState that must be logged at once.
func (n *Node) stateBinds() bool { return n.log.promiseChanged || n.self.Unlogged() == rejoin.AtOnce }

// Urgent reports whether anybody is waiting for the records gathered so far.
func (n *Node) Urgent() bool { return n.log.acted || n.stateBinds() }

// UnsealedBytes returns the size of the records gathered so far.
func (n *Node) UnsealedBytes() int { return len(n.log.records) }

// Seal ends the group and returns it, or nil if there is nothing to write. The
// next is gathered in spare, and will be written where after says. The caller
// calls Synced before it seals again.
func (n *Node) Seal(spare []byte, after func(at uint64, groupBytes int) uint64) []byte {
	log := n.log
	periodic := n.self.Unlogged() == rejoin.Eventually && n.now-log.stateAt >= n.cfg.Timeouts.LogPeerProgress() && n.room()
	if n.stateBinds() || periodic {
		n.recordState()
	}
	if log.acted && n.self.Voting() {
		log.progress = rejoin.Progress{Incarnation: n.self.Incarnation(), Syncs: log.progress.Syncs + 1}
		log.record(&progress{log.progress})
	}
	log.acted = false
	group := log.records
	if len(group) == 0 {
		return nil
	}
	log.sealed, log.syncing = n.written(), true
	log.records, log.at = spare[:0], after(log.at, len(group))
	return group
}

// Synced says that the last group sealed is durable.
func (n *Node) Synced() {
	n.log.durable, n.log.syncing = n.log.sealed, false
	n.self.Synced(n.log.durable.standing)
}

// Restate records again everything beyond the base that this replica must not
// forget, and returns the log position of that. With a snapshot of this base or
// a later one, the log before that position is no longer needed.
func (n *Node) Restate() (at uint64) {
	log, a := n.log, &n.acceptor
	log.restated = true
	log.record(&restatement{n.base.length})
	n.recordState()
	log.record(&progress{log.progress})
	for s := range n.lanes.slots {
		s.loggedAt = log.at
		log.record(s.batch)
	}
	for i := range a.votes.cast {
		if v := &a.votes.cast[i]; !v.slot.gone {
			log.record(&v.vote)
		}
	}
	log.record(&extend{ballot: a.accepted, extensions: a.tail})
	return log.at
}

// RestatementBytes estimates what Restate would write.
func (n *Node) RestatementBytes() (size int) {
	for _, l := range n.lanes.all {
		size += l.slotBytes
	}
	return size + 256 + 32*len(n.acceptor.tail)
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
