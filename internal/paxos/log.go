package paxos

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/wire"
)

// logBuffer gathers the next group of records. A group reaches the disk whole
// or not at all, and groups do so in order.
type logBuffer struct {
	records wire.Writer
	// at is the log position that the group will have.
	at uint64
	// acted means that it holds a vote, a promise or an acceptance.
	acted bool
	// The small state is recorded when the group is sealed: at once if it
	// binds this replica, and now and then if only seen has changed.
	stateChanged, seenChanged bool
	stateAt                   time.Duration
	progress                  progress

	// syncing means that the group before is sealed and not yet durable.
	syncing   bool
	replaying bool
	// restated means that the log holds a restatement.
	restated bool
}

// durability is what a prefix of the log lets this replica announce.
type durability struct {
	streamEnd uint64
	promised  ballot
	accepted  acceptance
	reserved  incarnations
	progress  progress
	trusted   bool
}

func (n *Node) written() durability {
	return durability{n.stream.end(), n.promised, n.acceptedThrough, n.reserved, n.log.progress, n.trusted}
}

func (n *Node) record(m message) {
	if !n.log.replaying {
		appendMessage(&n.log.records, m)
	}
}

// recordAct records something that others are waiting to see durable.
func (n *Node) recordAct(m message) {
	n.record(m)
	n.log.acted = true
}

func (n *Node) recordState() {
	n.record(&acceptorState{n.trusted, n.promised, n.reserved, n.seen})
	n.log.stateChanged, n.log.seenChanged, n.log.stateAt = false, false, n.now
}

// Urgent reports whether anybody is waiting for the records gathered so far.
func (n *Node) Urgent() bool { return n.log.acted || n.log.stateChanged }

// UnsealedBytes returns the size of the records gathered so far.
func (n *Node) UnsealedBytes() int { return len(n.log.records) }

// Seal ends the group and returns it, or nil if there is nothing to write. The
// next is gathered in spare, and will be written where after says. The caller
// calls Synced before it seals again.
func (n *Node) Seal(spare []byte, after func(at uint64, groupBytes int) uint64) []byte {
	log := &n.log
	if log.stateChanged || log.seenChanged && n.now-log.stateAt >= 10*n.cfg.Heartbeat && n.host.Room() {
		n.recordState()
	}
	if log.acted && n.voting {
		log.progress = progress{n.incarnation, log.progress.syncs + 1}
		n.record(&log.progress)
	}
	log.acted = false
	group := log.records
	if len(group) == 0 {
		return nil
	}
	n.sealed, log.syncing = n.written(), true
	log.records, log.at = spare[:0], after(log.at, len(group))
	return group
}

// Synced says that the last group sealed is durable.
func (n *Node) Synced() { n.durable, n.log.syncing = n.sealed, false }

// Restate records again everything beyond the base that this replica must not
// forget, and returns the log position of that. With a snapshot of this base or
// a later one, the log before that position is no longer needed.
func (n *Node) Restate() (at uint64) {
	n.log.restated = true
	n.record(&restatement{n.base})
	n.recordState()
	n.record(&n.log.progress)
	for _, l := range n.lanes {
		for _, s := range l.slots {
			s.loggedAt = n.log.at
			n.record(s.batch)
		}
	}
	for i := range n.stream.votes {
		if v := &n.stream.votes[i]; !v.slot.gone {
			n.record(&v.vote)
		}
	}
	n.record(&extend{ballot: n.accepted, extensions: n.tail})
	return n.log.at
}

// RestatementBytes estimates what Restate would write.
func (n *Node) RestatementBytes() (size int) {
	for _, l := range n.lanes {
		size += l.slotBytes
	}
	return size + 256 + 32*len(n.tail)
}

// Founding returns the first group of a founder's log. It is the only way for
// a disk to be trusted without a Join: an empty log counts as marked.
func Founding() []byte {
	var w wire.Writer
	appendMessage(&w, &restatement{})
	appendMessage(&w, &acceptorState{trusted: true})
	return w
}
