package quota

import (
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/eval"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/room"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/txn"
)

func versionOf(t *testing.T, m *Machine, line string, stamp command.Time) command.Version {
	t.Helper()
	reply := apply(m, parse(line), stamp)
	version, ok := reply.Version()
	if !ok {
		t.Fatalf("%s gave %v", line, reply)
	}
	return version
}

// contentsAt is what a key holds, whatever its time or its mark.
func contentsAt(m *Machine, key string, stamp command.Time) int64 {
	return valuesAt(m, stamp, eval.Reads{{Kind: command.KindExpectKey, Key: []byte(key)}})[0]
}

// writesKeyA reports a write that may have left the value as it was.
func writesKeyA(e event, reply command.Reply) bool {
	op, single := e.command.Op()
	return single && e.command.Kind() != command.KindNumbered && string(op.Key) == "a" &&
		(op.Kind == command.KindAdd || op.Kind == command.KindSet) && reply.String() == "OK"
}

func TestAVersionNeverComesBack(t *testing.T) {
	t.Parallel()
	kept, undone := 0, 0
	for seed := range worldSeeds(*seeds / 4) {
		w, m := newWorld(seed), NewMachine(worldConfig)
		for range w.IntN(12) {
			w.event().applyTo(m)
		}
		watched := versionOf(t, m, pick(w, "watch a 0", "watch a 1"), w.stamp())
		first, changed := contentsAt(m, "a", 0), false
		for range 12 {
			e := w.event()
			reply := e.applyTo(m)
			same := contentsAt(m, "a", 0) == first
			changed = changed || !same || writesKeyA(e, reply)
			if w.IntN(6) == 0 {
				m = restore(t, worldConfig, stateOf(m))
			}
			m.Sweep()
			m.store.Hash(&m.store.PartKey, record.SpaceKeys, []byte("a"))
			if m.txn.Stamp = 0; m.txn.Version(&m.store.PartKey) == watched && changed {
				t.Fatalf("seed %d: after %v the key has changed, and still has version %v", seed, e.command, watched)
			}
			kept, undone = kept+int(record.OneIf(m.txn.Version(&m.store.PartKey) == watched)), undone+int(record.OneIf(changed && same))
		}
	}
	if kept < 1000 || undone < 1000 {
		t.Errorf("only %d versions were kept, and %d changes undone", kept, undone)
	}
}

// All of these come at the instant of the agreed clock, where no stamp tells them apart.
func TestWhatChangesAVersion(t *testing.T) {
	for _, c := range []struct {
		before, watch string
		between       []string
		changes       bool
	}{
		{"set k 5", "watch k 0", []string{"add k 1", "add k -1"}, true},
		{"set k 5", "watch k 0", []string{"add k 0", "watch k 1"}, true},
		{"set k 5", "watch k 0", []string{"multi set k 1; set k 5"}, true},
		{"set k 5", "watch k 0", []string{"expire k 50", "persist k"}, true},
		{"set k 5", "watch k 0", []string{"expire k 50"}, true},
		{"set k 5 50", "watch k 0", []string{"persist k"}, true},
		{"multi set k 5; reserve k h 2 50", "watch k 0", []string{"settle k h 2"}, true},
		{"get k", "watch k 1", []string{"add k 1", "del k"}, true},
		{"get k", "watch k 0", []string{"add k 1", "del k"}, true},
		{"get k", "watch k 0", []string{"window k 1 5 100", "window k 1 5 100 refund"}, true},
		{"set k 5", "watch k 0", []string{"multi get k; ttl k; debit k 0", "strict get k", "watch k 1"}, false},
		{"set k 5", "watch k 0", []string{"debit k 6", "setnx k 1", "persist k", "take k 1 5 100"}, false},
		{"take k 1 5 1000", "watch k 0", []string{"multi exists k; ttl k"}, false},
		{"take k 1 5 1000", "watch k 0", []string{"take k 0 5 1000", "take k 5 5 1000", "watch k 0"}, false},
		{"take k 1 5 1000", "watch k 0", []string{"take k 1 5 1000", "take k 1 5 1000 refund"}, true},
		{"take k 1 5 1000", "watch k 0", []string{"take k 2000000000 1000000000 1"}, true},
		{"get k", "watch k 1", []string{"del k", "debit k 1", "watch k 1"}, false},
		{"get k", "watch k 0", []string{"multi get k", "watch k 0"}, false},
		{"hold h 50 spend 5 k=p", "watch k 1", []string{"spend 0 k=p", "spend 99 k=p", "hold h 50 spend 5 k=p"}, false},
	} {
		m := NewMachine(worldConfig)
		m.Barrier(epoch)
		apply(m, parse("plan set p 9 0 1000"), epoch)
		apply(m, parse(c.before), epoch)
		watched := versionOf(t, m, c.watch, epoch)
		for _, line := range c.between {
			apply(m, parse(line), epoch)
		}
		if changed := versionOf(t, m, "watch k 0", epoch) != watched; changed != c.changes {
			t.Errorf("%s, %s, and then %q: the version changed: %v", c.before, c.watch, c.between, changed)
		}
	}
}

// A key that nobody watches has no mark to keep, and a new time on it would fail the scripts that have read it.
func TestAReadInATransactionLeavesItsKeyAsItWas(t *testing.T) {
	m := NewMachine(worldConfig)
	apply(m, parse("set k 5 100000"), epoch)
	before := m.ChangedBytes()
	if apply(m, parse("multi get k; ttl k; debit k 0; del missing"), at(1)); m.ChangedBytes() != before {
		t.Errorf("the changes grew from %d bytes to %d", before, m.ChangedBytes())
	}
}

func TestAReaderOfABucketLeavesItsVersion(t *testing.T) {
	m := NewMachine(worldConfig)
	apply(m, parse("take k 3 3 1000"), epoch)
	watched := versionOf(t, m, "watch k 0", epoch)
	inspect := command.Op{Kind: command.KindInspect, Key: []byte("k"), Limit: 3, PeriodMs: 1000}.Append(nil)
	if reply := apply(m, inspect.Strict(), at(700)).String(); !strings.Contains(reply, `"remaining" 2`) {
		t.Fatalf("it saw %s", reply)
	}
	m = restore(t, worldConfig, snapshot(m))
	if got := versionOf(t, m, "watch k 0", at(1)); got != watched {
		t.Errorf("the version went from %v to %v", watched, got)
	}
	if reply := apply(m, parse("take k 2 3 1000"), at(1)).String(); !strings.HasPrefix(reply, "[1 0 ") {
		t.Errorf("a take with an earlier stamp gave %s, after a reader had seen two tokens", reply)
	}
}

func TestNothingThatAReaderSendsChangesAVersion(t *testing.T) {
	t.Parallel()
	watchedKinds := map[record.Kind]int{}
	for seed := range worldSeeds(2500) {
		w, m := newWorld(seed), NewMachine(worldConfig)
		for range w.IntN(12) {
			w.event().applyTo(m)
		}
		apply(m, parse(pick(w, "get a", "take a 1 3 100", "window a 1 3 100")), w.stamp())
		watched, stamp := versionOf(t, m, "watch a 1", w.stamp()), w.stamp()
		read := w.valid(func() command.Command {
			c := w.op(pick(w, command.KindInspect, command.KindInspect, command.KindGet, command.KindPTTL, command.KindWatch))
			return pick(w, c, c.Strict(), groupOf(command.KindMulti, c, w.op(command.KindGet)))
		})
		var c record.Cell
		m.txn.Stamp = eval.TimeOfReads(m.store, eval.ReadsOf(read), stamp) // the latest time that the reader can reach
		m.store.Hash(&m.store.PartKey, record.SpaceKeys, []byte("a"))
		// A key, a hold or a sliding window's count that ends by then counts as a write.
		m.txn.Fetch(&c, &m.store.PartKey)
		c.Now = max(c.Now, c.Last+txn.RemovalStep) // the WATCH below takes that step
		advances := m.store.Advances.On([]byte("a"))
		meetsEndOfAdvance := m.store.Deadlines.SumAfter(advances, m.store.Clock) != m.store.Deadlines.SumAfter(advances, c.Now)
		if !read.IsRead() || meetsEndOfAdvance || c.Deadline() <= c.Now+txn.DraftStep || m.store.Holds.MeetsEnd(&c) || m.store.MeetsEndOfCount(&c) {
			continue
		}
		watchedKinds[c.Kind]++
		if apply(m, read, stamp); versionOf(t, m, "watch a 0", stamp) != watched {
			t.Fatalf("seed %d: %v changed the version of a %v", seed, read, c.Kind)
		}
	}
	for _, kind := range []record.Kind{record.KindNothing, record.KindCounter, record.KindBucket, record.KindWindow, record.KindSliding} {
		if watchedKinds[kind] == 0 {
			t.Errorf("no %v was watched", kind)
		}
	}
}

func TestAMarkOutlivesBarriersAndRestarts(t *testing.T) {
	m := NewMachine(worldConfig)
	apply(m, parse("set counter 5"), epoch)
	apply(m, putting(m, epoch, "text", []byte("text"), 0), epoch)
	watch := parse("multi watch counter 1; watch text 1; watch missing 1")
	watched := apply(m, watch, at(1)).String()
	for _, ms := range []int64{59_000, 118_000} { // each WATCH gives the missing key another minute
		m.Barrier(at(ms))
		sweepAll(m)
		m = restore(t, worldConfig, stateOf(m))
		if got := apply(m, watch, at(ms)).String(); got != watched || m.Keys() != 2 {
			t.Fatalf("at %d ms %d keys have versions %s, and had %s", ms, m.Keys(), got, watched)
		}
	}
	m.Barrier(at(178_001))
	if sweepAll(m); m.store.Records() != 2 {
		t.Errorf("%d records are left a minute after the last WATCH", m.store.Records())
	}
}

func TestAWatchThatFindsNoRoomGoesOnWithout(t *testing.T) {
	m := NewMachine(capacity.Config{Chunks: 1})
	a := m.NewAdmission(0, 1)
	a.Begin(new(room.Allotment), epoch, m.Summary())
	a.Refused = store.NeedNew
	a.Consult(m.Finder())
	d := a.Admit(parse("0#1/0 multi watch k 1").Decoded())
	if d.Refusal != nil || d.Propose == nil {
		t.Fatalf("it was refused with %v", d.Refusal)
	}
	if apply(m, d.Propose, epoch); m.store.Records() != 0 || m.Sessions() != 0 {
		t.Errorf("%v took room in a full store", d.Propose)
	}
}
