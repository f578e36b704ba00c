package replica

import (
	"errors"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/disk"
	"github.com/tallyhouse/tallyhouse/internal/paxos"
	"github.com/tallyhouse/tallyhouse/internal/wal"
)

// donorEnv does background work at once, and keeps the last frame sent.
type donorEnv struct {
	clockEnv
	sent []byte
}

func (e *donorEnv) Go(_ Worker, work, done func())   { work(); done() }
func (e *donorEnv) Send(_ int, frame []byte, _ bool) { e.sent = frame }

// wrappedLog returns a log whose first files are gone, and its last group's place.
func wrappedLog(t *testing.T) (log *wal.Log, last, end wal.Position) {
	log, err := wal.Open(disk.NewMemory(), wal.Options{FileBytes: kib, MaxBytes: 4 * kib})
	if err != nil {
		t.Fatal(err)
	}
	end, err = log.Replay(0, func(wal.Position, []byte) error { return nil })
	for group := paxos.Founding(); end < 16*kib; last, end = end, wal.After(end, len(group)) {
		log.Release(end)
		err = errors.Join(err, log.Write(end, group))
	}
	if err != nil {
		t.Fatal(err)
	}
	return log, last, end
}

// A replica that has just installed a snapshot asks for what follows it. The
// donor's index is sparse, and its nearest entry may be in a file that is gone.
// On a quiet cluster, no later checkpoint would come to the rescue.
func TestWhatFollowsTheNewestSnapshotIsAlwaysOnOffer(t *testing.T) {
	env := &donorEnv{}
	n := newNode(Settings{Bounds: Bounds{PieceBytes: kib}}, env)
	n.log, n.logStart, n.durableEnd = wrappedLog(t)
	n.index.note(5, 0)
	n.newest.id = 10
	for base, wantGone := range map[uint64]bool{9: true, 10: false} {
		n.serveHistory(1, &historyRequest{ticket: 1, base: base})
		frame, err := ParseFrame(env.sent, &paxos.Decoder{})
		if err != nil {
			t.Fatal(err)
		}
		if gone := frame.body.(*historyPiece).gone; gone != wantGone {
			t.Errorf("the history after base %d is gone: %v", base, gone)
		}
	}
}
