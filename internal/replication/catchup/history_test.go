package catchup

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
)

func everybody(int) bool { return true }

// reader is a HistoryReader, the last request that it sent, and a learner that may be blocked.
type reader struct {
	*HistoryReader
	asked   *Request
	blocked bool
}

func newReader() *reader { return &reader{HistoryReader: NewHistoryReader(testConfig())} }

func (r *reader) send(_ int, request *Request) { r.asked = request }

func (r *reader) Base() uint64                               { return 5 }
func (r *reader) ParseExcerpt([]byte) (paxos.Excerpt, error) { return make(paxos.Excerpt, 1), nil }

func (r *reader) StepExcerpt(_ int, h paxos.Excerpt) (rest paxos.Excerpt, useful bool) {
	if r.blocked {
		return h, true
	}
	return nil, true
}

// piece returns the i-th full piece of the open stream, from a log that has a hundred.
func (r *reader) piece(i uint64) *Piece {
	data := checkpoint.Compress(nil, nil)
	return &Piece{
		StreamID: r.streamID, From: Cursor{Unit: i * pieceBytes}, Next: Cursor{Unit: (i + 1) * pieceBytes},
		Data: append(data, make([]byte, pieceBytes)...), LogEnd: 100 * pieceBytes,
	}
}

var behind = Situation{Base: 5, Furthest: 9, DonorBase: 9}

func TestOnlyWhenEveryDonorLacksTheHistoryIsATransferDue(t *testing.T) {
	r := newReader()
	for asked := range r.Replicas {
		if !r.Start(0, 5, everybody, r.send) {
			t.Fatalf("it gave up after %d donors", asked)
		}
		r.Hear(0, r.Donor(), &Piece{StreamID: r.asked.StreamID, Last: true})
	}
	if r.Start(0, 5, everybody, r.send) {
		t.Error("it asks again")
	}
}

// hearLate has a stream's first piece come after the stream was given up.
func (r *reader) hearLate(t *testing.T, start, wait time.Duration) {
	t.Helper()
	r.Start(start, 5, everybody, r.send)
	donor, late := r.Donor(), r.piece(0)
	if r.Watch(start+wait, behind, r.send); r.Reading() {
		t.Fatal("it waits for ever")
	}
	r.Hear(start+wait, donor, late)
}

func TestHistoryIsGivenAsLongAsTheLastPiecesTook(t *testing.T) {
	r := newReader()
	slow := 100 * r.Timeout
	r.hearLate(t, 0, slow)
	r.hearLate(t, slow, slow)
	r.Start(2*slow, 6, everybody, r.send)
	if r.Watch(3*slow, behind, r.send); !r.Reading() {
		t.Error("it gave the next piece up too")
	}
}

func TestATimeoutDoesNotShortenTheNextWait(t *testing.T) {
	r := newReader()
	slow := 100 * r.Timeout
	r.hearLate(t, 0, slow)
	r.hearLate(t, slow, slow)
	r.Start(2*slow, 5, everybody, r.send)
	r.Watch(5*slow, behind, r.send)
	r.Start(5*slow, 5, everybody, r.send)
	if r.Watch(6*slow, behind, r.send); !r.Reading() {
		t.Error("it has forgotten the link's pace")
	}
}

func TestAPieceThatSatOutAPauseMakesNobodyWaitForASilentDonor(t *testing.T) {
	const pause = 15 * time.Minute
	for _, givenUp := range []bool{false, true} {
		r := newReader()
		if givenUp {
			r.hearLate(t, 0, pause)
		} else {
			r.Start(0, 5, everybody, r.send)
			r.Hear(pause, r.Donor(), r.piece(0))
			r.Stop(r.send)
		}
		r.Start(pause, 6, everybody, r.send)
		if r.Watch(pause+4*longestWait*r.Timeout, behind, r.send); r.Reading() {
			t.Errorf("given up first: %t; it still waits", givenUp)
		}
	}
}

func TestWhatCannotBeAppliedHoldsTheStreamUp(t *testing.T) {
	r, busy := newReader(), behind
	r.blocked, busy.Busy = true, true
	r.Start(0, 5, everybody, r.send)
	var sent, now uint64
	for ; sent*r.piece(0).room() < r.asked.Bytes && sent < 100; sent++ {
		now += uint64(time.Second)
		r.Hear(time.Duration(now), r.Donor(), r.piece(sent))
		r.Use(time.Duration(now), r, r.send)
		r.Watch(time.Duration(now), busy, r.send)
	}
	if r.Watch(time.Hour, busy, r.send); sent != uint64(r.ReadAheadBytes/pieceBytes) || !r.Reading() {
		t.Fatalf("it took %d pieces, and is reading: %v", sent, r.Reading())
	}
	for r.blocked = false; r.Use(time.Hour, r, r.send); {
	}
	if r.Watch(time.Hour, behind, r.send); r.asked.Bytes != sent*r.piece(0).room()+uint64(r.ReadAheadBytes) {
		t.Errorf("with all of them used, it gives room for %d bytes", r.asked.Bytes)
	}
}

func TestADonorThatIgnoresTheReadAheadIsCutOff(t *testing.T) {
	r := newReader()
	r.Start(0, 5, everybody, r.send)
	for i := range uint64(100) {
		r.Hear(0, r.Donor(), r.piece(i))
	}
	if len(r.queue) > 2*r.ReadAheadBytes/pieceBytes+1 {
		t.Errorf("it keeps %d pieces", len(r.queue))
	}
}

func TestPiecesMayOvertakeAndALostOneIsAskedForAgain(t *testing.T) {
	r := newReader()
	r.Start(0, 5, everybody, r.send)
	first := r.asked.StreamID
	for _, i := range []uint64{1, 0, 0, 2, 4} {
		r.Hear(0, r.Donor(), r.piece(i))
	}
	if r.Watch(r.Stall, behind, r.send); len(r.queue) != 3 || r.asked.StreamID == first || r.asked.From != r.piece(3).From {
		t.Errorf("it has %d pieces, and asks for %+v", len(r.queue), r.asked)
	}
}

// Beside live traffic on a thin link it would never draw level.
func TestAStreamEndsWhereLiveTrafficBegan(t *testing.T) {
	r := newReader()
	r.Start(0, 5, everybody, r.send)
	r.Hear(0, r.Donor(), r.piece(0))
	for _, base := range []uint64{5, 8, 9} {
		if !r.Reading() {
			t.Fatalf("it ended before base %d", base)
		}
		r.Watch(0, Situation{Base: base, Furthest: base + 4, DonorBase: base + 4, CaughtUp: true}, r.send)
	}
	if r.Reading() || r.asked.Bytes != 0 {
		t.Error("it goes on, or has not told its donor")
	}
}

// readFor has a piece come every timeout, while the donor's log grows by so many bytes in that time. It reports whether the stream lasts.
func (r *reader) readFor(pieces, growthBytes uint64) (lasts bool) {
	r.Start(0, 5, everybody, r.send)
	situation := behind
	for i := range pieces {
		now := time.Duration(i+1) * r.Timeout
		piece := r.piece(i)
		piece.LogEnd += i * growthBytes
		situation.DonorLogEnd = piece.LogEnd
		r.Hear(now, r.Donor(), piece)
		r.Use(now, r, r.send)
		r.Watch(now, situation, r.send)
		if !r.Reading() {
			return false
		}
	}
	return true
}

func TestADonorIsLeftOnlyIfItsLogGrowsFasterThanItSends(t *testing.T) {
	if lasts := newReader().readFor(80, pieceBytes*3/4); !lasts {
		t.Error("a donor was left though the gap shrank")
	}
	r := newReader()
	if lasts := r.readFor(80, pieceBytes*5/4); lasts {
		t.Fatal("a donor was kept though the gap grew")
	}
	slow := r.Donor()
	r.Start(time.Minute, 5, everybody, r.send)
	if r.Donor() == slow {
		t.Error("it has gone back to the same donor")
	}
}
