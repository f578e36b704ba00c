package catchup

import (
	"errors"
	"sort"

	"github.com/tallyhouse/tallyhouse/internal/paxos"
	"github.com/tallyhouse/tallyhouse/internal/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/storage/wal"
)

// parcelPieces is the size of a parcel. The receiver syncs its disk a few times
// for each, and loses those that are under way if it restarts.
const parcelPieces = 8

// Donor reads the disk for peers. It is for one goroutine, which should not be the loop's.
type Donor struct {
	log        *wal.Log
	reader     *checkpoint.Reader
	pieceBytes int
	// parcels holds the one that each peer is fetching.
	parcels []madeParcel
}

type madeParcel struct {
	ticket uint64
	data   []byte
}

// NewDonor returns a Donor that serves from a log and a store.
func NewDonor(config Config, log *wal.Log, store *checkpoint.Store) *Donor {
	return &Donor{log: log, reader: store.NewReader(), pieceBytes: config.PieceBytes, parcels: make([]madeParcel, config.Replicas)}
}

// Parcel always returns an answer. An error besides means that the disk has rotted.
func (d *Donor) Parcel(peer int, m *ParcelRequest) (piece *ParcelPiece, err error) {
	p := &d.parcels[peer]
	if p.ticket != m.Ticket && m.Offset == 0 {
		p.ticket = m.Ticket
		if p.data, err = d.reader.Parcel(m.Want, parcelPieces*d.pieceBytes); errors.Is(err, checkpoint.ErrGone) {
			err = nil
		}
	}
	piece = &ParcelPiece{Ticket: m.Ticket, Offset: m.Offset}
	if p.ticket == m.Ticket && m.Offset < len(p.data) {
		piece.TotalBytes, piece.Data = len(p.data), p.data[m.Offset:min(m.Offset+d.pieceBytes, len(p.data))]
	}
	return piece, err
}

// History reads the log from one place, but no further than another. It always
// returns an answer. An error besides means that the disk has rotted.
func (d *Donor) History(m *HistoryRequest, from Cursor, until wal.Position) (piece *HistoryPiece, err error) {
	piece = &HistoryPiece{Ticket: m.Ticket, Next: from}
	if from.Group >= until {
		return piece, nil
	}
	next, full := &piece.Next, false
	_, err = d.log.Read(from.Group, until, d.pieceBytes, func(group []byte) {
		if full || next.Offset > uint64(len(group)) {
			return
		}
		var left []byte
		piece.Records, left = paxos.AppendHistory(piece.Records, group[next.Offset:], m.Base, 2*d.pieceBytes)
		if full = len(left) > 0; full {
			next.Offset = uint64(len(group) - len(left))
		} else {
			*next = Cursor{Group: wal.After(next.Group, len(group))}
		}
	})
	if piece.LeftBytes, piece.Gone = until-min(next.Group, until), err != nil; errors.Is(err, wal.ErrGone) {
		err = nil
	}
	return piece, err
}

// Index maps bases to log positions from which all later history follows. It is sparse.
type Index []indexEntry

type indexEntry struct {
	base uint64
	from wal.Position
}

// Note adds an entry, unless the last is closer than the given gap.
func (x *Index) Note(base uint64, from wal.Position, gapBytes int) {
	if last := len(*x) - 1; last < 0 || from >= (*x)[last].from+uint64(gapBytes) {
		*x = append(*x, indexEntry{base, from})
	}
}

// Trim forgets the entries before a position, but for the last.
func (x *Index) Trim(before wal.Position) {
	for len(*x) > 1 && (*x)[0].from < before {
		*x = (*x)[1:]
	}
}

// BaseAt returns the least base whose history is known to lie at or after a position.
func (x Index) BaseAt(position wal.Position) (base uint64, ok bool) {
	i := sort.Search(len(x), func(i int) bool { return x[i].from >= position })
	if i == len(x) {
		return 0, false
	}
	return x[i].base, true
}

// Start says where to read for a request. head is the donor's newest cut, and
// logStart where the history after that begins.
func (x Index) Start(m *HistoryRequest, head uint64, logStart wal.Position) (from Cursor, ok bool) {
	i := sort.Search(len(x), func(i int) bool { return x[i].base > m.Base })
	if ok = i > 0; ok {
		from.Group = x[i-1].from
	}
	switch {
	case m.From != (Cursor{}) && m.From.Group >= from.Group:
		return m.From, true
	case m.From != (Cursor{}): // live traffic has taken the reader past its place
	case m.Base >= head:
		// The nearest entry may be in a file that is gone, and this must always be on offer.
		return Cursor{Group: max(from.Group, logStart)}, true
	}
	return from, ok
}
