package paxos

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
)

func FuzzFrame(f *testing.F) {
	for _, frame := range record(f).frames {
		f.Add(frame)
	}
	f.Add(append([]byte{1, 1, 1}, encode(everyMessage()...)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		var frame *Frame
		var err error
		if requireFrugal(t, data, func() { frame, err = newDecoder().Frame(data) }); err != nil {
			return
		}
		again, err := newDecoder().readMessages(wire.NewReader(encode(frame.messages...)))
		if err != nil || !reflect.DeepEqual(again, frame.messages) {
			t.Fatalf("what was accepted does not survive being written again: %v", err)
		}
	})
}

func FuzzCover(f *testing.F) {
	for _, cover := range record(f).covers {
		f.Add(cover)
	}
	f.Add(Cover{Base: 3, parts: someParts()}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		var cover Cover
		var err error
		requireFrugal(t, data, func() {
			if cover, err = ParseCover(data); err == nil {
				newTestNode(0, cover).Cover()
			}
		})
		if err != nil {
			return
		}
		if again, err := ParseCover(cover.Encode()); err != nil || !bytes.Equal(again.Encode(), cover.Encode()) {
			t.Fatalf("what was accepted does not survive being written again: %v", err)
		}
	})
}

// A log that passes its checksums and makes no sense must give an error, which
// gets the folder rebuilt. A panic would come back at every start.
func FuzzReplay(f *testing.F) {
	f.Add(record(f).log)
	f.Add(append(Founding(), encode(everyMessage()...)...))
	f.Fuzz(func(t *testing.T, log []byte) {
		requireFrugal(t, log, func() {
			AppendExcerpt(nil, log, 1, len(log))
			LastChosen(log)
			new(Outline).Add(0, log)
			n := newTestNode(0, Cover{})
			if replay(n, log) == nil {
				n.Start(0, uint64(len(log)))
				n.Tick(0)
				n.Flush()
				learnAll(n)
				n.Restate()
			}
		})
	})
}
