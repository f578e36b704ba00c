package catchup

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
)

const (
	tick       = time.Millisecond
	chunks     = 256
	chunkBytes = 1000
	pieceBytes = 4000
)

func testConfig() Config {
	var tickets uint64
	return Config{
		Replicas: 3, PieceBytes: pieceBytes, ReadAheadBytes: 16 * pieceBytes,
		Stall: 10 * tick, Timeout: 50 * tick, NewStreamID: func() uint64 { tickets++; return tickets },
	}
}

// scene is a Transfer, three donors that are only numbers, and the one link from them.
type scene struct {
	*Transfer
	t    *testing.T
	rand *rand.Rand
	now  time.Duration
	// Donors cut so often, each cut changes so much of each chunk, and they keep so many.
	cutEvery    time.Duration
	changeBytes int
	keptCuts    uint64
	heads       [3]uint64
	dead        [3]bool
	// logBytes is the history between two cuts.
	logBytes uint64

	bytesPerTick int
	loss         float64
	freeAt       time.Duration
	events       map[time.Duration][]func()
	bundles      [3][slots]scenicBundle

	disk                   []uint64
	wholeChunks, forgotten int
}

type scenicBundle struct {
	streamID uint64
	checkpoint.Want
	bytes int
}

func newScene(t *testing.T, seed uint64) *scene {
	s := &scene{
		t: t, rand: rand.New(rand.NewPCG(seed, 0)), events: map[time.Duration][]func(){}, disk: make([]uint64, chunks),
		cutEvery: time.Hour, keptCuts: 20, heads: [3]uint64{100, 100, 100}, bytesPerTick: 100,
	}
	s.Transfer = NewTransfer(NewHistoryReader(testConfig()), slices.Clone(s.disk))
	return s
}

func (s *scene) offers() (offers []Offer) {
	for donor, head := range s.heads {
		offer := Offer{checkpoint.Offer{Head: head, ChangesFrom: head - s.keptCuts, ExpiringBefore: head - s.keptCuts/2}, head - s.keptCuts/4, head * s.logBytes}
		if s.dead[donor] {
			offer = Offer{}
		}
		offers = append(offers, offer)
	}
	return offers
}

// run returns the cut that was installed, or zero if the condition held first or time ran out.
func (s *scene) run(limit time.Duration, stop func() bool) uint64 {
	for end := s.now + limit; s.now < end && !stop(); {
		if s.now += tick; s.now%s.cutEvery == 0 {
			for donor := range s.heads {
				s.heads[donor]++
			}
		}
		for _, event := range s.events[s.now] {
			event()
		}
		s.history.Watch(s.now, Situation{Busy: true}, s.serve)
		switch next := s.Advance(s.now, s.offers(), 1, s.serve); {
		case next.Install != 0:
			if slices.Min(s.disk) != next.Install || slices.Max(s.disk) != next.Install {
				s.t.Fatalf("cut %d was installed from chunks at %v", next.Install, s.disk)
			}
			return next.Install
		case next.ForgetAfter != 0:
			for chunk, at := range s.disk {
				if at > next.ForgetAfter {
					s.disk[chunk], s.forgotten = 0, s.forgotten+1
				}
			}
			s.Transfer = NewTransfer(s.history, slices.Clone(s.disk))
		}
	}
	return 0
}

func never() bool { return false }

// serve answers each request with one bundle, or with what is left of it.
func (s *scene) serve(donor int, request *Request) {
	piece := Piece{Slot: request.Slot, StreamID: request.StreamID, From: request.From, Next: request.From}
	switch {
	case request.Bytes == 0:
		return
	case request.IsHistory():
		piece.Base = request.Base
		s.carry(donor, &piece, func() { s.history.Hear(s.now, donor, &piece) })
		return
	}
	p := &s.bundles[donor][request.Slot]
	if p.streamID == request.StreamID { // all of it has been sent
		piece.Next = Cursor{Unit: uint64(p.End)}
	} else {
		*p = s.make(donor, request)
	}
	for made := *p; !piece.Last; {
		piece.From, piece.Last = piece.Next, true
		if left := made.bytes - int(piece.From.Offset); left > 0 && piece.From.Unit == uint64(made.First) {
			piece.Data, piece.Next, piece.Last = make([]byte, min(left, pieceBytes)), Cursor{Unit: uint64(made.End)}, left <= pieceBytes
			if !piece.Last {
				piece.Next = Cursor{piece.From.Unit, piece.From.Offset + pieceBytes}
			}
		}
		sent := piece
		s.carry(donor, &sent, func() {
			if s.Hear(s.now, donor, &sent); s.Storing() {
				s.store(made.Want)
				s.Stored(slices.Clone(s.disk))
			}
		})
	}
}

func (s *scene) carry(donor int, piece *Piece, arrive func()) {
	if s.rand.Float64() < s.loss {
		return
	}
	s.freeAt = max(s.freeAt, s.now) + tick*time.Duration(1+len(piece.Data)/s.bytesPerTick)
	s.events[s.freeAt] = append(s.events[s.freeAt], func() {
		if !s.dead[donor] {
			arrive()
		}
	})
}

func (s *scene) make(donor int, request *Request) scenicBundle {
	p, each := scenicBundle{streamID: request.StreamID, Want: request.Want}, chunkBytes
	offer := s.offers()[donor]
	if p.Until > offer.Head || p.Until < offer.ChangesFrom {
		p.End = p.First
		return p
	}
	if p.Since < offer.ChangesFrom {
		p.Since = 0
	} else {
		each = min(1+s.changeBytes*int(p.Until-p.Since), chunkBytes)
	}
	p.End = min(p.End, p.First+bundlePieces*pieceBytes/4/each)
	p.bytes = (p.End - p.First) * each
	return p
}

func (s *scene) store(w checkpoint.Want) {
	if w.Since == 0 {
		s.wholeChunks += w.End - w.First
	}
	if !slices.ContainsFunc(s.disk[w.First:w.End], func(at uint64) bool { return at < w.Since || at >= w.Until }) {
		for chunk := w.First; chunk < w.End; chunk++ {
			s.disk[chunk] = w.Until
		}
	}
}

// The changes take half of the link, and donors keep them for less than half as long as the transfer lasts.
func TestATransferOutlivesItsDonorsChanges(t *testing.T) {
	for seed := range uint64(20) {
		s := newScene(t, seed)
		s.cutEvery, s.changeBytes, s.loss = 100*tick, 20, float64(seed%2)/50
		if s.run(time.Minute, never) == 0 || s.wholeChunks > chunks*13/10 {
			t.Errorf("seed %d: after %v it has fetched %d whole chunks of %d, and is at %v", seed, s.now, s.wholeChunks, chunks, s.disk)
		}
	}
}

func TestAReplicaThatWasBrieflyAwayFetchesOnlyChanges(t *testing.T) {
	s := newScene(t, 0)
	s.disk = slices.Repeat([]uint64{85}, chunks)
	s.Transfer = NewTransfer(s.history, slices.Clone(s.disk))
	if cut := s.run(time.Minute, never); cut != 100 || s.wholeChunks != 0 {
		t.Errorf("it installed cut %d, with %d whole chunks", cut, s.wholeChunks)
	}
}

// The first round takes over a second. All that comes meanwhile would have to be applied as history.
func TestLongRoundsAreFollowedByShorterOnes(t *testing.T) {
	s := newScene(t, 0)
	s.cutEvery, s.changeBytes, s.keptCuts, s.logBytes = 100*tick, 10, 90, 4<<20
	s.disk = slices.Repeat([]uint64{50}, chunks)
	s.Transfer = NewTransfer(s.history, slices.Clone(s.disk))
	if cut := s.run(time.Minute, never); cut+2 < s.heads[0] || s.now > 3*time.Second {
		t.Errorf("after %v it installed cut %d, and the donors were at %d", s.now, cut, s.heads[0])
	}
}

// Each piece takes forty times the least timeout.
func TestALatePieceIsStillUsed(t *testing.T) {
	s := newScene(t, 0)
	s.bytesPerTick, s.dead = 2, [3]bool{false, true, true}
	if s.run(time.Hour/2, never) == 0 || s.wholeChunks != chunks {
		t.Errorf("after %v it has fetched %d whole chunks of %d", s.now, s.wholeChunks, chunks)
	}
}

func TestChunksFromADonorThatIsAheadAreNotInstalledBesideOlderOnes(t *testing.T) {
	s := newScene(t, 0)
	if s.heads[0]++; s.run(time.Minute, never) != 101 {
		t.Errorf("it is at %v", s.disk)
	}
}

// loseADonorThatIsAhead runs until the transfer misses the donor's cut.
func loseADonorThatIsAhead(t *testing.T) *scene {
	s := newScene(t, 0)
	s.heads[0]++
	s.run(time.Minute, func() bool { done, _ := s.Progress(); return done > chunks-chunks/8 })
	s.dead[0] = true
	s.Lost(0)
	if s.run(time.Minute, func() bool { return s.Awaited() != 0 }); s.Awaited() != 101 {
		t.Fatalf("it awaits cut %d", s.Awaited())
	}
	return s
}

func TestADeadDonorsChunksAreKeptIfAnotherFollows(t *testing.T) {
	s := loseADonorThatIsAhead(t)
	s.run(10*s.Timeout, never)
	s.heads[1] += 2
	if cut := s.run(time.Minute, never); cut != 102 || s.wholeChunks != chunks {
		t.Errorf("it installed cut %d, and fetched %d whole chunks of %d", cut, s.wholeChunks, chunks)
	}
}

func TestChunksThatNoDonorCanFollowAreForgottenInTheEnd(t *testing.T) {
	s := loseADonorThatIsAhead(t)
	if cut := s.run(time.Minute, never); cut != 100 || s.forgotten == 0 {
		t.Errorf("it installed cut %d, and forgot %d chunks", cut, s.forgotten)
	}
}

// The donors make no further cut, as when they have no majority without this replica.
func TestHistoryAfterACutThatIsNoLongerOnOfferHoldsUpNoInstall(t *testing.T) {
	s := newScene(t, 0)
	s.disk = slices.Repeat([]uint64{100}, chunks)
	s.Transfer = NewTransfer(s.history, slices.Clone(s.disk))
	s.history.follow(s.now, 101, everybody, func(int, *Request) {})
	s.history.Hear(s.now, s.history.Donor(), &Piece{StreamID: s.history.streamID, Next: Cursor{Unit: 64}, Data: []byte{1}, Base: 101})
	if cut := s.run(time.Minute, never); cut != 100 || s.wholeChunks != 0 {
		t.Errorf("it installed cut %d, and fetched %d chunks again", cut, s.wholeChunks)
	}
}

// Whatever offers and pieces say, a transfer asks only for chunks that exist.
func FuzzTransfer(f *testing.F) {
	f.Add([]byte{9, 1, 5, 7, 0, 3, 3, 200, 2, 9, 9, 1, 0, 1, 4, 4})
	f.Fuzz(func(t *testing.T, script []byte) {
		received, offers := make([]uint64, 16), make([]Offer, 3)
		transfer, now := NewTransfer(NewHistoryReader(testConfig()), received), time.Duration(0)
		for ; len(script) >= 8; script = script[8:] {
			n := func(i int) uint64 { return uint64(script[i]) }
			donor := int(script[4]) % 3
			offers[donor], now = Offer{checkpoint.Offer{Head: n(0), ChangesFrom: n(1), ExpiringBefore: n(2)}, n(3), 0}, now+time.Duration(n(7))*tick
			transfer.Advance(now, offers, 1, func(_ int, r *Request) {
				if w := r.Want; !r.IsHistory() && (w.First >= w.End || w.End > len(received) || w.Since >= w.Until) {
					t.Fatalf("it asks for %+v", r)
				}
			})
			slot := int(n(4)) / 3 % bundleSlots
			asked := transfer.donors[donor].fetches[slot]
			transfer.Hear(now, donor, &Piece{
				Slot: 1 + slot, StreamID: asked.streamID, From: asked.at, Next: Cursor{asked.at.Unit + n(5)%2, n(5)},
				Data: make([]byte, n(6)), Last: n(6)%2 == 0,
			})
			if transfer.Storing() {
				received[asked.want.First] = asked.want.Until
				transfer.Stored(received)
			}
		}
	})
}

// Its disk is wiped, say, and its connections stay open.
func TestADonorThatWithdrawsItsOfferGivesUpItsChunks(t *testing.T) {
	s := newScene(t, 0)
	s.run(tick, never)
	s.dead[0] = true
	if s.run(tick, never); s.donors[0].owes() || s.run(time.Minute, never) == 0 {
		t.Errorf("it is stuck at %v", s.disk)
	}
}

// A piece that comes only after a second request says nothing of its donor's pace.
func TestLostPiecesDoNotMakeATransferEverMorePatient(t *testing.T) {
	for seed := range uint64(10) {
		s := newScene(t, seed)
		s.loss, s.bytesPerTick = 0.3, 10000
		if installed := s.run(4*time.Second, never); installed == 0 {
			t.Errorf("seed %d: after %v the chunks are at %v", seed, s.now, s.disk)
		}
	}
}
