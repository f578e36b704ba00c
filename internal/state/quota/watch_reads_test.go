package quota

import (
	"fmt"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/txn"
)

// readsOfKeyA is what a client could learn of the key at a time, and its version then. It asks a copy of the machine.
func readsOfKeyA(t *testing.T, m *Machine, now command.Time) (reads string, version command.Version) {
	twin := twinOf(t, m)
	defer twin.Close()
	twin.store.Hash(&twin.store.PartKey, record.SpaceKeys, []byte("a"))
	now = max(now, twin.store.TimeOfKey([]byte("a")), twin.store.Clock) + txn.RemovalStep // so that all have one time
	twin.txn.Stamp = now
	version = twin.txn.Version(&twin.store.PartKey)
	apply(twin, parse("plan set look 1000 9 month1"), now) // a plan is no part of the key
	look, _ := apply(twin, parse("spend 0 a=look"), now).Spent()
	return fmt.Sprint(apply(twin, parse("multi type a; get a"), now), look.Available), version
}

// Every plan is monthly, since the end of a period is no write, just as a bucket's refill is none.
func TestAWatchEndsWheneverAReadOfItsKeyWouldChange(t *testing.T) {
	t.Parallel()
	kept := 0
	for seed := range uint64(*seeds / 8) {
		w, m, now := newBatchedWorld(seed+firstSeedWithPlans*min(seed%4, 1)), NewMachine(worldConfig), epoch
		apply(m, parse("plan set a 8 2 month1"), now)
		apply(m, parse("plan set b 30 2 month1"), now)
		var history []command.Command
		step := func() {
			if e := w.event(); unnumbered(e.command).Kind() != command.KindPlan {
				e.applyTo(m)
				history, now = append(history, e.command), max(now, e.stamp)
			}
		}
		for range w.IntN(12) {
			step()
		}
		watched := versionOf(t, m, pick(w.world, "watch a 0", "watch a 1"), now)
		before, _ := readsOfKeyA(t, m, now)
		for range 12 {
			step()
			reads, version := readsOfKeyA(t, m, now)
			if version != watched {
				break
			}
			if kept++; reads != before {
				t.Fatalf("seed %d: the watch goes on, though %s has become %s after %v", seed, before, reads, history)
			}
		}
	}
	if kept < 500 {
		t.Errorf("only %d watches outlived a command", kept)
	}
}
