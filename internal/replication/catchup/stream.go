package catchup

import (
	"maps"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
)

// Config is what catching up works with.
type Config struct {
	// A Donor also serves so many Followers, which are numbered after the Replicas.
	Replicas, Followers int
	// PieceBytes is the unit in which history and bundles move.
	PieceBytes int
	// ReadAheadBytes is the most history that may be on its way to a replica, or
	// waiting in its memory. As much again is allowed in bundles.
	ReadAheadBytes int
	// Stall is how long something may be missing before it is asked for. A piece is waited for at
	// least twice the Timeout, and longer from a slow donor (timeout.go).
	Stall, Timeout time.Duration
	// NewStreamID draws a number that no earlier stream had.
	NewStreamID func() uint64
}

// LongestSilence is the most that a replica which is still fetching usually leaves between two requests.
func (c Config) LongestSilence() time.Duration { return 2 * longestWait * c.Timeout }

// A replica can have one stream from each donor in each slot. The first slot is for history,
// and the others for bundles.
const (
	historySlot = 0
	bundleSlots = 8
	slots       = 1 + bundleSlots
)

// Cursor is a place in a stream. In history it is the position of a group of the
// log, and an offset into its records, because one group can be larger than a piece.
// Among bundles it is a bundle's first chunk, and an offset into that bundle.
type Cursor struct{ Unit, Offset uint64 }

func (c Cursor) before(o Cursor) bool {
	return c.Unit < o.Unit || c.Unit == o.Unit && c.Offset < o.Offset
}

// position is a cursor in history as a position in the log, to within a group's header.
func (c Cursor) position() uint64 { return c.Unit + c.Offset }

// Request opens a stream in a slot, in place of any other. With the id of an
// open stream it gives that more room, or else asks how far it has got.
type Request struct {
	Slot     int
	StreamID uint64
	// From is where the stream begins, and Bytes the room that the replica has for
	// all of its pieces. With no room, the stream ends.
	From  Cursor
	Bytes uint64
	// Base is where history begins, if From is zero. If that part of the log is
	// gone, OrNewest has it begin at the donor's newest cut instead.
	Base     uint64
	OrNewest bool
	// Want says which bundles are meant.
	Want checkpoint.Want
}

// Piece is the part of a stream from one cursor up to the next.
type Piece struct {
	Slot       int
	StreamID   uint64
	From, Next Cursor
	// Data is part of a bundle, or compressed records of history.
	Data []byte
	// Last ends the stream: all bundles are sent, or the rest of it is gone.
	Last bool
	// A stream of history has what follows Base. Through is the newest extension
	// in this piece, or zero, and LogEnd is where the donor's log ended.
	Base, Through, LogEnd uint64
}

// pieceOverheadBytes is about what a piece takes in memory besides its data.
const pieceOverheadBytes = 128

// room is what a piece takes of the read-ahead.
func (p *Piece) room() uint64 { return uint64(len(p.Data)) + pieceOverheadBytes }

// Stop returns the request that ends the piece's stream.
func (p *Piece) Stop() *Request { return &Request{Slot: p.Slot, StreamID: p.StreamID} }

// IsHistory tells the two kinds of stream apart.
func (p *Piece) IsHistory() bool { return p.Slot == historySlot }

// IsHistory tells the two kinds of stream apart.
func (m *Request) IsHistory() bool { return m.Slot == historySlot }

// These are far beyond any real value, and keep a peer's numbers from overflowing.
const (
	maxChunks      = 1 << 16
	maxBundleBytes = 1 << 30
)

func (c Cursor) write(w *wire.Writer) {
	w.Uint(c.Unit)
	w.Uint(c.Offset)
}

func readCursor(r *wire.Reader) Cursor { return Cursor{r.Uint(), uint64(r.Below(maxBundleBytes))} }

// Write encodes the request.
func (m *Request) Write(w *wire.Writer) {
	w.Int(m.Slot)
	w.Uint(m.StreamID)
	m.From.write(w)
	w.Uint(m.Bytes)
	w.Uint(m.Base)
	w.Bool(m.OrNewest)
	w.Int(m.Want.First)
	w.Int(m.Want.End)
	w.Uint(m.Want.Since)
	w.Uint(m.Want.Until)
}

// ReadRequest reads what Write wrote.
func ReadRequest(r *wire.Reader) *Request {
	return &Request{
		Slot: r.Below(slots), StreamID: r.Uint(), From: readCursor(r), Bytes: r.Uint(), Base: r.Uint(), OrNewest: r.Bool(),
		Want: checkpoint.Want{First: r.Below(maxChunks), End: r.Below(maxChunks + 1), Since: r.Uint(), Until: r.Uint()},
	}
}

// Write encodes the piece.
func (p *Piece) Write(w *wire.Writer) {
	w.Int(p.Slot)
	w.Uint(p.StreamID)
	p.From.write(w)
	p.Next.write(w)
	w.Bytes(p.Data)
	w.Bool(p.Last)
	w.Uint(p.Base)
	w.Uint(p.Through)
	w.Uint(p.LogEnd)
}

// ReadPiece reads what Write wrote.
func ReadPiece(r *wire.Reader) *Piece {
	return &Piece{
		Slot: r.Below(slots), StreamID: r.Uint(), From: readCursor(r), Next: readCursor(r),
		Data: r.Bytes(), Last: r.Bool(), Base: r.Uint(), Through: r.Uint(), LogEnd: r.Uint(),
	}
}

// maxOvertaking limits the pieces that wait for one before them. Links reorder
// only around a reconnection, so more than a few mean that it was lost.
const maxOvertaking = 16

// inflow is the receiving end of a stream. It puts the pieces in order.
type inflow struct {
	// streamID is zero while there is no stream.
	streamID uint64
	at       Cursor
	// overtaking holds the pieces that came too early, by their From. The first did so at gapAt.
	overtaking map[Cursor]*Piece
	gapAt      time.Duration
}

// hear returns the pieces that are next, now that this one has come.
func (in *inflow) hear(now time.Duration, piece *Piece) (next []*Piece) {
	if in.at.before(piece.From) {
		if len(in.overtaking) == 0 {
			in.overtaking, in.gapAt = map[Cursor]*Piece{}, now
		}
		if held := in.overtaking[piece.From]; len(in.overtaking) < maxOvertaking && (held == nil || len(held.Data) == 0) {
			in.overtaking[piece.From] = piece
		}
		return nil
	}
	for piece != nil && piece.From == in.at && !piece.Next.before(in.at) {
		delete(in.overtaking, in.at)
		next, in.at = append(next, piece), piece.Next
		piece = in.overtaking[in.at]
	}
	maps.DeleteFunc(in.overtaking, func(from Cursor, _ *Piece) bool { return from.before(in.at) })
	return next
}

// lostPiece reports a gap that has lasted too long to close by itself.
func (in *inflow) lostPiece(now, stall time.Duration) bool {
	return len(in.overtaking) > 0 && now-in.gapAt >= stall
}
