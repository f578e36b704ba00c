package quota

import (
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/eval"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/txn"
)

func machineIn(f format.Number) *Machine {
	m := NewMachine(capacity.Config{Chunks: 2})
	m.SetFormat(f)
	return m
}

// applyLate runs a command whose batch was stamped at one time, and runs at another.
func applyLate(m *Machine, c command.Command, stampMs, runsMs int64) (reply command.Reply) {
	timing := txn.Timing{Stamp: at(stampMs), Delay: at(runsMs) - at(stampMs)}
	m.Applier.ApplyBatches([]Batch{{Commands: []command.Command{c}, Timing: timing, Reply: func(_ int, r command.Reply) { reply = slices.Clone(r) }}})
	return reply
}

func setFor(key string, ttlMs int64) command.Command {
	return command.Op{Kind: command.KindSet, Key: []byte(key), N: 1, TTLMs: ttlMs}.Append(nil)
}

func TestALateReserveIsAsOldAsItsStamp(t *testing.T) {
	reserve := command.Op{Kind: command.KindReserve, Key: []byte("k"), Hold: []byte("h"), N: 1, TTLMs: 1000}.Append(nil)
	for runsMs, heldUp := range map[int64]bool{4900: false, 5100: true} {
		m := machineIn(format.Eight)
		apply(m, parse("add k 5"), epoch)
		if got := applyLate(m, reserve, 0, runsMs); got.IsHeldUp() != heldUp {
			t.Errorf("after %d ms, with no barrier since, it got %v", runsMs, got)
		}
	}
}

// The id ends while the try's batch is late. Only its proposer's date may be from a frozen clock.
func TestALateTryIsARepeatOnlyIfItsSenderDatedIt(t *testing.T) {
	m, try := machineIn(format.Eight), onceOf("id", 100, command.Op{Kind: command.KindIncrBy, Key: []byte("k"), N: 1}.Append(nil))
	apply(m, try, epoch)
	try.SetArrival(at(50))
	if got := applyLate(m, try, 50, 90); got.String() != "1" {
		t.Errorf("within the id's life it got %v", got)
	}
	if got := applyLate(m, try, 50, 200); !got.IsHeldUp() {
		t.Errorf("dated by its proposer, it got %v", got)
	}
	if got := applyLate(m, numbered(try, command.NewSessionID(epoch, 1), 1, 0), 50, 200); got.String() != "1" {
		t.Errorf("dated by its sender, it got %v", got)
	}
}

func commitOf(m *Machine, c command.Command, insists command.Insistence) command.Command {
	d := draftOf(m, epoch, c)
	d.Start(eval.ReadsOf(c), 0)
	d.Insist(insists)
	commit, _ := d.Commit(nil, c, d.Apply(nil, c))
	return commit
}

// hitOnAWindow uses the time, and begins no life that a late commit could move.
var hitOnAWindow = command.Op{Kind: command.KindWindow, Key: []byte("k"), N: 1, Limit: 5, PeriodMs: 400}.Append(nil)

func TestACommitThatUsedTheTimeFailsInALateBatch(t *testing.T) {
	for _, c := range []struct {
		stampMs, runsMs int64
		insists         command.Insistence
		fails           bool
	}{{0, 20, 0, false}, {0, 50, 0, true}, {0, 50, 1, false}, {0, 150, 1, true}, {150, 150, 1, false}} {
		m := machineIn(format.Eight)
		if got := applyLate(m, commitOf(m, hitOnAWindow, c.insists), c.stampMs, c.runsMs); got.NeedsRunner() != c.fails {
			t.Errorf("%+v got %v", c, got)
		}
	}
}

func TestATimelessCommitSeesWhatHasEndedSinceItsDraftFromFormatEightOn(t *testing.T) {
	for f, fails := range map[format.Number]bool{format.First: false, format.Eight: true} {
		m := machineIn(f)
		apply(m, setFor("k", 100), epoch)
		if got := apply(m, commitOf(m, parse("get k"), 0), at(200)); got.NeedsRunner() != fails {
			t.Errorf("in format %d it got %v", f, got)
		}
	}
}

func TestACommitIsStaleAfterALeapOrALongWait(t *testing.T) {
	m := machineIn(format.Eight)
	timed, insisting, timeless := commitOf(m, hitOnAWindow, 0), commitOf(m, hitOnAWindow, 250), commitOf(m, parse("get k"), 0)
	for i, c := range []struct {
		commit           command.Command
		stampMs, leaptMs int64
		stale            bool
	}{{timed, 90, -1, false}, {timed, 110, -1, true}, {insisting, 200, -1, false}, {insisting, 300, -1, true}, {insisting, 50, 50, true}, {timeless, 500, 500, false}} {
		if txn.IsStaleCommit(c.commit, at(c.stampMs), at(c.leaptMs)) != c.stale {
			t.Errorf("case %d: stale is not %v", i, c.stale)
		}
	}
}
