package replica

import (
	"errors"
	"sort"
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
	// lacking has a bit for each donor that has said gone.
	lacking uint
	meter   meter
}

// historyIndex maps bases to log positions from which all later history follows.
type historyIndex []indexEntry

type indexEntry struct {
	base uint64
	from wal.Position
}

func (x *historyIndex) note(base uint64, from wal.Position) { *x = append(*x, indexEntry{base, from}) }

func (x historyIndex) find(base uint64) (from wal.Position, ok bool) {
	i := sort.Search(len(x), func(i int) bool { return x[i].base > base })
	if i == 0 {
		return 0, false
	}
	return x[i-1].from, true
}

func (n *Node) indexHistory() {
	from := n.paxos.HistoryStart()
	if from >= n.index[len(n.index)-1].from+uint64(n.Bounds.PieceBytes/16) {
		n.index.note(n.paxos.Base(), from)
	}
	for len(n.index) > 1 && n.index[0].from+uint64(n.Bounds.LogBytes) < n.logEnd {
		n.index = n.index[1:]
	}
}

// fetchHistory starts to read a peer's log when the base has stopped short of
// the peer's. Pieces then follow one another until that log ends.
func (n *Node) fetchHistory() {
	base := n.paxos.Base()
	if base != n.stalledBase || base >= n.paxos.FurthestBase() {
		n.stalledBase, n.stalledAt, n.lacking = base, n.now, 0
	}
	if n.ticket != 0 && (n.now-n.askedAt > 2*n.Protocol.ElectionTimeout || !n.paxos.Peer(n.donor).Connected) {
		n.ticket = 0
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
	n.ticket, n.stalledAt = 0, n.now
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

func (n *Node) serveHistory(to int, m *historyRequest) {
	from, ok := m.from, true
	if from == (cursor{}) {
		from.group, ok = n.index.find(m.base)
		// The index is sparse, and may point before the oldest file. What
		// follows the newest snapshot must always be on offer.
		if m.base >= n.newest.id {
			from.group, ok = max(from.group, n.logStart), true
		}
	}
	until, cluster := n.durableEnd, n.cluster
	n.donate(func() (err error) {
		var body []byte
		next := from
		if ok && from.group < until {
			body, next, err = n.readHistory(from, until, m.base)
		}
		w := appendHeader(make([]byte, 0, len(body)+64), kindHistoryPiece, cluster)
		w.Uint(m.ticket)
		w.Bytes(body)
		next.write(&w)
		w.Bool(next.group >= until)
		w.Bool(!ok || err != nil)
		n.env.Send(to, w, true)
		if errors.Is(err, wal.ErrGone) {
			return nil
		}
		return err
	})
}

// readHistory runs on the DonorWorker.
func (n *Node) readHistory(from cursor, until wal.Position, base uint64) (body []byte, next cursor, err error) {
	next, full := from, false
	_, err = n.log.Read(from.group, until, n.Bounds.PieceBytes, func(group []byte) {
		if full || next.offset > uint64(len(group)) {
			return
		}
		var left []byte
		body, left = paxos.AppendHistory(body, group[next.offset:], base, 2*n.Bounds.PieceBytes)
		if full = len(left) > 0; full {
			next.offset = uint64(len(group) - len(left))
		} else {
			next = cursor{group: wal.After(next.group, len(group))}
		}
	})
	return body, next, err
}

// donate reads for a peer in the background. A read that fails means that the
// disk has rotted since it was written. Memory is still right, so the repair
// is a fresh checkpoint.
func (n *Node) donate(read func() error) {
	const maxServing = 256
	if n.serving >= maxServing {
		return
	}
	n.serving++
	var err error
	n.background(DonorWorker, func() error { err = read(); return nil }, func() {
		n.serving--
		if err != nil && !n.wanted {
			n.Log.Error("could not read for a peer; a new checkpoint will replace what is damaged", "cause", err)
			n.wanted = true
		}
	})
}
