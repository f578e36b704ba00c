package quota

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

func allHoldsOf(m *Machine, now command.Time) (items [][]byte) {
	for l, more := (command.Listing{Of: command.Holds}), true; more; more = l.Cursor != 0 {
		var page [][]byte
		l.Cursor, page = m.Browser.List(l, now)
		items = append(items, page...)
	}
	return items
}

func TestAJointHoldIsOneRecordHoweverLongItsKeys(t *testing.T) {
	for _, shape := range []struct{ keys, bytes int }{{3, 44}, {3, 255}, {3, 256}, {64, 21}, {64, 22}, {64, command.MaxKeyBytes}} {
		m := NewMachine(feedConfig)
		var keys []string
		var checks []command.Command
		for i := range shape.keys {
			keys = append(keys, fmt.Sprintf("%0*d", shape.bytes, i))
			checks = append(checks, parse("debit "+keys[i]+" 3"))
			apply(m, parse("set "+keys[i]+" 10"), epoch)
		}
		for _, name := range []string{"closed", "purged", strings.Repeat("lapsed", 85)} {
			apply(m, jointOf(command.KindHold, name, 1000, checks...), epoch)
		}
		expect := func(balance string, holds int, atMs int64) {
			t.Helper()
			m.Barrier(at(atMs))
			m = restore(t, feedConfig, stateOf(m))
			wrong := func(key string) bool { return apply(m, parse("get "+key), at(atMs)).String() != balance }
			if listed := len(allHoldsOf(m, at(atMs))); slices.ContainsFunc(keys, wrong) || listed != holds*len(keys) || m.store.Records() != int64(3+len(keys)) {
				t.Fatalf("%+v at %d ms: not every balance is %s, or %d holds are listed, or there are %d records", shape, atMs, balance, listed, m.store.Records())
			}
		}
		expect(`"1"`, 3, 1)
		closing := jointOf(command.KindClose, "closed", 30_000, checks...)
		commit, _ := drafted(draftOf(m, at(2), closing), closing)
		apply(m, commit, at(2))
		expect(`"1"`, 2, 3)
		for _, key := range keys {
			apply(m, command.Release([]byte("purged"), []byte(key)), at(4))
		}
		expect(`"4"`, 1, 5)
		expect(`"7"`, 0, 1000)
		if lapses, _ := feedOf(t, m); len(lapses) == 0 || shape.bytes < 300 && len(lapses) != len(keys) {
			t.Errorf("%+v: %d lapses", shape, len(lapses))
		}
	}
}

func TestACloseThatWasDraftedOnAnEarlierCounterDoesNotCommit(t *testing.T) {
	m := NewMachine(capacity.Config{Chunks: 1})
	apply(m, parse("multi set b 10; hold r 1000 debit b 4"), epoch)
	closing := parse("close r 30000 debit b 1")
	commit, _ := drafted(draftOf(m, at(9), closing), closing)
	apply(m, parse("multi del b; set b 10; hold other 999 debit b 4"), at(1))
	if reply := apply(m, commit, at(9)); !reply.NeedsRunner() {
		t.Errorf("it gets %v", reply)
	}
}

func TestAStoreThatJointHoldsHaveFilledCanBePurged(t *testing.T) {
	t.Parallel()
	for room, l := range map[string]*lanes{"store": newLanes(leastConfig), "share": newTenantsLanes(sharing(testShareBytes, "a:"))} {
		l.do(parse("multi set a:kept 99999999; set a:deleted 99999999"))
		name, open := func(i int) string { return fmt.Sprintf("a:%0200d", i) }, 0
		for l.do(parse("hold "+name(open)+" 999999 debit a:kept 5, debit a:deleted 5")).Code() == 0 {
			open++
		}
		l.do(parse("del a:deleted"))
		l.grab("keys", "a:", new(int))
		for _, item := range allHoldsOf(l.m, l.now) {
			if reply := l.do(command.ReleaseOf(item)); reply.String() != "[1]" {
				t.Fatalf("in a full %s, a release gets %v", room, reply)
			}
		}
		for i := range open {
			l.do(parse("forget " + name(i)))
		}
		if got := l.do(parse("debit a:kept 0")).String(); got != "[1 99999999]" || l.m.store.Usage(record.SpaceOnce).Records+l.m.store.Census.BudgetDraws != 0 {
			t.Errorf("in a %s the budget is %s, and %d of the draws of %d holds are left", room, got, l.m.store.Census.BudgetDraws, open)
		}
	}
}

func TestAnAdvanceIsSeenWhetherOrNotItsRecordSpellsTheKey(t *testing.T) {
	for _, keyBytes := range []int{5, 40, 300} {
		m, key := NewMachine(worldConfig), strings.Repeat("k", keyBytes)
		apply(m, parse("plan set p 9 0 month1"), epoch)
		apply(m, parse("hold call 9000 spend 5 "+key+"=p"), epoch)
		if err := errUnlessReplyBegins(m, "spend 5 "+key+"=p", epoch, "[0 "); err != nil {
			t.Errorf("with a key of %d bytes: %.80v", keyBytes, err)
		}
		if err := errUnlessReplyBegins(m, "spend 5 "+key+"=p", at(9000), "[1 "); err != nil {
			t.Errorf("with a key of %d bytes, after the lapse: %.80v", keyBytes, err)
		}
	}
}
