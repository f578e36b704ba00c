package catchup

import (
	"errors"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/wal"
)

// bundlePieces is the size of a bundle. The receiver syncs its disk a few times
// for each, and loses those that are under way if it restarts.
const bundlePieces = 8

// A donor reads its log, or makes a bundle, in steps of leastStepBytes. One takes about a
// millisecond, which is how long its own commands wait if it is short of cores. But a step
// always reads at least outrun times as much as the log has grown since the last one, or the
// peer of a busy donor would never catch up.
const (
	leastStepBytes = 128 << 10
	outrun         = 4
)

// Bundles are made at low priority, on idle cores, as long as that gets through leastBytesPerSecond
// and outruns the log besides. Work that is timeouts.DonorStarved behind that pace gets normal priority.
const leastBytesPerSecond = 16 << 20

// Donor is the sending end of peers' streams. It belongs to the replica's loop, and
// does its reading in functions that it hands out for one worker to run.
type Donor struct {
	Config
	log    *wal.Log
	reader *checkpoint.Reader
	peers  []recipient
	opened uint64 // numbers the streams
	// restUntil is when the worker may go on with bundles.
	restUntil time.Duration
	// foldsForFollower keeps the other followers' bundles waiting, so the first that is asked about gets all that it can use.
	// A transfer ends only if it outruns the changes, and several that shared the worker evenly might all go on for ever.
	foldsForFollower bool
	// behind is how far folding has fallen behind its least pace. At its last step, foldedAt, the log ended at foldedAtEnd.
	behind, foldedAt time.Duration
	foldedAtEnd      wal.Position
	// The worker uses these again for each piece of history.
	records, compressed []byte
}

// recipient holds the streams to one peer. While busy, one of them is with the worker.
type recipient struct {
	streams [slots]*outflow
	busy    bool
}

// outflow is the sending end of a stream.
type outflow struct {
	Request
	number     uint64
	toFollower bool
	// granted is the room that the peer has given for history, from the start of the stream.
	granted uint64
	// asked means that the peer is waiting to hear how far the stream has got.
	asked bool
	// At its last step, readAt, the log ended at readAtEnd.
	readAt    time.Duration
	readAtEnd wal.Position

	// The rest is the worker's while it has the stream. at is where the next piece begins. A peer
	// does not know where its history lies in the log, so there at is zero until the first piece,
	// and start is the position that we looked up.
	at, start Cursor
	sentBytes uint64
	stepBytes int64
	ended     bool
	newest    Newest
	// bundler is the bundle that is being made, and bundle the one that is being sent. That reaches up to the chunk bundleEnd.
	bundler   *checkpoint.Bundler
	bundle    []byte
	bundleEnd int
}

// NewDonor returns a Donor that serves from a log and a store.
func NewDonor(config Config, log *wal.Log, store *checkpoint.Store) *Donor {
	return &Donor{Config: config, log: log, reader: store.NewDonorsReader(), peers: make([]recipient, config.Replicas+config.Followers)}
}

// Hear takes in a request.
func (d *Donor) Hear(peer int, m *Request, index Index, newest Newest) {
	slot := &d.peers[peer].streams[m.Slot]
	switch s := *slot; {
	case s != nil && s.StreamID == m.StreamID && m.Bytes == 0:
		*slot = nil
	case s != nil && s.StreamID == m.StreamID:
		s.granted, s.asked = max(s.granted, m.Bytes), !m.IsHistory()
	case m.Bytes > 0:
		d.opened++
		s = &outflow{Request: *m, number: d.opened, toFollower: peer >= d.Replicas, granted: m.Bytes, asked: true, at: m.From, start: m.From}
		if m.IsHistory() && m.From == (Cursor{}) {
			from, ok := index.Start(m.Base, newest)
			s.start.Unit, s.ended, s.newest = from, !ok, newest
		}
		if peer >= d.Replicas { // all followers' bundles together must fit in the read-ahead, which a donor does not use
			s.Bytes = min(s.Bytes, uint64(max(d.ReadAheadBytes/d.Followers, 1)))
		}
		*slot = s
	}
}

// Lost ends the streams of a peer whose connections have closed.
func (d *Donor) Lost(peer int) { d.peers[peer].streams = [slots]*outflow{} }

// Serving reports whether a peer has any stream.
func (d *Donor) Serving(peer int) bool { return d.peers[peer].streams != [slots]*outflow{} }

// Step is some reading for a stream. Its Read is for the worker.
type Step struct {
	// Read returns nil while a bundle is still being made. The piece is valid until
	// the next. An error besides means that the disk has rotted.
	Read func() (*Piece, error)
	// Bundle means that the step folds, which costs more than history. Yields means that it can wait for an idle core.
	Bundle, Yields bool
	// doneBytes is what the Read of a bundle has folded and sent, which may be far less than it was allowed.
	doneBytes *int64
}

// Next returns a peer's next Step, if one is due. The owner asks only while the link
// to that peer has room, and calls Done when the piece is sent.
func (d *Donor) Next(now time.Duration, peer int, logEnd wal.Position) (step Step, ok bool) {
	r := &d.peers[peer]
	s := d.due(now, r, logEnd)
	if s == nil || !s.IsHistory() && peer >= d.Replicas && d.foldsForFollower {
		return step, false
	}
	bytes := leastStepBytes
	if s.readAtEnd != 0 {
		bytes = max(bytes, int(min(outrun*(logEnd-s.readAtEnd), uint64(bundlePieces*d.PieceBytes))))
	}
	r.busy, s.asked, s.readAt, s.readAtEnd = true, false, now, logEnd
	if s.IsHistory() {
		return Step{Read: func() (*Piece, error) { return d.readHistory(s, logEnd, bytes) }}, true
	}
	d.foldsForFollower = d.foldsForFollower || peer >= d.Replicas
	d.oweForGrowth(now, logEnd)
	s.stepBytes = 0
	return Step{Read: func() (*Piece, error) { return d.readBundle(s, bytes) }, Bundle: true, Yields: d.behind < timeouts.DonorStarved, doneBytes: &s.stepBytes}, true
}

// oweForGrowth adds to the least pace what the commands since the last step will make the peer fetch again.
func (d *Donor) oweForGrowth(now time.Duration, logEnd wal.Position) {
	if now-d.foldedAt < timeouts.Overdue && d.foldedAtEnd != 0 {
		d.behind += timeFor((outrun - 1) * int64(logEnd-d.foldedAtEnd))
	}
	d.foldedAt, d.foldedAtEnd = now, logEnd
}

func timeFor(bytes int64) time.Duration {
	return time.Duration(bytes) * time.Second / leastBytesPerSecond
}

// due picks the stream to serve next. History comes first, because the log is being overwritten
// meanwhile. Streams of bundles go one after another, so that only one bundle is in memory for
// each peer.
func (d *Donor) due(now time.Duration, r *recipient, logEnd wal.Position) (oldest *outflow) {
	switch s := r.streams[historySlot]; {
	case r.busy:
		return nil
	case s != nil && d.historyDue(now, s, logEnd):
		return s
	case now < d.restUntil:
		return nil
	}
	for _, s := range r.streams[historySlot+1:] {
		if s != nil && (s.asked || !s.ended) && (oldest == nil || s.number < oldest.number) {
			oldest = s
		}
	}
	return oldest
}

// Done says that a Step has run, and how long it took. After a step of a bundle the worker
// rests for as long again, so that peers get at most half of the time of its few threads, however
// fast their links are. The rest is no longer than the Timeout, because a step that took longer than that was
// stalled and not working.
func (d *Donor) Done(now time.Duration, peer int, step Step, took time.Duration) {
	if d.peers[peer].busy = false; step.Bundle {
		d.foldsForFollower = d.foldsForFollower && peer < d.Replicas
		rest, allowed := min(took, d.Timeout), timeFor(max(*step.doneBytes, leastStepBytes))
		d.restUntil = max(d.restUntil, now) + rest
		d.behind = min(max(d.behind+took+rest-allowed, 0), 2*timeouts.DonorStarved)
	}
}

// RestUntil returns when Next may have something again.
func (d *Donor) RestUntil() time.Duration { return d.restUntil }

// historyDue lets a stream that has reached the end of the log gather a little before each piece.
// A follower's gathers for longer while bundles are being made, since many such streams would leave the worker little time for those.
func (d *Donor) historyDue(now time.Duration, s *outflow, logEnd wal.Position) bool {
	at, wait := s.place().position(), d.Stall/2
	if s.toFollower && d.foldedAt != 0 && now-d.foldedAt < d.Timeout {
		wait = 2 * d.Stall
	}
	gathered := at+uint64(min(d.PieceBytes, leastStepBytes)) <= logEnd || at < logEnd && now-s.readAt >= wait
	return s.asked || !s.ended && s.sentBytes < s.granted && gathered
}

// place is where in the log the next piece of history begins.
func (s *outflow) place() Cursor {
	if s.at == (Cursor{}) {
		return s.start
	}
	return s.at
}

func (d *Donor) readHistory(s *outflow, logEnd wal.Position, stepBytes int) (*Piece, error) {
	piece, err := d.readLog(s, logEnd, stepBytes)
	if piece.Last && err == nil && s.OrNewest && s.at == (Cursor{}) && s.Base < s.newest.Cut {
		s.Base, s.start, s.ended = s.newest.Cut, Cursor{Unit: s.newest.LogStart}, false
		return d.readLog(s, logEnd, stepBytes)
	}
	return piece, err
}

func (d *Donor) readLog(s *outflow, logEnd wal.Position, stepBytes int) (piece *Piece, err error) {
	piece = &Piece{Slot: s.Slot, StreamID: s.StreamID, From: s.at, Next: s.at, Last: s.ended, Base: s.Base, LogEnd: logEnd}
	next := s.place()
	if s.ended || next.Unit >= logEnd {
		return piece, nil
	}
	// Pieces start small and grow. Over a thin link the peer then soon hears that it
	// is being served, and its timeout grows with them.
	bytes := int(min(uint64(d.PieceBytes/16)+s.sentBytes/4, uint64(min(d.PieceBytes, stepBytes))))
	records := d.records[:0]
	full := false
	_, err = d.log.Read(next.Unit, logEnd, bytes, func(group []byte) {
		if full || next.Offset > uint64(len(group)) {
			return
		}
		var left []byte
		records, left = paxos.AppendExcerpt(records, group[next.Offset:], s.Base, bytes)
		if full = len(left) > 0; full {
			next.Offset = uint64(len(group) - len(left))
		} else {
			next = Cursor{Unit: wal.After(next.Unit, len(group))}
		}
	})
	if s.ended = err != nil || next == s.place(); s.ended {
		if piece.Last = true; errors.Is(err, wal.ErrGone) {
			err = nil
		}
		return piece, err
	}
	d.records, d.compressed = records, checkpoint.Compress(d.compressed[:0], records)
	piece.Data, piece.Through, piece.Next = d.compressed, paxos.LastChosen(records), next
	s.at, s.sentBytes = next, s.sentBytes+piece.room()
	return piece, nil
}

// readBundle makes bundles as it goes, until the chunks are done or the peer's room is
// used up. A stream that resumes in the middle of one makes that again. If it
// has changed meanwhile, its checksum tells the peer.
func (d *Donor) readBundle(s *outflow, stepBytes int) (piece *Piece, err error) {
	if s.bundle == nil && !s.ended {
		if err = d.advanceBundle(s, stepBytes); err == nil && s.bundle == nil {
			return nil, nil
		}
		if s.ended = s.at.Offset >= uint64(len(s.bundle)); errors.Is(err, checkpoint.ErrGone) {
			err = nil
		}
	}
	piece = &Piece{Slot: s.Slot, StreamID: s.StreamID, From: s.at}
	if !s.ended {
		rest := s.bundle[s.at.Offset:]
		piece.Data = rest[:min(len(rest), d.PieceBytes)]
		s.stepBytes += int64(len(piece.Data))
		s.at.Offset, s.sentBytes = s.at.Offset+uint64(len(piece.Data)), s.sentBytes+uint64(len(piece.Data))
		if len(piece.Data) == len(rest) {
			s.at, s.bundle = Cursor{Unit: uint64(s.bundleEnd)}, nil
			s.ended = s.bundleEnd >= s.Want.End || s.sentBytes >= s.Bytes
		}
	}
	if piece.Next, piece.Last = s.at, s.ended; s.ended {
		s.bundle = nil
	}
	return piece, err
}

func (d *Donor) advanceBundle(s *outflow, stepBytes int) (err error) {
	if s.bundler == nil {
		want := s.Want
		want.First = int(min(s.at.Unit, maxChunks))
		if s.bundler, err = d.reader.BeginBundle(want, int(min(uint64(bundlePieces*d.PieceBytes), s.Bytes))); err != nil {
			return err
		}
	}
	before := s.bundler.FoldedBytes
	s.bundle, s.bundleEnd, err = s.bundler.Step(int64(stepBytes))
	if s.stepBytes += s.bundler.FoldedBytes - before; s.bundle != nil || err != nil {
		s.bundler = nil
	}
	return err
}
