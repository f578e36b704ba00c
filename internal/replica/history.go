package replica

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/paxos"
	"github.com/tallyhouse/tallyhouse/internal/wal"
	"github.com/tallyhouse/tallyhouse/internal/wire"
)

// historyRequest asks for what follows base. from is where the last piece
// ended in the donor's log, or zero to start.
type historyRequest struct {
	ticket, base uint64
	from         cursor
}

// cursor is a place in a log: a group, and an offset into its records, because
// one group can be larger than a piece.
type cursor struct {
	group  wal.Position
	offset uint64
}

func (c cursor) write(w *wire.Writer) {
	w.Uint(c.group)
	w.Uint(c.offset)
}

func readCursor(r *wire.Reader) cursor { return cursor{r.Uint(), r.Uint()} }

// historyPiece is a stretch of the donor's log. last means that the log ends
// there, and gone that the donor no longer has it.
type historyPiece struct {
	ticket     uint64
	history    paxos.History
	next       cursor
	last, gone bool
}

// catchUp is how a replica gets what it missed. It reads a peer's log if that
// reaches back far enough, and otherwise first transfers a snapshot.
type catchUp struct {
	index    historyIndex
	transfer *transfer
	// failed is the checkpoint of the last transfer that was given up.
	failed checkpointName
	// serving counts the requests of others that wait for the DonorWorker.
	serving int

	// The base stopped at stalledBase, behind a peer's, at stalledAt.
	stalledBase uint64
	stalledAt   time.Duration
	// ticket names the request to donor that is unanswered, or is zero.
	ticket  uint64
	donor   int
	askedAt time.Duration
	// pieceTime is how long the last piece took, or was waited for in vain.
	pieceTime time.Duration
	// lacking has a bit for each donor that has said gone.
	lacking uint
	meter   meter
}

// fetchHistory starts to read a peer's log when the base has stopped short of
// the peer's. Pieces then follow one another until that log ends.
func (n *Node) fetchHistory() {
	base := n.paxos.Base()
	if base != n.stalledBase || base >= n.paxos.FurthestBase() {
		n.stalledBase, n.stalledAt, n.lacking = base, n.now, 0
	}
	if n.ticket != 0 && !n.paxos.Peer(n.donor).Connected {
		n.ticket = 0
	}
	if patience := n.piecePatience(); n.ticket != 0 && n.now-n.askedAt > patience {
		n.ticket, n.pieceTime = 0, patience
	}
	if n.ticket != 0 || n.transfer != nil || n.now-n.stalledAt < n.Protocol.Heartbeat/2 {
		return
	}
	if !n.room() {
		if n.capture == nil && n.durableEnd == n.logEnd {
			n.beginTransfer() // only a snapshot can free this log
		}
		return
	}
	for range n.peers {
		n.donor = (n.donor + 1) % len(n.peers)
		if p := n.paxos.Peer(n.donor); p.Connected && p.Base > base && n.lacking&(1<<n.donor) == 0 {
			n.askForHistory(cursor{})
			return
		}
	}
	n.lacking, n.stalledAt = 0, n.now
	n.beginTransfer()
}

// piecePatience follows the donors' pace. A piece that we have given up on is
// thrown away, so with a fixed patience a thin link or a busy machine could
// keep every one from counting.
func (n *Node) piecePatience() time.Duration {
	return 2 * min(max(n.pieceTime, n.Protocol.ElectionTimeout), 16*n.Protocol.ElectionTimeout)
}

func (n *Node) askForHistory(from cursor) {
	n.ticket, n.askedAt = n.rand().Uint64()|1, n.now
	w := appendHeader(n.frame[:0], kindHistoryRequest, n.cluster)
	w.Uint(n.ticket)
	w.Uint(n.paxos.Base())
	from.write(&w)
	n.env.Send(n.donor, w, false)
}

func (n *Node) hearHistory(from int, m *historyPiece) {
	if m.ticket != n.ticket || from != n.donor {
		return
	}
	n.ticket, n.stalledAt, n.pieceTime = 0, n.now, n.now-n.askedAt
	if m.gone {
		n.lacking |= 1 << from
		return
	}
	if !m.last {
		n.askForHistory(m.next) // the donor reads while this replica applies
	}
	n.reached("read a peer's log")
	if !n.paxos.StepHistory(from, m.history) {
		n.ticket = 0
	}
}
