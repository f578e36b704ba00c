package catchup

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/paxos"
	"github.com/tallyhouse/tallyhouse/internal/quota"
	"github.com/tallyhouse/tallyhouse/internal/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/storage/wal"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// wrappedLog returns a log whose first files are gone, and its last group's place.
func wrappedLog(t *testing.T) (log *wal.Log, last, end wal.Position) {
	log, err := wal.Open(disk.NewMemory(), wal.Options{FileBytes: 1 << 10, MaxBytes: 4 << 10})
	check(t, err)
	end, err = log.Replay(0, func(wal.Position, []byte) error { return nil })
	for group := paxos.Founding(); end < 16<<10; last, end = end, wal.After(end, len(group)) {
		log.Release(end)
		err = errors.Join(err, log.Write(end, group))
	}
	check(t, err)
	return log, last, end
}

// storeAt returns a store of four chunks, each of which has many keys.
func storeAt(t *testing.T, cut uint64) *checkpoint.Store {
	store, err := checkpoint.Open(disk.NewMemory(), checkpoint.Options{Chunks: 4, Bytes: 64 << 20})
	check(t, err)
	check(t, store.Restore(checkpoint.Cut{ID: cut}, func(chunk int) (entries []byte) {
		for i := range 2000 {
			entries = (&quota.Entry{Kind: quota.EntryCounter, Key: fmt.Append(nil, chunk, i*7919)}).Append(entries)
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
		request := &HistoryRequest{Ticket: 1, Base: base}
		from, ok := index.Start(request, head, logStart)
		piece, err := donor.History(request, from, end)
		if check(t, err); !ok || piece.Gone != wantGone {
			t.Errorf("the history after base %d is indexed: %v, and gone: %v", base, ok, piece.Gone)
		}
	}
}

func TestAParcelComesInPiecesAndADonorKeepsOneForEachPeer(t *testing.T) {
	store, want := storeAt(t, 10), checkpoint.Want{End: 4, Until: 10}
	donor := NewDonor(testConfig(), nil, store)
	whole, err := store.NewReader().Parcel(want, parcelPieces*pieceBytes)
	check(t, err)
	ask := func(peer int, ticket uint64, offset int) *ParcelPiece {
		piece, err := donor.Parcel(peer, &ParcelRequest{ticket, want, offset})
		if check(t, err); len(piece.Data) > pieceBytes {
			t.Fatalf("a piece has %d bytes", len(piece.Data))
		}
		return piece
	}
	var got []byte
	for other := uint64(2); len(got) < len(whole) && other < 100; other++ {
		got = append(got, ask(1, 1, len(got)).Data...)
		ask(2, other, 0)
	}
	if !bytes.Equal(got, whole) || len(whole) <= pieceBytes {
		t.Errorf("the pieces came to %d bytes, and the parcel has %d", len(got), len(whole))
	}
	if ask(2, 2, pieceBytes).TotalBytes != 0 || ask(1, 1, len(whole)).TotalBytes != 0 {
		t.Error("the donor has kept an old parcel, or has bytes beyond the end of one")
	}
}
