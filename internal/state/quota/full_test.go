package quota

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/state/collection"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/draft"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
)

// slideList takes some entries off the front of a list and adds equal ones at its end. It returns the room that this needed.
func slideList(t *testing.T, m *Machine, dropped, added, serial int) store.Need {
	t.Helper()
	key := []byte("log")
	d := startOn(draft.New(), m, epoch, key)
	list, _ := listIn(d, key)
	list.Apply(collection.Edit{To: dropped})
	list.Apply(collection.Edit{From: list.Len(), To: list.Len(), With: slices.Repeat([]collection.Entry{{Name: fmt.Appendf(nil, "%015d", serial)}}, added)})
	return commitList(t, m, d, key, list)
}

func commitList(t *testing.T, m *Machine, d *draft.Draft, key []byte, list *collection.Collection) store.Need {
	t.Helper()
	d.Collections.Put(key, record.KindList, list.Pages(), 0)
	commit, fits := d.Commit(nil, command.Op{Kind: command.KindDel, Key: key}.Append(nil), nil)
	needed := m.finder.Find(nil, commit, epoch).Greatest()
	if !fits || apply(m, commit, epoch).NeedsRunner() {
		t.Fatalf("a commit of %d bytes failed", len(commit))
	}
	return needed
}

func TestALogOfEqualEntriesSlidesAndShrinksWithoutRoom(t *testing.T) {
	m := NewMachine(capacity.Config{Chunks: 2, OffHeap: true})
	defer m.Close()
	for serial := range 4 {
		slideList(t, m, 0, 2000, serial)
	}
	for step := range 319 {
		if slideList(t, m, 50, 50*int(record.OneIf(step < 160)), 10+step) != store.NeedNothing {
			t.Fatalf("step %d needs room", step)
		}
	}
}

// moveEntries does what ZINCRBY does, to a collection whose pages are all full at first.
func moveEntries(t *testing.T, entries int) error {
	m, key, half := NewMachine(capacity.Config{Chunks: 2, OffHeap: true}), []byte("log"), entries/2
	defer m.Close()
	for serial := range entries / 50 {
		slideList(t, m, 0, 50, serial)
	}
	for move := range 2000 {
		d := startOn(draft.New(), m, epoch, key)
		d.Collections.PackPages(true)
		list, _ := listIn(d, key)
		from, to := move*397%(half-100), half+move*631%(half-100)
		list.Apply(collection.Edit{From: from, To: from + 1}, collection.Edit{From: to, To: to, With: []collection.Entry{{Name: fmt.Appendf(nil, "%015d", move)}}})
		if commitList(t, m, d, key, list) != store.NeedNothing {
			return fmt.Errorf("move %d needs room", move)
		}
		if stored, _ := listIn(startOn(draft.New(), m, epoch, key), key); !slices.Equal(collection.Join(stored.Pages()), collection.Join(list.Pages())) {
			t.Fatalf("move %d has stored other entries", move)
		}
	}
	return nil
}

func TestMovingAnEntryOfALargeCollectionNeedsNoRoom(t *testing.T) {
	if err := moveEntries(t, 5000); err != nil {
		t.Error(err)
	}
}

// Its spare room is spread over more pages than one commit can write.
func TestMovingAnEntryOfAVeryLargeCollectionNeedsNoRoom(t *testing.T) {
	knownbug.Expect(t, "K41", `^move \d{3,} needs room`, func() error { return moveEntries(t, 20_000) })
}

func TestALogOfFormat7NeedsNoMoreRoomInALaterOne(t *testing.T) {
	m := NewMachine(capacity.Config{Chunks: 2, OffHeap: true})
	defer m.Close()
	m.SetFormat(format.First)
	whole := collection.Open(collection.Names, nil)
	whole.Apply(collection.Edit{With: slices.Repeat([]collection.Entry{{Name: fmt.Appendf(nil, "%015d", 0)}}, 900)})
	d := startOn(draft.New(), m, epoch, []byte("log"))
	d.Put([]byte("log"), record.KindList, collection.Join(whole.Pages()), 0) // as format 7 stored every list
	commit, _ := d.Commit(nil, parse("del log"), nil)
	apply(m, commit, epoch)
	m.SetFormat(format.Supported.Newest)
	before := m.Footprint()
	if slideList(t, m, 1, 0, 0) != store.NeedNothing {
		t.Error("a removal needs room")
	}
	if slideList(t, m, 0, 1, 1); m.Footprint() != before {
		t.Errorf("at its old size it takes %v, and took %v", m.Footprint(), before)
	}
	for serial := range 10 { // to more than one value holds
		slideList(t, m, 0, 400, serial)
	}
}

func TestNewKeysThatArriveTogetherLockNoCustomerOut(t *testing.T) {
	for gap := int64(100); gap < 600; gap += 50 {
		l := newTenantsLanes(sharing(testShareBytes, "a:"))
		l.do(parse("plan set p 1000 0 month1"))
		l.do(parse("spend 1 a:customer=p"))
		for i := 0; l.usedBytes(0) < testShareBytes-gap-100; i++ {
			l.do(parse(fmt.Sprintf("set a:%d 1", i)))
		}
		l.passTime(6 * command.Second)
		for i := range 40 * len(l.admissions) {
			l.offer(i%len(l.admissions), parse(fmt.Sprintf("set a:last:%d 1", i)))
		}
		l.land()
		if reply := l.do(parse("spend 1 a:customer=p")); reply.Code() != 0 {
			t.Errorf("with %d bytes beyond the share, the customer gets %v", l.usedBytes(0)-testShareBytes, reply)
		}
	}
}
