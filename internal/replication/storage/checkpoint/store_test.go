package checkpoint

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// One replica saves every cut and does nothing else. Another does everything, at
// random, and both must stay inside the bound, agree with the model, and agree on digests.
func TestAnyScheduleAgreesWithTheModel(t *testing.T) {
	t.Parallel()
	reached := map[string]int{}
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			h := newHistory(seed)
			keys := []int{40, fullKeys / 2, fullKeys, fullKeys}[seed%4]
			steady, busy := newNode(t, h), newNode(t, h)
			for range 60 {
				steady.follow(h.churn(1+h.IntN(4), keys).last())
				busy = busy.doAnything(steady, keys, reached)
				busy.verify()
			}
			steady.verify()
			reached["merged without the others"] += steady.reached["merged without the others"]
		})
	}
	for _, path := range []string{"merged without the others", "compared digests", "was hollow", "installed", "repaired"} {
		if reached[path] == 0 {
			t.Errorf("no replica %s", path)
		}
	}
}

func (n *node) doAnything(peer *node, keys int, reached map[string]int) *node {
	h := n.history
	switch choice := h.IntN(8); {
	case n.View().Hollow || choice == 0:
		for range h.IntN(40) {
			n.fetchOne(peer, peer.applied)
		}
		if n.View().Hollow {
			reached["was hollow"]++
		}
		if slices.Min(n.View().Received()) == peer.applied && n.applied < peer.applied {
			n.install()
			n.verify()
			reached["installed"]++
			return n.reopened()
		}
	case choice == 1:
		return n.reopened()
	case choice == 2:
		at := h.churn(1, keys).last()
		if n.merge(at); n.View().Merged != peer.merge(at).View().Merged || n.View().Merged.ID != at {
			n.t.Fatalf("at %d, one replica has merged %x and another %x", at, n.View().Merged, peer.View().Merged)
		}
		reached["compared digests"]++
	case choice == 3 && keys > 100 && n.applied > 20:
		n.merge(h.churn(1, keys).last()) // a repair needs some room
		peer.follow(h.last())
		n.rot(h.IntN(n.Chunks / 2))
		n.scrub()
		reached["repaired"] += int(n.manager.Totals.Repairs)
	case choice == 4:
		for range h.IntN(30) {
			n.step()
			n.machine.Sweep()
		}
	case choice == 5:
		n.follow(peer.applied)
	}
	return n
}

func TestAnIdleStoreWritesOnlyItsCatalog(t *testing.T) {
	t.Parallel()
	h := newHistory(1).fill(0, fullKeys)
	n := newNode(t, h).merge(h.last())
	n.follow(h.write().last())
	segments, file := len(n.View().current), fileOf(t, n.disk, dataName)
	for range 200 {
		n.follow(h.write().last())
		n.step()
	}
	n.scrub()
	if n.verify(); len(n.View().current) != segments || fileOf(t, n.disk, dataName) != file || n.manager.Due() == NeedCheckpoint {
		t.Errorf("%d segments have become %d, or the state file has changed, or a merge is due", segments, len(n.View().current))
	}
}

func fileOf(t *testing.T, folder disk.Folder, name string) string {
	file, err := folder.Open(name)
	check(t, err)
	size, err := file.Size()
	check(t, err)
	data := make([]byte, size)
	check(t, disk.ReadFull(file, data, 0))
	return string(data)
}

func TestTinyDeltasDoNotGrowTheCatalog(t *testing.T) {
	t.Parallel()
	h := newHistory(1)
	n := newNode(t, h)
	for range 500 {
		n.follow(h.write(1).write().last())
		n.step()
	}
	n.verify()
}

// Over months, every chunk has its turn at holding a busy key.
func TestPastBurstsKeepNoMemory(t *testing.T) {
	t.Parallel()
	const burst = 1000
	h := newHistory(1)
	n := newNode(t, h)
	for key := range 100 {
		n.follow(h.write(slices.Repeat([]int{key}, burst)...).last())
	}
	n.verify()
	kept := 0
	for _, places := range n.manager.listed {
		kept += cap(places)
	}
	if kept > 4*burst {
		t.Errorf("it keeps room for %d changes, and no delta had more than %d", kept, burst)
	}
}

// Each transfer that begins and comes to nothing ends a merge that has taken blocks.
func TestSuspendedMergesGiveTheirRoomBack(t *testing.T) {
	t.Parallel()
	h := newHistory(1).fill(0, fullKeys)
	n := newNode(t, h).merge(h.last())
	h.churn(1, fullKeys)
	n.apply()
	n.cut(true)
	for range 100 {
		n.manager.beginMerge(false)
		m := n.manager.merge
		check(t, errors.Join(m.add(n.Store, make([]byte, 600)), m.writer.flush(0)))
		n.manager.Suspend()
		n.requireBound()
	}
	n.merge(h.last()).verify()
}

func TestAnyHarmIsFoundOrHarmless(t *testing.T) {
	t.Parallel()
	h := newHistory(1).write(1, 2, 3).write(2, 4).write(5)
	n, found := newNode(t, h).merge(2).follow(3), 0
	for harm, folder := range disktest.Harms(t, n.disk) {
		harmed, err := open(t, h, folder)
		switch {
		case errors.Is(err, ErrDamaged):
			found++
		case err != nil || harmed.applied != 3:
			t.Fatalf("with %s: %v", harm, err)
		default:
			harmed.verify()
		}
	}
	if found == 0 {
		t.Error("no harm was found")
	}
}

func FuzzCatalog(f *testing.F) {
	h := newHistory(1).fill(0, 60).churn(3, 60)
	donor, n := newNode(f, h).follow(h.last()), newNode(f, h).merge(2).follow(3)
	n.fetchOne(donor, h.last())
	f.Add(n.View().encode(true))
	f.Fuzz(func(t *testing.T, catalog []byte) {
		folder := n.disk.Clone()
		check(t, disk.WriteAtomic(folder, catalogName, catalog))
		opened, err := open(t, h, folder)
		if err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, disk.ErrVersion) {
			t.Fatal(err)
		}
		if err == nil {
			opened.View().Offer()
		}
	})
}

func TestALoadGoesInPartsAndEndsAtTheFirstThatIsRefused(t *testing.T) {
	t.Parallel()
	h := newHistory(1).fill(0, fullKeys)
	n, machine, errFull := newNode(t, h).merge(h.last()), quota.NewMachine(machineConfig), errors.New("full")
	n.LoadBytes, n.CheckLoad = 2<<10, func(m *quota.Machine) error {
		if m.Keys() > fullKeys/4 {
			return errFull
		}
		return nil
	}
	if err := n.Load(machine, inOrder); err != errFull || machine.Keys() > fullKeys/3 {
		t.Errorf("it loaded %d keys: %v", machine.Keys(), err)
	}
}
