package quota

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
)

func TestForgettingConflictsWithItsID(t *testing.T) {
	for _, line := range []string{"forget a", "multi get k; forget a"} {
		if !command.Conflicts(parse(line), parse("once a 5 get j")) || command.Conflicts(parse(line), parse("del a")) {
			t.Errorf("%s must conflict with the id a, and not with the key", line)
		}
	}
}

func TestListedItemsAreLiveAndCanBeRemoved(t *testing.T) {
	m := NewMachine(capacity.Config{Chunks: 2})
	apply(m, parse("multi mset a:k 10, a:gone 10, b:k 10; reserve a:k open 3 50; reserve a:k over 1 5; reserve a:gone h 1 50; "+
		"reserve b:k a:h 1 50; del a:gone; once a:live 50 incrby a:n 1; once a:over 5 get k; once b:live 50 get k"), epoch)
	for of, want := range map[command.Listed]string{command.IDs: `["a:live" 40] 1`, command.Holds: `["a:k" "open" 3 40] [1 10]`} {
		l := command.Listing{Of: of, Prefix: []byte("a:"), Count: 100}
		var got []string
		next, items := m.Browser.List(l, at(10))
		for _, item := range items {
			got = append(got, fmt.Sprint(command.Reply(item), " ", apply(m, l.Removal(item), at(10))))
		}
		if _, left := m.Browser.List(l, at(10)); next != 0 || !slices.Equal(got, []string{want}) || len(left) > 0 {
			t.Errorf("listed and removed %q, leaving %d; want %s", got, len(left), want)
		}
	}
	if reply := apply(m, parse("once a:live 50 incrby a:n 1"), at(10)); reply.String() != "2" {
		t.Errorf("a forgotten id gives %v", reply)
	}
}

func TestLivesAreLimitedHoweverTheyAreWrapped(t *testing.T) {
	l := newLanes(capacity.Config{Chunks: 1, MaxIDLife: time.Second, MaxHoldLife: time.Minute})
	for line, tooLong := range map[string]bool{
		"once id 1000 get k": false, "reserve k h 1 60000": false, "set k 1 99999999": false,
		"once new 1001 get k": true, "reserve k new 1 60001": true, "0#1/0 multi get k; once new 1001 get k": true,
		"all debit k 1, reserve k new 1 60001": true, "once other 5 reserve k new 1 60001": true,
	} {
		if reply := l.do(parse(line)); reply.IsTooLongLived() != tooLong {
			t.Errorf("%s gets %v", line, reply)
		}
	}
}

func TestTheAdvanceOfALongKeyIsListedWithoutItsCounterOrItsPeriods(t *testing.T) {
	m, key := NewMachine(capacity.Config{Chunks: 1}), fmt.Sprintf("%0300d", 0)
	for _, line := range []string{"plan set p 9 0 1000", "set " + key + " 5", "hold h 1000 spend 12 " + key + "=p", "del " + key + " books", "del " + key} {
		apply(m, parse(line), epoch)
		m = restore(t, m.store.Config, snapshot(m))
	}
	m.Barrier(at(1))
	_, items := m.Browser.List(command.Listing{Of: command.Holds, Count: 100}, at(1))
	if len(items) != 1 || apply(m, command.ReleaseOf(items[0]), at(1)).String() != "[1]" {
		t.Fatalf("the holds are %q", items)
	}
	if spent, _ := apply(m, parse("spend 9 "+key+"=p"), at(1)).Spent(); !spent.Granted {
		t.Error("the allowance is still held")
	}
}
