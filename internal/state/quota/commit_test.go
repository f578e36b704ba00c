package quota

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/draft"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/eval"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/txn"
)

// drafted runs an ordinary command in a draft, and returns its commit and its reply.
func drafted(d *draft.Draft, c command.Command) (command.Command, command.Reply) {
	var reply command.Reply
	d.Start(eval.ReadsOf(c), 0)
	if _, inner, _ := c.Numbering(); inner.Kind() == command.KindMulti {
		reply = command.AppendArray(nil, len(slices.Collect(c.Parts())))
	}
	for part := range c.Parts() {
		reply = d.Apply(reply, part)
	}
	commit, _ := d.Commit(nil, c, reply)
	return commit, reply
}

func draftOf(m *Machine, stamp command.Time, commands ...command.Command) *draft.Draft {
	d := draft.New()
	d.Begin(m.Store(), stamp)
	for _, c := range commands {
		d.Loader.Load(m.Store(), eval.ReadsOf(c), 0)
	}
	return d
}

// putting returns a commit that gives a key an opaque value.
func putting(m *Machine, stamp command.Time, key string, data []byte, expiresMs int64) command.Command {
	c := command.Op{Kind: command.KindDel, Key: []byte(key)}.Append(nil)
	d := draftOf(m, stamp, c)
	d.Start(eval.ReadsOf(c), 0)
	d.Put([]byte(key), record.KindString, data, expiresMs)
	commit, _ := d.Commit(nil, c, nil)
	return commit
}

// valuesAt lists what each key would be found to hold, leaving out when it was written.
func valuesAt(m *Machine, stamp command.Time, reads eval.Reads) (digests []int64) {
	m.txn.Stamp = stamp
	for _, read := range reads {
		digests = append(digests, m.committer.Digest(&read))
	}
	return digests
}

// Whatever comes between a draft and its commits, each commit either changes nothing, or
// does and answers what its command would have, had that been applied in its place. Only its lives may be moved.
func TestACommitIsItsCommandOrNothing(t *testing.T) {
	committed, failed := 0, 0
	for seed := range worldSeeds(150) {
		w, m := newWorld(seed), NewMachine(worldConfig)
		for range 40 {
			var commands []command.Command
			for len(commands) < 3 {
				if e := w.event(); unnumbered(e.command).Kind() == command.KindPlan { // which no runner gets
					e.applyTo(m)
				} else if e.command != nil && len(eval.ReadsOf(e.command)) > 0 {
					_, inner, _ := e.command.Numbering()
					commands = append(commands, inner)
				}
			}
			stamp := w.stamp()
			if w.IntN(4) == 0 {
				apply(m, putting(m, stamp, string(eval.ReadsOf(commands[0])[0].Key), []byte("text"), pick(w, 0, int64(stamp/command.Millisecond)+3)), stamp)
			}
			d, undisturbed := draftOf(m, stamp, commands...), true
			latest := d.Loader.LoadedAt + 2*txn.DraftStep // a step for each command behind the first
			for _, c := range commands {
				commit, reply := drafted(d, c)
				if earliest := max(stamp, d.M.Store.Clock); d.M.Txn.Stamp < earliest || d.M.Txn.Stamp > latest {
					t.Fatalf("seed %d: %v ran at %d, and not between %d and %d", seed, c, d.M.Txn.Stamp, earliest, latest)
				}
				if _, err := commit.ValidTouches(nil); err != nil || commit.Validate() == nil {
					t.Fatalf("seed %d: a commit is for the log, and not for clients: %v", seed, err)
				}
				if w.IntN(4) == 0 {
					w.event().applyTo(m)
					undisturbed = false
				}
				before, changed := stateOf(m), m.ChangedBytes()
				twin := restore(t, worldConfig, before)
				if twin.store.Census.Opaque != m.store.Census.Opaque && m.Keys() == twin.Keys() && m.store.RemovedKeys == 0 {
					t.Fatalf("seed %d: opaque values take %v, and %v once loaded", seed, m.store.Census.Opaque, twin.store.Census.Opaque)
				}
				ranAt := d.M.Txn.Stamp
				if record.CommitHead(commit).Timeless {
					ranAt = eval.TimeOfReads(m.store, eval.ReadsOf(c), ranAt)
				}
				outcome, err := applyWithAndWithoutLives(t, m, commit, w.stamp())
				if err != nil {
					t.Fatalf("seed %d: the commit of %v: %v", seed, c, err)
				}
				if outcome.NeedsRunner() {
					if failed++; !slices.Equal(digests(t, before), digests(t, stateOf(m))) {
						t.Fatalf("seed %d: the failed commit of %v changed the state", seed, c)
					}
					if undisturbed && !w.pools && bytes.Equal(c, commands[0]) {
						t.Fatalf("seed %d: the commit of %v failed for no reason", seed, c)
					}
					continue
				}
				if grown := m.ChangedBytes() - changed; grown > int64(price.MaxChangeBytes(commit.Decoded())) {
					t.Fatalf("seed %d: the commit of %v made %d bytes of changes", seed, c, grown)
				}
				alone := c.Strict()
				if c.Kind() == command.KindOnce && c.Arrival() == 0 {
					alone.SetArrival(ranAt) // as in its draft, though a write to its key may have passed that time since
				}
				want := apply(twin, alone, ranAt)
				if want.NeedsRunner() || bytes.Contains(reply, []byte("cannot wrap")) {
					continue
				}
				if committed++; !bytes.Equal(reply, want) || !slices.Equal(valuesAt(m, ranAt, eval.ReadsOf(c)), valuesAt(twin, ranAt, eval.ReadsOf(c))) {
					t.Fatalf("seed %d: %v gave %v, and by itself %v\nbefore: %v\nafter: %v\nby itself: %v",
						seed, c, reply, want, entries(before), entries(stateOf(m)), entries(stateOf(twin)))
				}
			}
		}
	}
	if committed < 1000 || failed < 1000 {
		t.Errorf("only %d commits succeeded, and %d failed", committed, failed)
	}
}

// applyWithAndWithoutLives gives m a commit that does nothing about its lives, and a twin the real one. If that is
// over 30 ms late it may fail, or else move ends by just so much. Nothing else may differ.
func applyWithAndWithoutLives(t *testing.T, m *Machine, commit command.Command, stamp command.Time) (command.Reply, error) {
	r := command.NewReader(commit[1:])
	head, count := r.CommitHead(), int(r.Uvarint())
	if head.Lives == command.NoLives {
		return apply(m, commit, stamp), nil
	}
	lives, twin := head.Lives, restore(t, worldConfig, stateOf(m))
	head.Lives = command.NoLives
	reply := apply(m, append(command.AppendCommit(nil, head, count), r.Rest()...), stamp)
	twinsReply, isLate := apply(twin, commit, stamp), stamp > head.Stamp+txn.LateCommit
	if isLate && lives == command.FixedLives && twinsReply.NeedsRunner() {
		return reply, nil
	} else if !bytes.Equal(reply, twinsReply) {
		return reply, fmt.Errorf("its lives turn %v into %v", reply, twinsReply)
	}
	var lostMs int64
	if isLate && lives == command.MovableLives {
		lostMs = int64(stamp/command.Millisecond - head.Stamp/command.Millisecond)
	}
	unmoved := map[string]entry.Entry{}
	eachRecord(m, func(name string, e entry.Entry) { unmoved[name] = e })
	var err error
	eachRecord(twin, func(name string, e entry.Entry) {
		want := unmoved[name]
		delete(unmoved, name)
		if e.ExpiresMs == want.ExpiresMs+lostMs {
			want.ExpiresMs = e.ExpiresMs
		}
		// A counter's is that of whichever hold ends last.
		if latest := want.Deadline.PlusMs(lostMs); e.Deadline == latest || e.Kind == record.KindCounter && want.Deadline < e.Deadline && e.Deadline < latest {
			want.Deadline = e.Deadline
		}
		if !reflect.DeepEqual(e, want) {
			err = fmt.Errorf("%d ms late, its lives turn %+v into %+v", lostMs, want, e)
		}
	})
	if len(unmoved) > 0 {
		err = fmt.Errorf("its lives lose %+v", unmoved)
	}
	return reply, err
}

// eachRecord visits the keys, holds and ids.
func eachRecord(m *Machine, visit func(name string, e entry.Entry)) {
	for _, chunk := range stateOf(m).chunks {
		_ = entry.Read(chunk, func(e *entry.Entry) error {
			if e.Kind != record.KindSession && e.Kind != record.KindOutcome && e.Kind != record.KindEvents {
				visit(fmt.Sprintf("%v %q %q", e.Kind, e.Key, e.Hold), *e)
			}
			return nil
		})
	}
}

func TestTwoRunsOfOneCommandTakeEffectOnce(t *testing.T) {
	m, id := NewMachine(capacity.Config{Chunks: 1}), command.NewSessionID(epoch, 1)
	incr := command.AppendNumbered(nil, command.Op{Kind: command.KindIncrBy, Key: []byte("k"), N: 1}.Append(nil), id, 1, 0)
	run := func(ms int64) command.Command {
		commit, _ := drafted(draftOf(m, at(ms), incr), incr)
		return commit
	}
	stale := run(1)
	apply(m, command.Op{Kind: command.KindAdd, Key: []byte("k"), N: 10}.Append(nil), at(0))
	if reply := apply(m, stale, at(1)); !reply.NeedsRunner() {
		t.Fatalf("a commit after a blind add gave %v", reply)
	}
	// The failure has left no outcome. The first success has, for any later run and for the command itself.
	for _, again := range []func() command.Command{func() command.Command { return run(2) }, func() command.Command { return run(3) }, func() command.Command { return incr }} {
		if reply := apply(m, again(), at(4)); reply.String() != "11" {
			t.Errorf("got %v", reply)
		}
	}
}

func TestACallIsTheSameWhateverRightsItCarries(t *testing.T) {
	d := draftOf(NewMachine(capacity.Config{Chunks: 1}), epoch)
	call := command.Call{Owner: 7, Program: []byte("p")}.Append(nil, [][]byte{[]byte("k")})
	lowered, other := slices.Clone(call), command.Call{Owner: 7, Program: []byte("q")}.Append(nil, [][]byte{[]byte("k")})
	lowered.Calls().Restrict(func(command.Owner) command.Owner { return 8 }, func([]byte) command.Access { return command.AccessSpend })
	lowered.Calls().Restrict(func(o command.Owner) command.Owner { return o }, func([]byte) command.Access { return command.AccessAdmin })
	lowered.Calls().Retrail(func(uint64) uint64 { return 9 })
	decoded, _ := lowered.Call()
	for _, access := range decoded.Keys() {
		if access != command.AccessSpend || decoded.Owner != 8 {
			t.Errorf("it has access %d as owner %d", access, decoded.Owner)
		}
	}
	if d.Identity(call) != d.Identity(lowered) || d.Identity(call) == d.Identity(other) {
		t.Error("its identity should depend on its program, and not on its rights")
	}
	if _, err := call.ValidTouches(nil); err == nil {
		t.Error("a call may enter the log")
	}
}

// A short command on a long value must answer and save as little as on any other.
func TestOrdinaryCommandsNeverCopyAnOpaqueValue(t *testing.T) {
	for seed := range worldSeeds(300) {
		w, m := newWorld(seed), NewMachine(worldConfig)
		for range 20 {
			e := w.event()
			if e.command == nil {
				continue
			}
			for op := range e.command.Ops() {
				apply(m, putting(m, e.stamp, string(op.Key), make([]byte, 3000), 0), e.stamp)
			}
			_, inner, _ := e.command.Numbering()
			changed := m.ChangedBytes()
			if reply := e.applyTo(m); len(reply) > price.MaxReplyBytes(inner.Decoded().Parts) && reply.Code().IsOutcome() || m.ChangedBytes()-changed > int64(price.MaxChangeBytes(e.command.Decoded())) {
				t.Fatalf("%v answered %d bytes and saved %d", e.command, len(reply), m.ChangedBytes()-changed)
			} else if reply.NeedsRunner() && !e.command.MayNeedRunner() {
				t.Fatalf("%v needs a runner, and did not say that it might", e.command)
			}
		}
	}
}

func TestOpaqueValuesCountForTheMemoryThatTheyTake(t *testing.T) {
	m, w := NewMachine(capacity.Config{Chunks: 1, OffHeap: true}), newWorld(1)
	defer m.Close()
	empty := m.Footprint()
	for i := range 3000 {
		key := string(rune('a' + w.IntN(1000)))
		commit, before := putting(m, at(int64(i)), key, make([]byte, w.IntN(command.MaxValueBytes)>>w.IntN(6)), int64(epoch/command.Millisecond)+5000), m.Footprint()
		if apply(m, commit, at(int64(i))); !m.Footprint().Within(before.Plus(price.RecordsGrowth(commit.Decoded().Parts))) {
			t.Fatalf("it grew from %v to %v", before, m.Footprint())
		}
	}
	saved := int64(len(slices.Concat(stateOf(m).chunks...)))
	if f := m.Footprint(); m.store.Table.ResidentBytes() > f.MemoryBytes || saved > f.SnapshotBytes || saved > m.SavedBytes().Owners {
		t.Errorf("%d bytes in memory and %d saved count as %v", m.store.Table.ResidentBytes(), saved, f)
	}
	m.Barrier(at(6000))
	if sweepAll(m); m.Footprint() != empty {
		t.Errorf("once all have expired, %v is left of %v", m.Footprint(), empty)
	}
}

func TestOnlyValuesThatGrowNeedRoom(t *testing.T) {
	m := NewMachine(capacity.Config{Chunks: 1})
	apply(m, putting(m, epoch, "k", make([]byte, 100), 0), epoch)
	for size, want := range map[int]store.Need{1: store.NeedNothing, 101: store.NeedNothing, 200: store.NeedSmallGrowth, 300: store.NeedLargeGrowth} {
		if got := m.finder.Find(nil, putting(m, epoch, "k", make([]byte, size), 0), epoch).Greatest(); got != want {
			t.Errorf("a value of %d bytes has need %d", size, got)
		}
	}
}

func TestACommitSeesAChangeOfContentsAlone(t *testing.T) {
	m := NewMachine(capacity.Config{Chunks: 1})
	apply(m, putting(m, epoch, "k", []byte("first"), 0), epoch)
	stale := putting(m, epoch, "k", []byte("stale"), 0)
	apply(m, putting(m, epoch, "k", []byte("other"), 0), epoch)
	if reply := apply(m, stale, epoch); !reply.NeedsRunner() {
		t.Errorf("got %v", reply)
	}
}

func TestACommitSeesAChangeOfAHoldAlone(t *testing.T) {
	m := NewMachine(capacity.Config{Chunks: 1})
	settle := command.Op{Kind: command.KindSettle, Key: []byte("k"), Hold: []byte("h"), N: 5}.Append(nil)
	apply(m, command.Op{Kind: command.KindAdd, Key: []byte("k"), N: 10}.Append(nil), epoch)
	apply(m, command.Op{Kind: command.KindReserve, Key: []byte("k"), Hold: []byte("h"), N: 5, TTLMs: 1000}.Append(nil), epoch)
	stale, _ := drafted(draftOf(m, epoch, settle), settle)
	apply(m, settle, epoch) // which leaves the balance as it was
	if reply := apply(m, stale, epoch); !reply.NeedsRunner() {
		t.Errorf("got %v", reply)
	}

	// One hold takes another's place, so that the number of open holds stays the same too.
	hold := func(kind command.Kind, name string, n, ttlMs int64) []byte {
		return command.Op{Kind: kind, Key: []byte("k"), Hold: []byte(name), N: n, TTLMs: ttlMs}.Append(nil)
	}
	apply(m, hold(command.KindReserve, "old", 5, 1000), epoch)
	settle = hold(command.KindSettle, "new", 5, 0)
	stale, _ = drafted(draftOf(m, epoch, settle), settle)
	apply(m, hold(command.KindSettle, "old", 0, 0), epoch)
	apply(m, hold(command.KindReserve, "new", 5, 1000), epoch)
	if reply := apply(m, stale, epoch); !reply.NeedsRunner() {
		t.Errorf("after a hold was opened, got %v", reply)
	}
}

func TestNoCommitMakesARecordTooLargeForTheTable(t *testing.T) {
	m := NewMachine(capacity.Config{Chunks: 1})
	apply(m, putting(m, epoch, "k", make([]byte, 3000), 0), epoch)
	head := command.CommitHead{Timeless: true, Reply: command.AppendOK(nil)}
	commit := append(command.AppendCommit(nil, head, 1), parse("once id 50 mget"+strings.Repeat(" k", command.MaxChecks))...)
	if _, err := commit.ValidTouches(nil); err != nil {
		t.Fatal(err)
	}
	apply(m, commit, epoch)
	restore(t, m.store.Config, snapshot(m))
}

func TestTimesMayStepBeyondTheLatestStamp(t *testing.T) {
	m := NewMachine(capacity.Config{Chunks: 1})
	late := entry.Entry{Kind: record.KindString, Key: []byte("k"), Time: command.LatestStamp + 1e9*txn.DraftStep}
	if got := apply(restore(t, m.store.Config, sift(entry.Moment{}, [][]byte{late.Append(nil), nil})), parse("exists k"), epoch); got.String() != "1" {
		t.Errorf("a key that was written a billion times at the end of time gave %v", got)
	}
}

// Otherwise a command that could have run would be aborted for what an old draft holds.
func TestReadsThatFitACommitFitItsAbortion(t *testing.T) {
	m, abortion := NewMachine(capacity.Config{Chunks: 1}), command.AppendError(nil, command.CodeAborted, strings.Repeat("x", 300))
	outcomes := map[bool]int{}
	for count := 950; count < 990; count++ {
		keys := make([][]byte, count)
		for i := range keys {
			keys[i] = fmt.Appendf(nil, "%064d", i)
		}
		call := command.AppendNumbered(nil, command.Call{}.Append(nil, keys), command.NewSessionID(epoch, 1), 1, 0)
		d, reads := draftOf(m, epoch, call), eval.ReadsOf(call)
		d.Start(reads, 0)
		_, fits := d.Commit(nil, call, command.AppendNil(nil))
		if outcomes[fits]++; fits && len(d.Abort(nil, call, reads, abortion).Touches(nil)) != count {
			t.Errorf("an abortion would not check the %d keys", count)
		}
	}
	if len(outcomes) != 2 {
		t.Errorf("no count is near the limit: %v", outcomes)
	}
}

// What a commit spells out is longer for some values than for others, and a replica that lags may have any.
func TestHowManyKeysACommandMayReadDoesNotDependOnTheirValues(t *testing.T) {
	keys := make([][]byte, command.MaxOps)
	m := NewMachine(capacity.Config{Chunks: 1})
	for i := range keys {
		keys[i] = fmt.Appendf(nil, "%048d", i)
		apply(m, putting(m, epoch, string(keys[i]), make([]byte, 100), 0), epoch)
	}
	call := command.AppendNumbered(nil, command.Call{}.Append(nil, keys), command.NewSessionID(epoch, 1), 1, 0)
	commit := func() command.Command {
		d := draftOf(m, epoch, call)
		d.Start(eval.ReadsOf(call), 0)
		commit, fits := d.Commit(nil, call, command.AppendNil(nil))
		if _, err := commit.ValidTouches(nil); !fits || err != nil {
			t.Fatalf("the commit has %d bytes: %v", len(commit), err)
		}
		return commit
	}
	for _, changed := range []int{0, 500, len(keys) - 1} {
		stale := commit()
		apply(m, putting(m, epoch, string(keys[changed]), make([]byte, 101), 0), epoch)
		if !apply(m, stale, epoch).NeedsRunner() {
			t.Fatalf("it has missed a change of key %d", changed)
		}
	}
	if reply := apply(m, commit(), epoch); reply.NeedsRunner() {
		t.Error("it fails though nothing has changed")
	}
}

func TestAValueIsLoadedThoughAnEarlierCommandRunsAfterItsEnd(t *testing.T) {
	m, first, second := NewMachine(capacity.Config{Chunks: 1}), parse("get ahead"), parse("get k")
	apply(m, putting(m, epoch, "k", []byte("text"), int64(at(10)/command.Millisecond)), epoch)
	apply(m, parse("set ahead 1"), at(20))
	d := draftOf(m, at(1), first, second)
	drafted(d, first)
	if commit, reply := drafted(d, second); reply.String() != `"text"` || apply(m, commit, at(1)).NeedsRunner() {
		t.Errorf("the draft has %v", reply)
	}
}

func TestACommitThatOnlyExpectsAPlanConflictsWithItsChange(t *testing.T) {
	m, spend := NewMachine(capacity.Config{Chunks: 1}), parse("spend 5 k=p")
	apply(m, parse("plan set p 100 0 3600000"), epoch)
	commit := draftOf(m, epoch, spend).Abort(nil, spend, eval.ReadsOf(spend), command.AppendOK(nil))
	for name, want := range map[string]bool{"p": true, "q": false} {
		if change := parse("plan set " + name + " 1 0 3600000"); command.Conflicts(commit, change) != want || command.Conflicts(change, commit) != want {
			t.Errorf("that %v conflicts with a change of %s should be %v", commit, name, want)
		}
	}
}
