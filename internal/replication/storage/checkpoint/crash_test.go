// The race detector makes these ten times slower, and they start no goroutine.
// `make test-all` runs them without it.

//go:build !race

package checkpoint

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
)

// crashEverywhere fails the first disk operation of some work, then on a fresh copy
// of the disk the second, and so on. A failed sync loses its bytes for good. Then
// either the power fails or only the process, and the work is taken up again.
// Whatever the store claims to hold must be right each time, and after a last power cut.
func crashEverywhere(t *testing.T, before *node, work func(*node), done func(*node) bool) {
	const lucks = 3
	for operation := 1; ; operation++ {
		for luck := range uint64(lucks) {
			n := mustOpen(t, before.history, before.disk.Clone())
			n.disk.FailAfter(operation)
			if work(n); !n.disk.Failed() {
				if n.verify(); operation < 5 || !done(n) {
					t.Fatalf("the work ended after %d operations, and is not done", operation-1)
				}
				t.Logf("crashed at each of %d operations", operation-1)
				return
			}
			if !errors.Is(n.err, disktest.ErrCrashed) {
				t.Fatalf("operation %d failed, and the work gave %v", operation, n.err)
			}
			seen := n.View()
			if n.disk.Kill(); luck > 0 {
				n.disk.Crash(rand.New(rand.NewPCG(uint64(operation), luck)))
			}
			n = mustOpen(t, n.history, n.disk)
			n.verify()
			requireNoStepBack(t, seen, n.View())
			work(n)
			n.verify()
			if n = n.reopened(); !done(n) {
				t.Fatalf("after a crash at operation %d, the work was not finished", operation)
			}
			n.verify()
		}
	}
}

// A View is what the replica acts on, so it must be durable already.
func requireNoStepBack(t *testing.T, seen, found *View) {
	t.Helper()
	lost := found.Head.ID < seen.Head.ID || found.Head.ID == seen.Head.ID && found.Merged.ID < seen.Merged.ID
	if lost || seen.Fetching() && !found.Fetching() && found.Head.ID == seen.Head.ID && !found.Hollow {
		t.Fatalf("the store had cut %d and merge %d, and now has %d and %d, or has lost its bundles", seen.Head.ID, seen.Merged.ID, found.Head.ID, found.Merged.ID)
	}
}

func TestACrashAtEveryDiskOperationOfADelta(t *testing.T) {
	t.Parallel()
	h := newHistory(1).churn(3, 60)
	crashEverywhere(t, newNode(t, h), func(n *node) { n.follow(3) }, func(n *node) bool { return n.applied == 3 })
}

// The store is full, so each new image lies where an old one did.
func TestACrashAtEveryDiskOperationOfAMerge(t *testing.T) { crashInAMerge(t, newHistory(1)) }

func TestACrashAtEveryDiskOperationOfAMergeInRuns(t *testing.T) {
	h := newHistory(1)
	h.threads, h.each = 3, inOrder
	crashInAMerge(t, h)
}

func crashInAMerge(t *testing.T, h *history) {
	longtest.Mark(t)
	t.Parallel()
	h.fill(0, fullKeys)
	n := newNode(t, h).merge(h.last())
	at := h.churn(4, fullKeys).last()
	want := mustOpen(t, h, n.disk.Clone()).merge(at).View().Merged
	crashEverywhere(t, n.follow(at-1), func(n *node) { n.merge(at) }, func(n *node) bool { return n.View().Merged == want })
}

func TestACrashAtEveryDiskOperationOfTrimming(t *testing.T) {
	t.Parallel()
	n := newLargeNode(t)
	n.untilTrimmed()
	at := n.history.write(n.history.Perm(largeKeys)[:largeDeltaKeys]...).last()
	crashEverywhere(t, n, func(n *node) { n.follow(at) }, func(n *node) bool { return n.applied == at })
}

// Until its repair is durable a chunk is damaged, and must say so. After that it is whole.
func TestACrashAtEveryDiskOperationOfARepair(t *testing.T) {
	t.Parallel()
	h := newHistory(1).fill(0, 200)
	before, whole, damaged := newNode(t, h).merge(h.last()), 0, 0
	for operation := 1; ; operation++ {
		n := mustOpen(t, h, before.disk.Clone())
		n.rot(1)
		n.disk.FailAfter(operation)
		if n.scrub(); !n.disk.Failed() {
			break
		}
		n.disk.Crash(h.Rand)
		again, err := open(t, h, n.disk)
		if errors.Is(err, ErrDamaged) && n.manager.Totals.Repairs == 0 {
			damaged++
			continue
		}
		check(t, err)
		again.verify()
		whole++
	}
	if damaged == 0 || whole == 0 {
		t.Errorf("%d crashes left the store damaged, and %d whole", damaged, whole)
	}
}

func fetchAndInstall(donor *node) (work func(*node), done func(*node) bool) {
	return func(n *node) {
			n.fetch(donor, donor.applied)
			n.install()
		}, func(n *node) bool {
			return n.View().Head.ID == donor.applied && !n.View().Hollow
		}
}

func TestACrashAtEveryDiskOperationOfFetchingChanges(t *testing.T) {
	t.Parallel()
	h := newHistory(1).fill(0, 100)
	n := newNode(t, h).merge(h.last())
	work, done := fetchAndInstall(mustOpen(t, h, n.disk.Clone()).follow(h.churn(3, 100).last()))
	crashEverywhere(t, n, func(n *node) {
		if work(n); n.View().Hollow {
			t.Fatal("it gave up its state, with room to spare")
		}
	}, done)
}

func TestGivingUpTheOnlyCopySurvivesACrashAtEveryDiskOperation(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	h := newHistory(1).fill(0, fullKeys)
	n := newNode(t, h).merge(h.last())
	donor := mustOpen(t, h, n.disk.Clone()).merge(h.churn(60, fullKeys).last())
	work, done := fetchAndInstall(donor)
	crashEverywhere(t, n, work, done)
	if n.fetch(donor, donor.applied); !n.View().Hollow || n.View().Offer() != (Offer{}) {
		t.Error("both states fitted, or a hollow store offers something")
	}
}

func TestACrashAtEveryDiskOperationOfFoldingWhatWasFetched(t *testing.T) {
	t.Parallel()
	h := newHistory(1).fill(0, fullKeys)
	donor, n := newNode(t, h).merge(h.last()), newNode(t, h)
	folded := func(n *node) bool { return n.View().incoming[0].cut.ID > n.history.last()-2 }
	for {
		before := mustOpen(t, h, n.disk.Clone())
		if n.fetch(donor, donor.applied); folded(n) && before.View().Fetching() {
			crashEverywhere(t, before, func(n *node) { n.fetch(donor, donor.applied) }, func(n *node) bool { return n.View().Received()[0] == donor.applied })
			return
		}
		donor.follow(h.churn(1, fullKeys).last())
	}
}
