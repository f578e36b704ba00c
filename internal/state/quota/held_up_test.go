package quota

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/txn"
)

func TestAHeldUpOutcomeBesideItsWithdrawalSurvivesALoadAndAnUpdate(t *testing.T) {
	for seed := range uint64(16) { // the two outcomes fall in either order
		live, behind := NewMachine(capacity.Config{Chunks: 4}), NewMachine(capacity.Config{Chunks: 4})
		session, late := command.NewSessionID(epoch, seed), onceOf("id", 1000, parse("incrby k 1"))
		late.SetArrival(epoch)
		late = command.AppendNumbered(nil, late, session, 1, 0)
		want := apply(live, late, at(10_000))
		apply(live, command.AppendWithdrawal(nil, session, 1, 0), at(10_000))
		saved := snapshot(live)
		if err := updateFrom(live, behind); err != nil {
			t.Fatal(err)
		}
		if updated := stateOf(behind); !slices.Equal(digests(t, updated), digests(t, saved)) {
			t.Fatalf("an update loses %v", entriesBeyond(saved, updated))
		}
		for _, m := range []*Machine{live, behind, twinOf(t, live)} {
			if got := apply(m, late, at(10_000)); !slices.Equal(got, want) {
				t.Fatalf("a copy gets %v, want %v", got, want)
			}
		}
	}
}

// A reserve is not ordered with commands on any id, so none may decide its outcome.
func TestALateReserveDependsOnNoID(t *testing.T) {
	for f, granted := range map[format.Number]bool{format.Nine: false, format.Ten: true} {
		m, key := NewMachine(capacity.Config{Chunks: 1}), "123456789\x02id" // where a TH.ONCE has its id
		m.SetFormat(f)
		apply(m, parse("set "+key+" 9"), epoch)
		apply(m, parse("once id 2000 incrby other 1"), epoch)
		var got command.Reply
		m.Applier.ApplyBatches([]Batch{{
			Commands: []command.Command{parse("reserve " + key + " h 1 60000")},
			Timing:   txn.Timing{Stamp: at(500), Delay: command.Second},
			Reply:    func(_ int, r command.Reply) { got = slices.Clone(r) },
		}})
		if (got.String() == "[1 8]") != granted {
			t.Errorf("in format %d it gets %v", f, got)
		}
	}
}

func TestAHoldThatIsHeldUpLivesFromItsGrant(t *testing.T) {
	const heldUpMs, lifeMs = 2200, 2000
	for name, send := range map[string]func(m *Machine, hold command.Command){
		"on its way":  func(m *Machine, hold command.Command) { apply(m, hold, at(heldUpMs)) },
		"in a commit": func(m *Machine, hold command.Command) { apply(m, commitOf(m, hold, 0), at(heldUpMs)) },
	} {
		for _, before := range []string{"get b", "hold call 3000 debit b 100", "hold call 3000 debit b 1", "hold call 100 debit b 100"} {
			m, hold := NewMachine(worldConfig), parse(fmt.Sprint("hold call ", lifeMs, " debit b 100"))
			apply(m, parse("set b 100"), at(-1))
			apply(m, parse(before), at(-1))
			hold.SetArrival(epoch)
			send(m, hold)
			last, after := ask(m, "get b", at(heldUpMs+lifeMs-1)).String(), ask(m, "get b", at(heldUpMs+lifeMs+1)).String()
			if last != `"0"` || after != `"100"` {
				t.Errorf("%s, after %s: the budget has %s just before the end, and %s after it", name, before, last, after)
			}
		}
	}
}

// A partition can keep a try from the store for 22 seconds.
func TestAReserveThatComesLongAfterItsSettlingOpensNothing(t *testing.T) {
	for _, retry := range []string{"reserve b call 900 600000", "get b"} {
		m := NewMachine(worldConfig)
		for _, line := range []string{"set b 1000", retry, "settle b call 0"} {
			apply(m, parse(line), epoch)
		}
		m.Barrier(at(29_999))
		sweepAll(m)
		if err := errUnlessReplyBegins(twinOf(t, m), "reserve b call 900 600000", at(29_999), "ERR the hold was settled already"); err != nil {
			t.Errorf("after %s: %v", retry, err)
		}
	}
}
