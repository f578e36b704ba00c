package quota

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// parent is a machine whose split gives away the key a, and keeps b.
type parent struct {
	*Machine
	t       *testing.T
	session command.SessionID
}

func newParent(t *testing.T) *parent {
	return &parent{NewMachine(capacity.Config{Chunks: 4}), t, command.NewSessionID(epoch, 1)}
}

func (p *parent) pass(verbs ...slot.Verb) {
	for _, verb := range verbs {
		o := p.store.Place.Ownership
		next, err := o.After(slot.Step{Verb: verb, Version: o.VersionOrZero() + 2, Child: slot.Child{Ranges: slot.Set{slot.Part(1, 2)}}})
		if err != nil {
			p.t.Fatal(err)
		}
		p.SetOwnership(next)
		p.Barrier(0)
	}
}

func (p *parent) cede() { p.pass(slot.VerbCount, slot.VerbTry, slot.VerbPlan, slot.VerbCede) }

func (p *parent) expect(reply command.Reply, start string) {
	if p.t.Helper(); !strings.HasPrefix(reply.String(), start) {
		p.t.Errorf("got %v, want %s", reply, start)
	}
}

func onKey(kind command.Kind, key string) command.Command {
	return command.Op{Kind: kind, Key: []byte(key), N: 1}.Append(nil)
}

func TestARetryGetsItsReplyBeforeItsSlotOrItsKeyIsLookedAt(t *testing.T) {
	p := newParent(t)
	apply(p.Machine, command.Op{Kind: command.KindSet, Key: []byte("a"), N: 5, TTLMs: 10}.Append(nil), at(0))
	incr, add := numbered(onKey(command.KindIncrBy, "a"), p.session, 1, 0), numbered(onKey(command.KindAdd, "a"), p.session, 2, 0)
	late := numbered(onKey(command.KindIncrBy, "a"), p.session, 3, 0)
	apply(p.Machine, incr, at(1))
	apply(p.Machine, add, at(1))
	p.cede()
	before := entries(snapshot(p.Machine))
	for want, c := range map[string]command.Command{"6": incr, "OK": add, "WRONGGROUP": late} {
		p.expect(p.Applier.RememberedOr(c, command.WrongGroup(0)), want)
		p.expect(apply(p.Machine, c, at(1)), want)
	}
	p.expect(apply(p.Machine, onKey(command.KindDebit, "a"), at(1)), "WRONGGROUP")
	if after := entries(snapshot(p.Machine)); len(after) != len(before) {
		t.Errorf("a refusal is remembered: %v", after)
	}
	p.expect(apply(p.Machine, add, at(20)), "OK")

	p.expect(apply(p.Machine, numbered(onKey(command.KindIncrBy, "b"), p.session, 4, 3), at(20)), "1")
	p.Barrier(0)
	sweepAll(p.Machine)
	p.expect(p.Applier.RememberedOr(incr, command.WrongGroup(0)), "UNKNOWN")
	p.Barrier(at(3_600_000))
	sweepAll(p.Machine)
	p.expect(p.Applier.RememberedOr(incr, command.WrongGroup(0)), "UNKNOWN")
}

func TestWhatATrialHasRefusedDoesNotRunOnceThatIsUndone(t *testing.T) {
	p := newParent(t)
	both := func(number uint64) command.Reply {
		crossing := groupOf(command.KindMulti, onKey(command.KindIncrBy, "a"), onKey(command.KindIncrBy, "b"))
		return apply(p.Machine, numbered(crossing, p.session, number, 0), at(0))
	}
	p.pass(slot.VerbCount)
	p.expect(both(1), "[1 1]")
	p.pass(slot.VerbTry)
	p.expect(both(1), "[1 1]")
	p.expect(both(2), "CROSSSLOT")
	p.pass(slot.VerbUndo)
	p.expect(both(2), "CROSSSLOT")
	p.expect(both(3), "[2 2]")
}

func TestFrozenKeysAreKeptAndReleasedOnesFreed(t *testing.T) {
	p := newParent(t)
	for i := range 100 {
		for _, key := range []string{fmt.Sprint("{a}", i), fmt.Sprint("{b}", i)} {
			apply(p.Machine, onceOf(key, 60_000, onKey(command.KindIncrBy, key)), at(0))
		}
	}
	for _, key := range []string{"a", "b"} {
		apply(p.Machine, onKey(command.KindIncrBy, key), at(0))
		for _, hold := range []string{"{a}", "{b}"} {
			apply(p.Machine, command.Op{Kind: command.KindReserve, Key: []byte(key), Hold: []byte(hold), TTLMs: 60_000}.Append(nil), at(0))
		}
	}
	expectRecords := func(m *Machine, keys, holds int64) {
		t.Helper()
		sweepAll(m)
		if got := []int64{m.Keys(), m.store.Usage(record.SpaceHolds).Records, m.store.Usage(record.SpaceOnce).Records}; !slices.Equal(got, []int64{keys, holds, 200}) || m.store.Place.Sheds() {
			t.Errorf("it has %d keys, holds and ids", got)
		}
	}
	p.cede()
	expectRecords(p.Machine, 202, 4)
	expectRecords(restore(t, p.store.Config, snapshot(p.Machine)), 202, 4)
	if _, listed := p.Browser.Scan(0, 1000); len(listed) == 0 || slices.ContainsFunc(listed, func(key []byte) bool { return slices.Contains(key, 'a') }) {
		t.Errorf("it lists %s", listed)
	}

	p.pass(slot.VerbRelease)
	unswept := snapshot(p.Machine)
	expectRecords(restore(t, p.store.Config, unswept), 101, 2)
	if expectRecords(p.Machine, 101, 2); !slices.Equal(digests(t, unswept), digests(t, stateOf(p.Machine))) {
		t.Error("a replica that has swept differs from one that has not")
	}
}

// The command was proposed before the slot left. Whether it opens its session must not depend on the sweeper.
func TestNoConditionIsMetByAReleasedKey(t *testing.T) {
	var conditions claim.Conditions
	conditions.Rely(0, 1)
	for _, swept := range []bool{false, true} {
		p := newParent(t)
		apply(p.Machine, onKey(command.KindSet, "a"), epoch)
		p.cede()
		if p.pass(slot.VerbRelease); swept {
			p.SweepAll()
		}
		late := conditions.Wrap(nil, command.AppendNumbered(nil, onKey(command.KindIncrBy, "a"), p.session, 1, 0))
		if p.expect(apply(p.Machine, late, epoch), "TRYAGAIN"); p.Sessions() != 0 {
			t.Errorf("it has opened a session, where swept is %v", swept)
		}
	}
}

func TestACrossingCommandLetsNoFollowerPassItsPredecessor(t *testing.T) {
	p := newParent(t)
	p.pass(slot.VerbCount, slot.VerbTry)
	behindTheLast := func(number uint64, cmd command.Command) command.Reply {
		return apply(p.Machine, command.AppendChained(nil, cmd, command.Numbering{Session: p.session, Number: number}, command.Predecessors{}.Append(1)), at(0))
	}
	crossing := groupOf(command.KindMulti, onKey(command.KindIncrBy, "a"), onKey(command.KindIncrBy, "b"))
	p.expect(behindTheLast(2, crossing), command.ChainBroken.String())
	p.expect(behindTheLast(3, onKey(command.KindIncrBy, "a")), command.ChainBroken.String())
	p.expect(apply(p.Machine, numbered(onKey(command.KindIncrBy, "a"), p.session, 1, 0), at(0)), "1")
	p.expect(behindTheLast(2, crossing), "CROSSSLOT")
	p.expect(behindTheLast(3, onKey(command.KindIncrBy, "a")), "2")
}

func TestARememberedReplyIsNotGivenAheadOfAPredecessor(t *testing.T) {
	p := newParent(t)
	crossing := onceOf("id", 60_000, groupOf(command.KindAll, onKey(command.KindDebit, "a"), onKey(command.KindDebit, "b")))
	first := apply(p.Machine, slices.Clone(crossing), at(0)).String()
	p.cede()
	apply(p.Machine, numbered(onKey(command.KindIncrBy, "b"), p.session, 1, 0), at(0))
	chained := command.AppendChained(nil, crossing, command.Numbering{Session: p.session, Number: 3}, command.Predecessors{}.Append(1))
	p.expect(p.Applier.RememberedOr(chained, command.CrossSlot), command.ChainBroken.String())
	p.expect(p.Applier.RememberedOr(numbered(crossing, p.session, 3, 0), command.CrossSlot), first)
}
