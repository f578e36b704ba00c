package catchup

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/wire"
)

// HistoryRequest asks for what follows Base in a donor's log. From is where the
// last piece ended, or zero to start.
type HistoryRequest struct {
	Ticket, Base uint64
	From         Cursor
}

// Cursor is a place in a log: a group, and an offset into its records, because
// one group can be larger than a piece.
type Cursor struct{ Group, Offset uint64 }

// HistoryPiece is a stretch of a donor's log.
type HistoryPiece struct {
	Ticket uint64
	// Records are as paxos.AppendHistory gathered them.
	Records []byte
	Next    Cursor
	// LeftBytes of the log follow. Gone means that the donor no longer has that part.
	LeftBytes uint64
	Gone      bool
}

// Write encodes the request.
func (m *HistoryRequest) Write(w *wire.Writer) {
	w.Uint(m.Ticket)
	w.Uint(m.Base)
	w.Uint(m.From.Group)
	w.Uint(m.From.Offset)
}

// ReadHistoryRequest reads what Write wrote.
func ReadHistoryRequest(r *wire.Reader) *HistoryRequest {
	return &HistoryRequest{r.Uint(), r.Uint(), Cursor{r.Uint(), r.Uint()}}
}

// Write encodes the piece.
func (m *HistoryPiece) Write(w *wire.Writer) {
	w.Uint(m.Ticket)
	w.Bytes(m.Records)
	w.Uint(m.Next.Group)
	w.Uint(m.Next.Offset)
	w.Uint(m.LeftBytes)
	w.Bool(m.Gone)
}

// ReadHistoryPiece reads what Write wrote.
func ReadHistoryPiece(r *wire.Reader) *HistoryPiece {
	return &HistoryPiece{r.Uint(), r.Bytes(), Cursor{r.Uint(), r.Uint()}, r.Uint(), r.Bool()}
}

// Config is what catching up works with.
type Config struct {
	Replicas int
	// PieceBytes is the unit in which history and parcels move.
	PieceBytes int
	// Stall is how long the replica may be stuck behind a peer before it asks
	// for history, and Patience half of the least wait for a piece.
	Stall, Patience time.Duration
	// Ticket draws a number that no earlier request had.
	Ticket func() uint64
}

// LongestSilence is the most that a replica which is still fetching usually leaves between two requests.
func (c Config) LongestSilence() time.Duration { return 2 * longestWait * c.Patience }

// History reads peers' logs. It starts when the replica's base has stopped short
// of a peer's. Pieces then follow one another until that log ends.
type History struct {
	Config
	// The base stopped at stalledBase, behind a peer's, at stalledAt.
	stalledBase uint64
	stalledAt   time.Duration
	// ticket names the request to donor that is unanswered, or is zero. overdue
	// is the first that was given up since a piece last came.
	ticket, overdue    uint64
	askedAt, overdueAt time.Duration
	donor              int
	patience           patience
	leftBytes          uint64
	// lacking has a bit for each donor that has said Gone.
	lacking uint
}

// NewHistory returns a History that is reading nothing.
func NewHistory(config Config) *History {
	return &History{Config: config, patience: patience{least: config.Patience}}
}

// Reading reports whether a piece is on its way.
func (h *History) Reading() bool { return h.ticket != 0 }

// FarBehind reports that so much is left to read that live traffic would be of no use yet.
func (h *History) FarBehind() bool { return h.Reading() && h.leftBytes > 8*uint64(h.PieceBytes) }

// Watch follows the replica's base and the furthest of its peers'.
func (h *History) Watch(now time.Duration, base, furthest uint64) {
	if base != h.stalledBase || base >= furthest {
		h.stalledBase, h.stalledAt, h.lacking = base, now, 0
	}
	if h.Reading() && now-h.askedAt > h.patience.limit() {
		if h.overdue == 0 {
			h.overdue, h.overdueAt = h.ticket, h.askedAt
		}
		h.ticket = 0
		h.patience.ranOut()
	}
}

// Stalled reports whether it is time to Start.
func (h *History) Stalled(now time.Duration) bool { return !h.Reading() && now-h.stalledAt >= h.Stall }

// Start chooses the next donor among the peers that are ahead. The request is
// nil if none has the history, so that only a Transfer will help.
func (h *History) Start(now time.Duration, base uint64, ahead func(peer int) bool) (donor int, request *HistoryRequest) {
	for range h.Replicas {
		if h.donor = (h.donor + 1) % h.Replicas; ahead(h.donor) && h.lacking&(1<<h.donor) == 0 {
			return h.donor, h.ask(now, base, Cursor{})
		}
	}
	h.lacking, h.stalledAt = 0, now
	return 0, nil
}

func (h *History) ask(now time.Duration, base uint64, from Cursor) *HistoryRequest {
	h.ticket, h.askedAt = h.Ticket(), now
	return &HistoryRequest{h.ticket, base, from}
}

// Hear returns the request that follows a piece, if any. Whether or not it was
// still expected, the piece's records are worth taking in.
func (h *History) Hear(now time.Duration, base uint64, from int, piece *HistoryPiece) (next *HistoryRequest) {
	if piece.Ticket == h.overdue {
		h.patience.took, h.overdue = now-h.overdueAt, 0
	}
	if piece.Ticket != h.ticket || from != h.donor {
		return nil
	}
	h.ticket, h.overdue, h.stalledAt, h.leftBytes, h.patience.took = 0, 0, now, piece.LeftBytes, now-h.askedAt
	if piece.Gone {
		h.lacking |= 1 << from
	}
	if piece.Gone || piece.LeftBytes == 0 {
		return nil
	}
	return h.ask(now, base, piece.Next)
}

// Stop ends the reading, because a piece could not be used or its donor is lost.
func (h *History) Stop(donor int) {
	if donor == h.donor {
		h.ticket = 0
	}
}
