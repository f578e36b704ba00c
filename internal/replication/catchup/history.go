package catchup

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
)

// Send sends a request to a donor.
type Send func(donor int, request *Request)

// HistoryReader reads a peer's log. It starts when the replica's base has stopped short
// of a peer's, follows that log as it grows, and ends when live traffic has taken over.
//
// It outlives an install, so what follows a fetched state can come while that is
// still being fetched and loaded.
type HistoryReader struct {
	Config
	// The base stopped at stalledBase, behind a peer's, at stalledAt.
	stalledBase uint64
	stalledAt   time.Duration
	// lacking has a bit for each donor that cannot give the history.
	lacking uint
	donor   int
	timeout adaptiveTimeout
	// overdue is the first stream that timed out since a piece last came. It had been silent since
	// overdueAt. If one of its pieces comes after all, that shows how long the timeout should have
	// been.
	overdue   uint64
	overdueAt time.Duration

	reading
}

// reading is what a HistoryReader knows of one stretch of one donor's log.
type reading struct {
	inflow
	// The stretch begins after base, and has been received up to the extension through.
	base, through uint64
	// orNewest lets the donor begin later than was asked. answered is set once it has said where it does.
	orNewest, answered bool
	roundTrip          time.Duration // how long that took
	// queue holds what has been received and not yet used. It begins at the position used.
	queue []*Piece
	used  uint64
	// unused is what is left of the first piece, once that is in use.
	unused paxos.Excerpt
	// The queue takes queuedBytes of the read-ahead. The stream has been given room for
	// grantedBytes, and has brought receivedBytes.
	queuedBytes, grantedBytes, receivedBytes uint64
	// logEnd is where the donor's log is known to end.
	logEnd  uint64
	movedAt time.Duration
	// At lookedAt so much of that log was left to read.
	lookedAt   time.Duration
	lookedLeft uint64
	// alone means that peers have been asked to send no live traffic. Once they are asked to
	// resume, all of it arrives from liveAt on. until is the peers' base at that time, and the
	// stream is needed only up to there.
	alone  bool
	liveAt time.Duration
	until  uint64
}

// NewHistoryReader returns a HistoryReader that is reading nothing.
func NewHistoryReader(config Config) *HistoryReader {
	return &HistoryReader{Config: config, timeout: newAdaptiveTimeout(config.Timeout)}
}

// Reading reports whether a stream is open, or its last pieces are still to be used.
func (h *HistoryReader) Reading() bool { return h.streamID != 0 || len(h.queue) > 0 }

// Donor is the peer whose log is being read.
func (h *HistoryReader) Donor() int { return h.donor }

// Alone reports that the stream should have the link to itself. Live traffic
// would only be dropped, and come again as history.
func (h *HistoryReader) Alone() bool { return h.Reading() && h.alone }

// Situation is where a replica is among its peers.
type Situation struct {
	// Base is its own, Furthest the highest among its peers', and DonorBase its donor's.
	Base, Furthest, DonorBase uint64
	// DonorLogEnd is where the donor last said that its log ends, ahead of any queue of pieces.
	DonorLogEnd uint64
	// Dropping means that it has lately had no room for some live traffic.
	CaughtUp, Dropping bool
	// Busy means that the replica cannot use history just now, and soon will.
	Busy bool
	// Endless is for a follower, to which no live traffic comes. DonorUnfit means that it had better read another's log.
	Endless, DonorUnfit bool
}

// Watch keeps the stream going, and decides when live traffic stops, resumes and takes over.
func (h *HistoryReader) Watch(now time.Duration, s Situation, send Send) {
	if s.Base != h.stalledBase || s.Base >= s.Furthest {
		h.stalledBase, h.stalledAt, h.lacking = s.Base, now, 0
	}
	if !h.Reading() {
		return
	}
	if s.Busy && len(h.queue) > 0 || s.Endless && h.answered && s.Base >= s.Furthest {
		h.movedAt = now
	}
	h.logEnd = max(h.logEnd, s.DonorLogEnd)
	left := h.logEnd - min(h.used, h.logEnd)
	if h.used != 0 && !s.Endless {
		h.steerLiveTraffic(now, s, left)
	}
	losesGround := h.lookAtGap(now, s, left)
	switch {
	case (s.DonorUnfit || losesGround) && len(h.queue) == 0:
		h.Stop(send)
	case h.until != 0 && (s.Base >= h.until || s.Base >= s.DonorBase && left <= uint64(h.PieceBytes)):
		h.Stop(send) // live traffic goes on from here, or else some other donor must
	case now-h.movedAt > max(h.timeout.limit(), 2*h.roundTrip):
		if h.overdue == 0 {
			h.overdue, h.overdueAt = h.streamID, h.movedAt
		}
		// A donor whose disk has hung never answers. If others have said that they lack the history,
		// assume that this one does too, or it would keep the replica from fetching a state instead.
		if !h.answered && h.lacking != 0 {
			h.lacking |= 1 << h.donor
		}
		h.timeout.ranOut()
		h.Stop(send)
	case h.streamID == 0:
	case h.lostPiece(now, h.Stall):
		h.open(now, send)
	case h.grantable() >= h.grantedBytes+uint64(h.PieceBytes):
		h.grant(send)
	}
}

// gainsWithin is how many timeouts for a piece a stream gets to shorten the gap. That is two seconds or more.
const gainsWithin = 10

// lookAtGap reports that the stream has had the link to itself, that its pieces were used as they came, and that
// the donor's log has still grown faster than it was read. The donor may then be slow, and another is worth a try.
func (h *HistoryReader) lookAtGap(now time.Duration, s Situation, leftBytes uint64) (losesGround bool) {
	waitsForDonor := h.alone && h.used != 0 && !s.Endless && !s.Busy && h.queuedBytes < uint64(h.ReadAheadBytes/2)
	if h.lookedAt == 0 || !waitsForDonor || leftBytes < h.lookedLeft {
		h.lookedAt, h.lookedLeft = now, leftBytes
	}
	return now-h.lookedAt > gainsWithin*h.timeout.limit()
}

// steerLiveTraffic stops live traffic while there would be no room to keep it, and resumes it
// when at most one piece of the log is left to read. From then on the stream and live traffic
// share the link, and on a thin link the stream might never reach the end of the growing log.
// So it ends at a fixed point.
func (h *HistoryReader) steerLiveTraffic(now time.Duration, s Situation, leftBytes uint64) {
	// If the link is half as fast again as the traffic, then twice the gap arrives as live traffic
	// before the gap is closed. There is room for half a read-ahead of that, so the gap may be a
	// quarter of one.
	tooFar := !s.CaughtUp && leftBytes > uint64(h.ReadAheadBytes/4)
	switch near := leftBytes <= uint64(h.PieceBytes); {
	case h.alone && near && !s.Busy:
		h.alone, h.liveAt = false, now+h.roundTrip+2*h.Stall
	case h.alone || s.Dropping || tooFar:
		h.alone, h.until = h.alone || !near, 0
	case h.until == 0 && now >= h.liveAt:
		h.until = s.Furthest
	}
}

// Stalled reports that the base has stopped short of a peer's.
// If live traffic may only be late it waits longer, since a stream would make that later still.
func (h *HistoryReader) Stalled(now time.Duration, onItsWay bool) bool {
	if onItsWay {
		return now-h.stalledAt >= h.Timeout
	}
	return now-h.stalledAt >= h.Stall
}

// Start reads from the next donor among the peers that are ahead. It reports
// false if none has the history, so that only a Transfer will help.
func (h *HistoryReader) Start(now time.Duration, base uint64, ahead func(peer int) bool, send Send) bool {
	for range h.Replicas {
		if h.donor = (h.donor + 1) % h.Replicas; ahead(h.donor) && h.lacking&(1<<h.donor) == 0 {
			h.reading = reading{base: base, through: base}
			h.open(now, send)
			return true
		}
	}
	h.lacking, h.stalledAt = 0, now
	return false
}

// follow reads what comes after a cut that is being fetched. If that is gone already,
// it reads what comes after the donor's newest cut, which is then the least worth fetching.
func (h *HistoryReader) follow(now time.Duration, cut uint64, serves func(peer int) bool, send Send) {
	h.Stop(send)
	for range h.Replicas {
		if h.donor = (h.donor + 1) % h.Replicas; serves(h.donor) {
			h.reading = reading{base: cut, through: cut, orNewest: true, alone: true}
			h.open(now, send)
			return
		}
	}
}

// follows reports whether the history after a cut has begun to come, and the rest can still be
// had once the cut is loaded. That is so while the stream flows. If its read-ahead is full, the
// stream stops until then, so what it has yet to bring must be in the part of the log that
// donors will keep for a while. That begins at keptFrom.
func (h *HistoryReader) follows(cut, keptFrom uint64) bool {
	return h.streamID != 0 && h.answered && h.base <= cut && (h.flowing() || max(cut, h.through) >= keptFrom)
}

func (h *HistoryReader) beginsAfter(cut uint64) bool { return h.streamID != 0 && h.base > cut }

func (h *HistoryReader) awaitsAnswer() bool { return h.streamID != 0 && !h.answered }

// flowing reports a stream that the read-ahead is not holding up.
func (h *HistoryReader) flowing() bool {
	return h.streamID != 0 && h.queuedBytes < uint64(h.ReadAheadBytes)
}

// open asks for all that has not come in order.
func (h *HistoryReader) open(now time.Duration, send Send) {
	h.inflow, h.movedAt, h.receivedBytes = inflow{streamID: h.NewStreamID(), at: h.at}, now, 0
	h.timeout.took = max(h.timeout.took, newAdaptiveTimeout(h.Timeout).took)
	h.grant(send)
}

// grantable is how many bytes the stream may bring, counted from its start. It is at least one,
// since a request for none ends a stream.
func (h *HistoryReader) grantable() uint64 {
	return h.receivedBytes + uint64(h.ReadAheadBytes) - min(h.queuedBytes, uint64(h.ReadAheadBytes)-1)
}

func (h *HistoryReader) grant(send Send) {
	h.grantedBytes = h.grantable()
	send(h.donor, &Request{Slot: historySlot, StreamID: h.streamID, From: h.at, Bytes: h.grantedBytes, Base: h.base, OrNewest: h.orNewest})
}

// Hear takes in a piece, and reports whether it belongs to the stream.
func (h *HistoryReader) Hear(now time.Duration, from int, piece *Piece) (wanted bool) {
	if piece.StreamID == h.overdue {
		h.timeout.sawLate(now - h.overdueAt)
		h.overdue = 0
	}
	if h.streamID == 0 || piece.StreamID != h.streamID || from != h.donor {
		return false
	}
	for _, p := range h.hear(now, piece) {
		if !h.answered {
			h.answered, h.base, h.roundTrip = true, max(h.base, p.Base), h.timeout.awake(now-h.movedAt)
			h.timeout.took = h.roundTrip
		}
		if p.Last || h.queuedBytes > 2*uint64(h.ReadAheadBytes) { // a donor runs over by a piece at most
			h.streamID, h.lacking = 0, h.lacking|1<<from
			break
		}
		if p.Next != p.From {
			h.enqueue(now, p)
		}
	}
	return true
}

func (h *HistoryReader) enqueue(now time.Duration, p *Piece) {
	if h.used == 0 { // only now is it known where in the log the stream began
		h.used = p.Next.position()
	}
	h.timeout.saw(now - h.movedAt)
	h.queue, h.movedAt, h.overdue = append(h.queue, p), now, 0
	h.queuedBytes, h.receivedBytes = h.queuedBytes+p.room(), h.receivedBytes+p.room()
	h.through, h.logEnd = max(h.through, p.Through), max(h.logEnd, p.LogEnd)
}

// Learner applies the history that is read.
type Learner interface {
	Base() uint64
	ParseExcerpt(records []byte) (paxos.Excerpt, error)
	// StepExcerpt applies as much as there is room for, and returns the rest. It reports
	// false if the history is of no use, for want of what went before.
	StepExcerpt(from int, h paxos.Excerpt) (rest paxos.Excerpt, useful bool)
}

// Waiting reports whether some piece is still to be used.
func (h *HistoryReader) Waiting() bool { return len(h.queue) > 0 }

// Use gives the learner the next piece that is Waiting, and reports whether another could follow at
// once. What it cannot take yet waits, and holds up the stream behind it.
func (h *HistoryReader) Use(now time.Duration, l Learner, send Send) (more bool) {
	piece, useful := h.queue[0], true
	if h.unused == nil {
		useful = h.base <= l.Base() && h.parse(piece, l) == nil
	}
	if useful {
		h.unused, useful = l.StepExcerpt(h.donor, h.unused)
	}
	if !useful {
		h.Stop(send)
	} else if h.unused == nil {
		h.used, h.movedAt = piece.Next.position(), now
		h.queue, h.queuedBytes = slices.Delete(h.queue, 0, 1), h.queuedBytes-piece.room()
	}
	return h.unused == nil && len(h.queue) > 0
}

// parse waits until a piece is needed, since parsed commands take more memory.
func (h *HistoryReader) parse(piece *Piece, l Learner) error {
	records, err := checkpoint.Decompress(new([]byte), piece.Data)
	if err == nil {
		h.unused, err = l.ParseExcerpt(records)
	}
	return err
}

// Stop ends the reading, and drops what has not been used.
func (h *HistoryReader) Stop(send Send) {
	if h.streamID != 0 {
		send(h.donor, &Request{Slot: historySlot, StreamID: h.streamID})
	}
	h.reading = reading{}
}

// Lost says that a peer's connections have closed. What it has sent is still used.
func (h *HistoryReader) Lost(peer int) {
	if peer == h.donor {
		h.streamID = 0
	}
}
