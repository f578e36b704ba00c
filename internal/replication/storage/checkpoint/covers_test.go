package checkpoint

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
)

// When a history forgets its oldest terms, the head's cover no longer ends as the earlier cuts' do.
func TestCutsKeepALongEndOnceThoughTheHeadLacksIt(t *testing.T) {
	const cuts = 100
	for endBytes, mostEach := range map[int]int{2000: 50, 200: 50} {
		var w wire.Writer
		var written []Cut
		head, previous := Cut{Cover: []byte("head")}, Cut{}
		for id := range uint64(cuts) {
			cut := Cut{ID: id, Cover: slices.Concat([]byte{byte(id)}, bytes.Repeat([]byte{0xff}, endBytes))}
			cut.writeBeside(&w, &head, &previous)
			var unchained wire.Writer
			if cut.writeBeside(&unchained, &head, &Cut{}); unchained[len(unchained)-1] > 1 {
				t.Fatalf("with an end of %d bytes, format 7 would get the flags %d", endBytes, unchained[len(unchained)-1])
			}
			written, previous = append(written, cut), cut
		}
		if len(w) > cuts*mostEach {
			t.Errorf("%d cuts that end alike in %d bytes take %d", cuts, endBytes, len(w))
		}
		r, cut := wire.NewReader(w), Cut{}
		for _, want := range written {
			if cut = readCutBeside(r, &head, &cut); r.Err() != nil || !bytes.Equal(cut.Cover, want.Cover) {
				t.Fatalf("cut %d came back with %d bytes of cover: %v", want.ID, len(cut.Cover), r.Err())
			}
		}
	}
}

// Each Join changes the end of a group's cover, so that the catalog cannot share its long middle.
func TestLongCoversKeepTheCatalogInItsRoom(t *testing.T) {
	t.Parallel()
	h := newHistory(1)
	n := newNode(t, h)
	for round := range 100 {
		h.write(1)
		n.apply()
		n.manager.Cut(n.applied, append(make([]byte, 300), byte(round)), n.manager.Due() == NeedCheckpoint, 1, 2)
		n.stepWhile(n.manager.Saving)
		n.stepWhile(n.manager.merging)
		if listed := len(n.View().spares) + n.View().deltas; len(n.View().encode(true)) > 3*n.maxDeltas()*200 {
			t.Fatalf("the catalog has %d bytes for %d deltas", len(n.View().encode(true)), listed)
		}
	}
}
