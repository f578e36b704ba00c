package catchup

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/wal"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// wrappedLog returns a log whose first files are gone, and its last group's place.
func wrappedLog(t *testing.T) (log *wal.Log, last, end wal.Position) {
	log, err := wal.Open(disktest.NewMemory(), wal.Options{FileBytes: 1 << 10, MaxBytes: 4 << 10})
	check(t, err)
	end, err = log.Replay(0, func(wal.Position, []byte) error { return nil })
	for group := paxos.Founding(); end < 16<<10; last, end = end, wal.After(end, len(group)) {
		log.Space.Release(end)
		err = errors.Join(err, log.Write(end, group))
	}
	check(t, err)
	return log, last, end
}

// storeAt returns a store of four chunks, each of which has many keys.
func storeAt(t *testing.T, cut uint64) *checkpoint.Store {
	store, err := checkpoint.Open(disktest.NewMemory(), checkpoint.Options{Chunks: 4, Bytes: 64 << 20})
	check(t, err)
	check(t, store.Restore(checkpoint.Cut{ID: cut}, func(chunk int) (entries []byte) {
		for i := range 2000 {
			entries = (&entry.Entry{Kind: record.KindCounter, Key: fmt.Append(nil, chunk, i*7919)}).Append(entries)
		}
		return entries
	}))
	return store
}

// A replica that has just installed a state asks for what follows it. The donor's
// index is sparse, and its nearest entry may be in a file that is gone. On a quiet
// cluster, no later cut would come to the rescue.
func TestWhatFollowsTheNewestCutIsAlwaysOnOffer(t *testing.T) {
	const head = 10
	log, logStart, end := wrappedLog(t)
	donor := NewDonor(testConfig(), log, storeAt(t, head))
	var index Index
	index.Note(5, 0, 0)
	for base, wantGone := range map[uint64]bool{head - 1: true, head: false} {
		donor.Hear(1, &Request{StreamID: base, Base: base, Bytes: 1 << 20}, index, Newest{head, logStart})
		if piece := nextPiece(t, donor, 1, end); piece.Last != wantGone {
			t.Errorf("the history after base %d is gone: %v", base, piece.Last)
		}
	}
}

// nextPiece returns nil if none is due.
func nextPiece(t *testing.T, donor *Donor, peer int, logEnd wal.Position) *Piece {
	t.Helper()
	step, ok := donor.Next(time.Hour, peer, logEnd)
	if !ok {
		return nil
	}
	piece, err := step.Read()
	donor.Done(time.Hour, peer, step, 0)
	if piece == nil {
		return nextPiece(t, donor, peer, logEnd)
	}
	if check(t, err); !piece.IsHistory() && len(piece.Data) > pieceBytes {
		t.Fatalf("a piece has %d bytes", len(piece.Data))
	}
	return piece
}

func TestHistoryThatIsGoneMayBeginAtTheNewestCut(t *testing.T) {
	log, logStart, end := wrappedLog(t)
	donor := NewDonor(testConfig(), log, storeAt(t, 10))
	donor.Hear(1, &Request{StreamID: 1, Base: 7, OrNewest: true, Bytes: 1 << 20}, Index{{5, 0}}, Newest{10, logStart})
	if piece := nextPiece(t, donor, 1, end); piece.Last || piece.Base != 10 || piece.Next.Unit != end {
		t.Errorf("it sent %+v", piece)
	}
}

func TestADonorSendsNoMoreHistoryThanItIsGivenRoomFor(t *testing.T) {
	log, _, end := wrappedLog(t)
	donor, request := NewDonor(testConfig(), log, storeAt(t, 10)), &Request{StreamID: 1, Base: 10}
	donor.PieceBytes = 16
	for range 3 {
		request.Bytes += 2 * pieceOverheadBytes
		donor.Hear(1, request, nil, Newest{10, log.Oldest()})
		sent := 0
		for nextPiece(t, donor, 1, end) != nil {
			sent++
		}
		if sent != 2 {
			t.Fatalf("with room for two more pieces, it sent %d", sent)
		}
	}
}

func TestABundleComesInPiecesAndCanBeResumed(t *testing.T) {
	store, want := storeAt(t, 10), checkpoint.Want{End: 4, Until: 10}
	donor := NewDonor(testConfig(), nil, store)
	whole, end, err := store.NewReader().Bundle(want, bundlePieces*pieceBytes)
	check(t, err)
	want.End = end
	ask := func(peer int, streamID uint64, from Cursor) *Piece {
		donor.Hear(peer, &Request{Slot: 1, StreamID: streamID, From: from, Bytes: 1 << 20, Want: want}, nil, Newest{})
		return nextPiece(t, donor, peer, 0)
	}
	piece := ask(1, 1, Cursor{})
	got := bytes.Clone(piece.Data)
	for other := uint64(2); !piece.Last && other < 100; other++ {
		if ask(2, other, Cursor{}); other == 3 {
			piece = ask(1, 2, piece.Next)
		} else {
			piece = nextPiece(t, donor, 1, 0)
		}
		got = append(got, piece.Data...)
	}
	if !bytes.Equal(got, whole) || len(whole) <= 3*pieceBytes {
		t.Errorf("the pieces came to %d bytes, and the bundle has %d", len(got), len(whole))
	}
	if nextPiece(t, donor, 1, 0) != nil || len(ask(1, 2, Cursor{}).Data) != 0 || len(ask(1, 3, Cursor{0, uint64(len(whole))}).Data) != 0 {
		t.Error("the donor sends a bundle twice, or has bytes beyond the end of one")
	}
}

func TestADonorFoldsInShortStepsAndRestsBetweenThem(t *testing.T) {
	config := testConfig()
	config.PieceBytes = 1 << 20
	store, err := checkpoint.Open(disktest.NewMemory(), checkpoint.Options{Chunks: 64, Bytes: 1 << 30})
	check(t, err)
	check(t, store.Restore(checkpoint.Cut{ID: 10}, func(chunk int) (entries []byte) {
		for i := 0; len(entries) < leastStepBytes/4; i++ {
			entries = (&entry.Entry{Kind: record.KindCounter, Key: fmt.Append(nil, chunk, i)}).Append(entries)
		}
		return entries
	}))
	for growth, wantSteps := range map[uint64]int{0: 16, leastStepBytes: 5} {
		donor := NewDonor(config, nil, store)
		donor.Hear(1, &Request{Slot: 1, StreamID: 1, Bytes: 1 << 24, Want: checkpoint.Want{End: 64, Until: 10}}, nil, Newest{})
		steps, now := 0, time.Duration(0)
		for piece := (*Piece)(nil); piece == nil; steps, now = steps+1, now+tick {
			step, _ := donor.Next(now, 1, 1+growth*uint64(steps))
			piece, err = step.Read()
			check(t, err)
			donor.Done(now, 1, step, tick)
			if _, ok := donor.Next(now+tick/2, 1, 1); ok {
				t.Fatal("it does not rest")
			}
		}
		if steps != wantSteps {
			t.Errorf("with a log that grows by %d bytes in each, it took %d steps", growth, steps)
		}
	}
}

// The peer may be needed for a majority, and have no other donor.
func TestAStepThatWasHeldUpEarnsNoLongRest(t *testing.T) {
	config := testConfig()
	donor := NewDonor(config, nil, new(checkpoint.Store))
	donor.Hear(1, &Request{Slot: 1, StreamID: 1, Bytes: 1 << 24, Want: checkpoint.Want{End: 64, Until: 10}}, nil, Newest{})
	step, _ := donor.Next(0, 1, 1)
	donor.Done(time.Hour, 1, step, time.Hour)
	if _, ok := donor.Next(time.Hour+config.Timeout, 1, 1); !ok {
		t.Errorf("after a pause of an hour it rests until %v", donor.RestUntil())
	}
}

func TestFoldingCompetesForCoresOnlyWhileItIsStarved(t *testing.T) {
	donor, now, streamID := NewDonor(testConfig(), nil, storeAt(t, 10)), time.Duration(0), uint64(0)
	yieldsAfter := func(steps int, took time.Duration) (yields bool) {
		for range steps {
			now, streamID = now+time.Hour, streamID+1
			donor.Hear(1, &Request{Slot: 1, StreamID: streamID, Bytes: 1 << 20, Want: checkpoint.Want{End: 4, Until: 10}}, nil, Newest{})
			step, _ := donor.Next(now, 1, 0)
			donor.Done(now, 1, step, took)
			yields = step.Yields
		}
		return yields
	}
	calm, busy, calmAgain := yieldsAfter(100, time.Millisecond), yieldsAfter(10, 50*time.Millisecond), yieldsAfter(100, time.Millisecond)
	if !calm || busy || !calmAgain {
		t.Errorf("it yields on calm cores: %t, on busy ones: %t, and afterwards: %t", calm, busy, calmAgain)
	}
}

// Each step is quick enough for an idle cluster, and the commands change more than it sends.
func TestFoldingCompetesForCoresWhenThePeerWouldNotGain(t *testing.T) {
	for growth, wantYields := range map[uint64]bool{0: true, 2 * leastStepBytes: false} {
		donor, yields := NewDonor(testConfig(), nil, storeAt(t, 10)), true
		for i := range uint64(50) {
			now := time.Duration(i) * 10 * time.Millisecond
			donor.Hear(1, &Request{Slot: 1, StreamID: 1 + i, Bytes: 1 << 20, Want: checkpoint.Want{End: 4, Until: 10}}, nil, Newest{})
			step, _ := donor.Next(now, 1, 1+i*growth)
			_, err := step.Read()
			check(t, err)
			donor.Done(now, 1, step, 3*time.Millisecond)
			yields = step.Yields
		}
		if yields != wantYields {
			t.Errorf("with a log that grows by %d bytes in each step, it yields: %t", growth, yields)
		}
	}
}
