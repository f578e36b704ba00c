package quota

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/eval"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// Nobody can find two commands with one fingerprint, so these tests plant one's in the other's place.

func TestACommandWithTheFingerprintOfAnIDRunsNowhere(t *testing.T) {
	m := keyedMachine(capacity.Config{Chunks: 1})
	apply(m, parse("once id 1000 incrby a 7"), epoch)
	m.store.Hash(&m.store.PartKey, record.SpaceOnce, []byte("id"))
	first := record.DecodeRemembered(slices.Clone(m.store.Get(&m.store.PartKey)))
	first.Fingerprint = m.store.HashKeys.Fingerprint(parse("incrby b 1"))
	m.store.IDs.Put(&m.store.PartKey, first)

	if reply := apply(m, parse("once id 1000 incrby b 1"), at(1)); reply.String() != "7" {
		t.Errorf("the other command gave %v", reply)
	}
	if b := apply(m, parse("incrby b 0"), at(2)); b.String() != "0" {
		t.Errorf("the other command has left %v", b)
	}
}

// Two commands on different keys have one number, which only a faulty client gives them, and come in either order.
// That is why they conflict.
func TestReplicasDifferOnlyIfFingerprintsCollideAndTheirDigestsShowIt(t *testing.T) {
	session, second := command.NewSessionID(epoch, 1), parse("set b 1")
	digestsAfter := func(identity uint64) (both [2]uint64) {
		first := slices.Concat(command.AppendCommit(nil, command.CommitHead{Identity: identity, Stamp: epoch, Reply: command.AppendStatus(nil, "OK")}, 1), parse("set a 1"))
		for i, order := range [][]command.Command{{first, second}, {second, first}} {
			m := keyedMachine(capacity.Config{Chunks: 1})
			for _, cmd := range order {
				apply(m, numbered(cmd, session, 1, 0), epoch)
			}
			both[i] = m.Digester().State(m.Digester().Entries(slices.Concat(snapshot(m).chunks...)), m.Clock())
		}
		return both
	}
	colliding := keyedMachine(capacity.Config{Chunks: 1}).store.HashKeys.Fingerprint(second)
	if digests := digestsAfter(colliding + 2); digests[0] != digests[1] {
		t.Error("the replicas differ, though the fingerprints do too")
	}
	if digests := digestsAfter(colliding); digests[0] == digests[1] {
		t.Error("each replica has run another command, and their digests do not show it")
	}
}

// The tests from here on weaken every hash of the process, so none of them may be parallel.

func TestCommandsDeclaredToCommuteDoThoughHashesCollide(t *testing.T) {
	longtest.Mark(t)
	defer keyed.Weaken()()
	byNumberAlone := 0
	for seed := range uint64(10_000) {
		s := newSwap(seed)
		switch difference, _, _ := s.difference(t); {
		case difference == "":
		case !command.Conflicts(s.a.command, s.b.command):
			t.Fatalf("seed %d: %v and %v do not commute: %s", seed, s.a.command, s.b.command, difference)
		case !command.ConflictOnAKey(s.a.command, s.b.command):
			byNumberAlone++
		}
	}
	if byNumberAlone == 0 {
		t.Error("no fingerprints collided")
	}
}

func TestTheScrubIsRightThoughHashesCollide(t *testing.T) {
	defer keyed.Weaken()()
	m := keyedMachine(capacity.Config{Chunks: 1})
	for i := range 100 {
		apply(m, parse(fmt.Sprint("set k", i, " 1")), epoch)
	}
	before := snapshot(m).chunks[0]
	apply(m, parse("set k7 2"), epoch)
	if !entry.Agree(before, before) || entry.Agree(snapshot(m).chunks[0], before) {
		t.Error("a chunk differs from itself, or not from another")
	}
}

func TestACommitMissesNoChangeThoughHashesCollide(t *testing.T) {
	defer keyed.Weaken()()
	reader := groupOf(command.KindMulti, parse("exists k"), parse("set other 1"))
	for name, change := range map[string]func(m *Machine, n int) command.Command{
		"a counter": func(_ *Machine, n int) command.Command { return parse(fmt.Sprint("set k ", n-100)) },
		"a window":  func(*Machine, int) command.Command { return parse("window k 1 999 999999") },
		"a string": func(m *Machine, n int) command.Command {
			return putting(m, epoch, "k", fmt.Appendf(nil, "x%0*d", n%40, n), 0)
		},
	} {
		m := keyedMachine(capacity.Config{Chunks: 1})
		for n := range 200 {
			d := draftOf(m, epoch, reader)
			d.Start(eval.ReadsOf(reader), 0)
			commit, _ := d.Commit(nil, reader, nil)
			if apply(m, change(m, n), epoch); !apply(m, commit, epoch).NeedsRunner() {
				t.Fatalf("a commit has missed change %d of %s", n, name)
			}
		}
	}
}

// A log may hold commits that carry digests.
func TestAnExpectationWithADigestIsStillJudgedByIt(t *testing.T) {
	m, expected := keyedMachine(capacity.Config{Chunks: 1}), command.Op{Kind: command.KindExpectKey, Key: []byte("k")}
	apply(m, parse("set k 1"), epoch)
	expected.N = m.committer.Digest(&expected)
	head := command.CommitHead{Stamp: epoch, Timeless: true, Reply: command.AppendOK(nil)}
	commit := slices.Concat(expected.Append(command.AppendCommit(nil, head, 2)), parse("set k 2"))
	if first, second := apply(m, commit, epoch), apply(m, commit, epoch); first.NeedsRunner() || !second.NeedsRunner() {
		t.Errorf("it gave %v, and after the change %v", first, second)
	}
}
