package quota

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// ask sends a read as its proposer would: again as a write, if it must.
func ask(m *Machine, line string, stamp command.Time) command.Reply {
	if reply := apply(m, parse(line), stamp); !reply.IsAgain() {
		return reply
	}
	return apply(m, parse(line).Strict(), stamp)
}

func intOf(r command.Reply) int64 {
	n, _, _ := r.CutInt()
	return n
}

// listedHolds sums the holds on a key as TH.LIST finds them, which is without the trees.
func listedHolds(m *Machine, key string, stamp command.Time) (count, amount int64) {
	for l := (command.Listing{Of: command.Holds, Prefix: []byte(key), Count: 100}); ; {
		var items [][]byte
		l.Cursor, items = m.Browser.List(l, stamp)
		for _, item := range items {
			if command.IsRemnant(item) {
				continue
			}
			count, amount = count+1, amount+intOf(slices.Collect(command.Reply(item).Elements())[2])
		}
		if l.Cursor == 0 {
			return count, amount
		}
	}
}

func TestInspectionAgreesWithTheOtherCommands(t *testing.T) {
	t.Parallel()
	kinds, withHolds := map[string]int{}, 0
	for seed := range uint64(300) {
		w, m := newWorld(seed), NewMachine(worldConfig)
		for range 60 {
			w.event().applyTo(m)
			now := max(at(w.nowMs+5), m.store.TimeOfKey([]byte("a"))) // after every stamp and step so far, so that the key's time is this too
			got := maps.Collect(ask(m, "inspect a", now).Fields())
			var count, amount int64
			for item := range got["holds"].Elements() {
				hold := maps.Collect(item.Fields())
				count, amount = count+intOf(hold["count"]), amount+intOf(hold["amount"])
			}
			wantCount, wantAmount := listedHolds(m, "a", now)
			if count != wantCount || amount != wantAmount || intOf(got["ttl_ms"]) != intOf(ask(m, "pttl a", now)) {
				t.Fatalf("seed %d: %v, with %d holds of %d in all", seed, got, wantCount, wantAmount)
			}
			if balance := got["balance"]; balance != nil && !slices.Contains([]string{balance.String(), `"` + balance.String() + `"`}, ask(m, "get a", now).String()) {
				t.Fatalf("seed %d: %v, but GET says %v", seed, got, ask(m, "get a", now))
			}
			kinds[got["kind"].String()]++
			withHolds += int(record.OneIf(count > 1))
		}
	}
	if len(kinds) != 5 || withHolds == 0 {
		t.Errorf("it met %v, and several holds %d times", kinds, withHolds)
	}
}

func withManyHolds(holds int) *Machine {
	m := NewMachine(capacity.Config{Chunks: 16})
	apply(m, parse(fmt.Sprint("set k ", holds)), epoch)
	for i := range holds {
		apply(m, parse(fmt.Sprint("reserve k ", i, " 1 ", 1+i)), epoch)
	}
	return m
}

func TestInspectionOfManyHoldsIsShort(t *testing.T) {
	m := withManyHolds(20_000)
	m.Barrier(at(5000)) // which leaves the lapsed ones in the tree
	reply := apply(m, parse("inspect k"), at(5000))
	got := maps.Collect(reply.Fields())
	var ends []int64
	for item := range got["holds"].Elements() {
		ends = append(ends, intOf(maps.Collect(item.Fields())["ttl_ms"]))
	}
	if fmt.Sprint(got["balance"], got["held"], got["more_holds"], ends) != "5000 15000 1 [1 2 3 4 5 6 7 8 9 10]" || len(reply) > 512 {
		t.Errorf("%d bytes: %v", len(reply), reply)
	}
}

func BenchmarkInspect(b *testing.B) {
	for _, holds := range []int{10, 1_000_000} {
		b.Run(fmt.Sprint(holds, " holds"), func(b *testing.B) {
			m, inspect := withManyHolds(holds), []command.Command{parse("inspect k")}
			for b.Loop() {
				m.Apply(inspect, epoch, func(int, command.Reply) {})
			}
		})
	}
}

func TestInspectionShowsTheLapseOfAHeldAllowanceAtOnce(t *testing.T) {
	m := NewMachine(worldConfig)
	for _, line := range []string{"plan set p 100 0 month1", "hold call 100 spend 50 k=p"} {
		apply(m, parse(line), epoch)
	}
	for atMs, held := range map[int64]int64{99: 50, 100: 0} {
		twin := twinOf(t, m)
		if got := maps.Collect(ask(twin, "inspect k", at(atMs)).Fields()); intOf(got["held_of_plan"]) != held {
			t.Errorf("after %d ms it shows %v", atMs, got)
		}
		if err := errUnlessReplyBegins(twin, "spend 0 k=p", at(1), fmt.Sprint("[1 ", 100-held, " ")); err != nil {
			t.Errorf("behind it, with an earlier stamp, %v", err)
		}
	}
}
