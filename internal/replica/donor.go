package replica

import (
	"errors"
	"sort"

	"github.com/tallyhouse/tallyhouse/internal/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/paxos"
	"github.com/tallyhouse/tallyhouse/internal/wal"
)

// donate reads for a peer in the background. A read that fails means that the
// disk has rotted since it was written. Memory is still right, so the repair
// is a fresh checkpoint.
func (n *Node) donate(read func() error) {
	const maxServing = 2 * maxAskedChunks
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

func (n *Node) serveHistory(to int, m *historyRequest) {
	from, ok := m.from, true
	if from == (cursor{}) {
		from.group, ok = n.index.find(m.base)
		// The index is sparse, and may point before the oldest file. What
		// follows the newest snapshot must always be on offer.
		if m.base >= n.newest.id {
			from.group, ok = max(from.group, n.logStart), true
		}
	} else if later, _ := n.index.find(m.base); later > from.group {
		from = cursor{group: later} // live traffic has taken the reader past its place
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

func (n *Node) serveChunk(to int, m *chunkRequest) {
	snapshot, cluster := n.store.Find(m.id), n.cluster
	n.donate(func() (err error) {
		var data []byte
		switch {
		case snapshot == nil || m.index >= len(snapshot.Digests):
		case m.index == manifestIndex:
			data = snapshot.Manifest.Append(nil)
		default:
			data, err = snapshot.Packed(m.index)
		}
		w := appendHeader(make([]byte, 0, len(data)+64), kindChunkReply, cluster)
		m.write(&w)
		w.Bytes(data)
		n.env.Send(to, w, true)
		if errors.Is(err, checkpoint.ErrGone) {
			return nil
		}
		return err
	})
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
