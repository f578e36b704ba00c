package checkpoint

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// A backup asks for a checkpoint at any moment. Clients must not pay for its haste.
func TestAnAwaitedCheckpointIsNeverUrgent(t *testing.T) {
	n := newNode(t, newHistory(1).churn(2, fullKeys/3))
	k, run := n.manager, n.manager.Go
	k.DeltaLogBytes, k.ChangesBytes = 1<<30, changesBytes*4
	k.Go = func(urgent bool, work func() error, done func()) {
		if urgent {
			t.Fatal("a step was urgent")
		}
		run(urgent, work, done)
	}
	advanceWhile := func(unfinished func() bool, tick bool) {
		for i := 0; i < 1000 && unfinished(); i++ {
			if tick {
				n.now += 1e9
			}
			k.Advance(n.now, LogState{End: 2, Durable: 2}, false)
		}
	}
	for range 2 { // the second checkpoint finds the merge to the first under way
		n.apply()
		k.Cut(n.applied, []byte("cover"), true, 1, 2)
		advanceWhile(k.Saving, true)
		advanceWhile(k.merging, false)
	}
	if merged := n.View().Merged.ID; merged == 2 {
		t.Fatalf("merged up to %d in no time, though nobody here waits for it", merged)
	}
	k.Await(1)
	if advanceWhile(k.merging, false); n.View().Merged.ID != 2 {
		t.Errorf("the awaited merge paused at %d", n.View().Merged.ID)
	}
}

// Time passes only in small ticks here, and the merge has no other reason to go on.
func TestAnAwaitedMergeKeepsToItsPaceWhileCommandsCome(t *testing.T) {
	t.Parallel()
	if times := paceOfAnAwaitedMerge(t, 1); times < 3 || times > 4.2 {
		t.Errorf("it merged at %.1f times the least pace", times)
	}
}

func TestAnAwaitedMergeRunsFreelyOnceCommandsHaveStopped(t *testing.T) {
	t.Parallel()
	if times := paceOfAnAwaitedMerge(t, 0); times < 6 {
		t.Errorf("it merged at %.1f times the least pace", times)
	}
}

// paceOfAnAwaitedMerge is in times the least. The machine has unsaved changes, and the log grows by some bytes with each tick.
func paceOfAnAwaitedMerge(t *testing.T, loggedBytes uint64) float64 {
	n := newLargeNode(t)
	k := n.manager
	k.Await(n.checkpoint(largeKeys))
	n.applyLargeDelta()
	began, bytes := n.now, newMerge(n.View(), n.View().Head).totalBytes
	for end := uint64(2); k.merging(); end += loggedBytes {
		n.now += 10 * time.Millisecond
		k.Advance(n.now, LogState{End: end, Durable: 2}, false)
	}
	return float64(bytes) / (n.now - began).Seconds() / float64(k.BytesPerSecond)
}

// On crowded cores any step takes a whole turn, however small it is.
func TestAnAwaitedMergeDoesNotCrawlThroughItsTurns(t *testing.T) {
	t.Parallel()
	if rested := restOfAnAwaitedMerge(t, stride{}); rested > time.Second/2 {
		t.Errorf("it rested for %v", rested)
	}
}

// The work itself slows the log's syncs there, as it does on a slow disk.
func TestAnAwaitedMergeThatSlowsTheLogDoesNotCrawlEither(t *testing.T) {
	t.Parallel()
	slowed := stride{calm: time.Millisecond, met: 3 * time.Millisecond, shortenedBytes: usualStepBytes - leastStepBytes}
	if bytes := slowed.hurriedBytes(); bytes != leastStepBytes {
		t.Errorf("it takes steps of %d bytes", bytes)
	}
	if rested := restOfAnAwaitedMerge(t, slowed); rested > time.Second/2 {
		t.Errorf("it rested for %v", rested)
	}
}

// A slow disk feels only what is written, so a state that compresses need not be held to half of the least pace.
func TestAnAwaitedMergeThatWritesLittleMakesUpItsLag(t *testing.T) {
	t.Parallel()
	n := newLargeNode(t)
	k := n.manager
	k.BytesPerSecond = 16 << 20
	p := pace{at: k.clock, writtenBytes: n.WrittenBytes()}
	k.Await(n.View().Head.ID)
	k.now += time.Second
	if !k.crawls(&p, 10<<20) {
		t.Error("it waits for its turn, 6 MiB behind, though it has written nothing")
	}
	if p.writtenBytes -= 8 << 20; k.crawls(&p, 10<<20) {
		t.Error("it waits for no turn, though it has written 8 MiB in a second")
	}
}

// restOfAnAwaitedMerge has five replicas take turns, and each step last for one of those.
func restOfAnAwaitedMerge(t *testing.T, s stride) (rested time.Duration) {
	n := newLargeNode(t)
	k := n.manager
	k.BytesPerSecond = 16 << 20
	k.Seat = func() Seat { return Seat{Among: 5, Time: n.now} }
	k.Await(n.checkpoint(largeKeys))
	n.applyLargeDelta()
	run := k.Go
	k.Go = func(urgent bool, work func() error, done func()) {
		rested -= timeouts.CleanupTurn
		run(urgent, work, done)
	}
	k.stride = s
	for end := uint64(2); k.merging(); end++ {
		n.now, rested = n.now+timeouts.CleanupTurn, rested+timeouts.CleanupTurn
		k.Advance(n.now, LogState{End: end, Durable: end}, false)
	}
	return rested
}

// Each step at low priority takes an hour here, as if other programs had the cores.
func TestAnAwaitedCheckpointDoesNotStarve(t *testing.T) {
	for _, awaited := range []bool{false, true} {
		n := newNode(t, newHistory(1).churn(2, fullKeys/3))
		k, run, slowSteps := n.manager, n.manager.Go, 0
		k.DeltaLogBytes, k.BytesPerSecond = 1<<30, 1<<20
		k.Go = func(urgent bool, work func() error, done func()) {
			if !urgent {
				n.now, slowSteps = n.now+time.Hour, slowSteps+1
			}
			run(urgent, work, done)
		}
		if n.apply(); awaited {
			k.Await(0)
		}
		k.Cut(n.applied, []byte("cover"), true, 1, 2)
		for i := 0; i < 1000 && (k.Saving() || k.merging()); i++ {
			k.Advance(n.now, LogState{End: 2, Durable: 2}, false)
		}
		// The delta and the merge each find out by their first step.
		if n.View().Merged.ID != 1 || (slowSteps <= 2) != awaited {
			t.Errorf("awaited %t: it merged up to %d, with %d steps at low priority", awaited, n.View().Merged.ID, slowSteps)
		}
	}
}

// A full store lists a hundred thousand sections, and the loop asks these questions in every turn.
func TestATurnGoesBySumsAndReadsNoListOfSegments(t *testing.T) {
	t.Parallel()
	n := newLargeNode(t)
	k := n.manager
	for k.pressure() < checkpointPressure {
		n.applyLargeDelta()
		n.cut(false)
	}
	n.applyLargeDelta()
	n.cut(true)
	n.step()
	if k.merge == nil {
		t.Fatal("no merge is under way")
	}
	k.Go = func(bool, func() error, func()) { k.busy = false }
	turn := func() []any {
		k.Advance(n.now, LogState{End: 2, Durable: 2}, false)
		return []any{k.Due(), k.Status(), k.Pressed(), k.DigestUnchecked(), k.nextMerge().ID, k.mergeShare()}
	}
	want, blind := turn(), *n.View()
	blind.current = make(layers, len(blind.current)) // to look at any of them panics
	n.view.Store(&blind)
	if got := turn(); !slices.Equal(got, want) {
		t.Errorf("it answers %v, and with the list %v", got, want)
	}
}

// A peer that fetches the state must apply all the log that has followed the head.
func TestTheHeadIsKeptFreshWhileAPeerFetches(t *testing.T) {
	t.Parallel()
	const usualLog = 1000
	n := newLargeNode(t)
	k, end, cutAt := n.manager, uint64(2), map[uint64]uint64{n.applied: 2}
	k.DeltaLogBytes, k.ChangesBytes, k.BytesPerSecond = usualLog, 1<<30, 1
	// oldestHead has the log grow twice as it usually does between two cuts, in so long each, and watches the second time.
	oldestHead := func(usualTime time.Duration) (logBytes uint64) {
		for i := range 2 * usualLog {
			n.now, end = n.now+usualTime/usualLog, end+1
			if k.Advance(n.now, LogState{End: end, Durable: end}, false); k.Due() == NeedDelta {
				n.applyLargeDelta()
				k.Cut(n.applied, []byte("cover"), false, end-1, end)
				cutAt[n.applied] = end
			}
			if i >= usualLog {
				logBytes = max(logBytes, end-cutAt[n.View().Head.ID])
			}
		}
		return logBytes
	}
	usual := oldestHead(4 * time.Second)
	k.KeepFresh(n.now + 8*time.Second)
	if fresh := oldestHead(4 * time.Second); fresh > usual/3 {
		t.Errorf("the head was %d bytes of log old, and is usually %d", fresh, usual)
	}
	if later := oldestHead(4 * time.Second); later < usual/2 {
		t.Errorf("after the fetch the head was only %d bytes of log old, and is usually %d", later, usual)
	}
	k.KeepFresh(n.now + time.Hour)
	if quick := oldestHead(timeouts.FreshCut / 2); quick < usual*9/10 {
		t.Errorf("cuts that were frequent anyway came sooner: the head was %d bytes of log old, and is usually %d", quick, usual)
	}
}
