package checkpoint

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// Some chunks stopped at a checkpoint on their way, and others went past it. No
// merge can go there, and trying would keep the replica from any other.
func TestAFetchedStateIsNotMergedToACutThatSomeChunksSkipped(t *testing.T) {
	t.Parallel()
	h := newHistory(1).fill(0, 100)
	donor, n := newNode(t, h).follow(h.last()), newNode(t, h)
	n.fetch(donor, donor.applied)
	h.churn(2, 100)
	donor.apply()
	donor.cut(true)
	n.fetchOne(donor, donor.applied)
	n.fetch(donor.follow(h.last()), donor.applied)
	n.install()
	n = n.reopened()
	n.stepWhile(n.manager.merging)
	if n.verify(); !n.manager.DigestUnchecked() {
		t.Error("it does not ask for a checkpoint at which to compare its state")
	}
}

// A merge frees deltas only at its end, so it needs room for all that they add.
func TestAFetchedStateHasRoomForItsMerge(t *testing.T) {
	t.Parallel()
	for _, withOwnState := range []bool{false, true} {
		h := newHistory(1).fill(0, 30)
		donor, n := newNode(t, h).merge(1), newNode(t, h)
		if withOwnState {
			n.merge(1)
		}
		for keys := 30; keys < 2*fullKeys; keys += 30 {
			if keys < fullKeys {
				h.fill(keys, keys+30)
			} else {
				h.churn(1, fullKeys)
			}
			n.fetch(donor.follow(h.last()), donor.applied)
			installed := mustOpen(t, h, n.disk.Clone())
			installed.install()
			installed = installed.reopened()
			installed.manager.beginMerge(true)
			installed.stepWhile(installed.manager.merging)
			installed.verify()
		}
	}
}

func TestABundleIsNoLargerThanASegment(t *testing.T) {
	t.Parallel()
	h := newHistory(1).fill(0, fullKeys)
	donor := newNode(t, h).merge(h.last())
	bundle, _, err := donor.NewReader().Bundle(Want{End: options.Chunks, Until: h.last()}, 1<<20)
	if check(t, err); int64(len(bundle)) > options.MergeBytes()/2 {
		t.Errorf("a bundle of %d bytes, and room for a merge of %d", len(bundle), options.MergeBytes())
	}
}

func TestAStateThatCannotFitIsRefused(t *testing.T) {
	t.Parallel()
	h := newHistory(1).fill(0, fullKeys)
	donor, n := newNode(t, h).merge(h.last()), newNode(t, h)
	n.Bytes /= 2
	if n.fetch(donor, h.last()); n.err == nil || n.View().Fetching() {
		t.Error("it fitted, or the next start will be stuck with the same bundles")
	}
}

// sealed gives any bytes a bundle's checksum.
func sealed(body []byte) []byte {
	return append(binary.LittleEndian.AppendUint64(nil, xxh3.Hash(body)), body...)
}

// Loading takes it on trust that no name comes twice, and would never end.
func TestABundleThatRepeatsANameIsRefused(t *testing.T) {
	t.Parallel()
	entry := (&entry.Entry{Kind: record.KindCounter, Key: []byte("k")}).Append(nil)
	for copies, want := range map[int]error{1: nil, 2: ErrBundle} {
		var w wire.Writer
		of := span{end: 1, cut: Cut{ID: 1}}
		of.write(&w)
		of.cut.write(&w)
		w.Bytes(Compress(nil, bytes.Repeat(entry, copies)))
		if err := newNode(t, newHistory(1)).NewReader().Receive(sealed(w)); err != want {
			t.Errorf("%d copies: %v", copies, err)
		}
	}
}

func FuzzBundle(f *testing.F) {
	h := newHistory(1).churn(3, 60)
	donor, before := newNode(f, h).follow(3), newNode(f, h).follow(1)
	before.fetch(donor, 2)
	for _, want := range []Want{{0, 8, 0, 3}, {0, 64, 2, 3}, {60, 64, 1, 3}} {
		bundle, _, err := donor.NewReader().Bundle(want, 1<<20)
		check(f, err)
		f.Add(bundle[8:], want.First, want.End, want.Since, want.Until)
	}
	f.Fuzz(func(t *testing.T, body []byte, first, end int, since, until uint64) {
		if _, _, err := donor.NewReader().Bundle(Want{max(first, 0), end, since, until}, 1<<20); err != nil && err != ErrGone {
			t.Fatal(err)
		}
		n := mustOpen(t, h, before.disk.Clone())
		if n.NewReader().Receive(sealed(body)) != nil {
			return
		}
		// Whatever was taken in can be folded, and then loads or counts as damage.
		check(t, n.NewReader().foldIncoming())
		if at := n.View().Received(); slices.Min(at) == slices.Max(at) && n.View().Fetching() {
			n.install()
		}
		if _, err := open(t, h, n.disk); err != nil && !errors.Is(err, ErrDamaged) {
			t.Fatal(err)
		}
	})
}

func TestABundleOverAGapIsIgnored(t *testing.T) {
	t.Parallel()
	h := newHistory(1).churn(3, 100)
	donor, n := newNode(t, h).follow(3), newNode(t, h).follow(1)
	n.receive(donor, Want{End: 8, Since: 2, Until: 3})
	if n.verify(); n.View().Fetching() {
		t.Error("it was taken in")
	}
}

// An offer is old by the time that it is taken up.
func TestACutThatHasGoneIsReplacedByTheNewest(t *testing.T) {
	t.Parallel()
	h := newHistory(1).churn(3, 100)
	donor, n := newNode(t, h).follow(1).merge(3), newNode(t, h)
	n.receive(donor, Want{End: 8, Until: 2})
	if n.verify(); n.View().Received()[0] != 3 {
		t.Errorf("the first chunk is at cut %d", n.View().Received()[0])
	}
}

// Nothing repairs it while the transfer lasts, so folding it again would fail for ever.
func TestRotInTheOwnStateDoesNotStopATransfer(t *testing.T) {
	t.Parallel()
	h := newHistory(1).fill(0, fullKeys)
	n := newNode(t, h).merge(h.last())
	donor := mustOpen(t, h, n.disk.Clone())
	n.rot(0)
	for !n.View().Hollow && n.err == nil {
		n.fetch(donor.follow(h.churn(1, fullKeys).last()), donor.applied)
	}
	n.install()
	n.verify()
}

// budgets adds cuts that each open a budget with ten holds, and delete an old one. Only
// digests can check such a history, since the model knows nothing of holds.
func (h *history) budgets(cuts int) *history {
	const alive = 25
	for range cuts {
		cut := int(h.write().last())
		for i := range 10 {
			hold := command.Op{Kind: command.KindReserve, Key: fmt.Append(nil, cut), Hold: keyName(10*cut + i), TTLMs: 1 << 30}
			h.commands[cut] = append(h.commands[cut], hold.Append(nil))
		}
		h.commands[cut] = append(h.commands[cut], command.Op{Kind: command.KindDel, Key: fmt.Append(nil, cut-alive)}.Append(nil))
	}
	return h
}

// requireSameState installs what has been fetched, and merges both nodes to the next cut.
func (n *node) requireSameState(donor *node) {
	n.t.Helper()
	n.install()
	check(n.t, n.err)
	next := n.history.budgets(1).last()
	if ours, theirs := n.reopened().merge(next).View().Merged, donor.merge(next).View().Merged; ours != theirs || ours.ID != next {
		n.t.Errorf("it has merged %v, and its donor %v", ours, theirs)
	}
}

// No delta removes the holds of a key that was deleted. Here five times the store's size are
// dropped during a transfer, whose chunks are never all at one cut until the end.
func TestDroppedHoldsDoNotFillATransfer(t *testing.T) {
	t.Parallel()
	h := newHistory(1).budgets(30)
	donor, n := newNode(t, h).merge(h.last()), newNode(t, h)
	n.fetch(donor, h.last())
	for round := range 400 {
		donor.follow(h.budgets(1).last())
		for first := round % 2 * n.Chunks / 2; first < (round%2+1)*n.Chunks/2 && n.err == nil; first += 8 {
			n.receive(donor, Want{First: first, End: first + 8, Since: n.View().Received()[first], Until: h.last()})
		}
		if check(t, n.err); slices.Contains(n.View().Received(), 0) {
			t.Fatalf("in round %d it has had to drop chunks", round)
		}
	}
	n.fetch(donor, h.last())
	n.requireSameState(donor)
}

// Keys that are newer than the holds may be forgotten again, and those that are older have not heard of all.
func TestAFoldKeepsTheHoldsThatItsKeysCannotSpeakFor(t *testing.T) {
	t.Parallel()
	for _, newerHalf := range []int{0, 1} {
		h := newHistory(1).budgets(30)
		donor, n := newNode(t, h).merge(30), newNode(t, h)
		n.fetch(donor, 30)
		ahead := mustOpen(t, h, donor.disk.Clone()).follow(h.budgets(3).last())
		for chunk := newerHalf * n.Chunks / 2; chunk < (newerHalf+1)*n.Chunks/2; chunk++ {
			n.receive(ahead, Want{First: chunk, End: chunk + 1, Since: 30, Until: 33})
		}
		check(t, n.NewReader().foldIncoming())
		if newerHalf == 1 {
			n.fetch(ahead, 33)
			n.requireSameState(ahead)
			continue
		}
		check(t, n.ForgetAfter(30))
		n.fetch(donor, 30)
		n.install()
		// The later cuts would delete the budgets in question, so the state itself is compared.
		if ours, theirs := n.reopened().machine.SavedBytes(), mustOpen(t, h, donor.disk.Clone()).machine.SavedBytes(); ours != theirs {
			t.Errorf("its state has %v, and its donor's %v", ours, theirs)
		}
	}
}

// Holds give way to keys, so the new keys do not fit beside the old holds.
func TestChunksOfDifferentCutsThatDoNotFitAreFetchedAgain(t *testing.T) {
	t.Parallel()
	h := newHistory(1).budgets(30)
	donor, n := newNode(t, h).merge(30), newNode(t, h)
	n.fetch(donor, 30)
	cut := h.write().last()
	for budget := range 31 {
		h.commands[cut] = append(h.commands[cut], command.Op{Kind: command.KindDel, Key: fmt.Append(nil, budget)}.Append(nil))
	}
	donor.merge(cut).machine.SweepAll() // as a bounded machine would, before it took the keys
	donor.merge(h.fill(0, fullKeys).last())
	n.fetch(donor, h.last())
	n.requireSameState(donor)
}
