package slot

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// after takes steps as a barrier would, through the encoding. A plan is for the upper half of all slots.
func after(t *testing.T, o *Ownership, verbs ...Verb) *Ownership {
	t.Helper()
	for _, verb := range verbs {
		next, err := o.After(Step{Verb: verb, Version: o.VersionOrZero() + 1, Cluster: 7, Child: Child{Ranges: Set{Part(1, 2)}, Addresses: []string{"child:7379"}, Members: "m"}})
		if err == nil {
			o, err = ParseOwnership(next.Encode())
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return o
}

func TestAGroupServesOnlyWhatItStillOwns(t *testing.T) {
	var o *Ownership
	leaving := op(command.KindDebit, "a")
	for _, step := range []struct {
		verb                   Verb
		crosses, serves, keeps bool
	}{
		{VerbCount, true, true, true}, {VerbTry, false, true, true}, {VerbPlan, false, true, true}, {VerbUndo, true, true, true},
		{VerbCount, true, true, true}, {VerbTry, false, true, true}, {VerbPlan, false, true, true},
		{VerbCede, false, false, true}, {VerbRelease, false, false, false},
	} {
		o = after(t, o, step.verb)
		kept, _ := ParseOwnership(o.Kept())
		crosses, serves := o.Refusal(multi(leaving, op(command.KindGet, "b"))) == nil, o.Refusal(leaving) == nil
		if keeps := kept == nil || kept.Owns(o.Of(leaving)); crosses != step.crosses || serves != step.serves || keeps != step.keeps {
			t.Errorf("after %s: crosses slots %v, serves %v, keeps %v", step.verb, crosses, serves, keeps)
		}
	}
}

func TestASplitRefusesWhatMakesNoSense(t *testing.T) {
	tried := after(t, nil, VerbCount, VerbTry)
	ceded := after(t, tried, VerbPlan, VerbCede)
	plan := func(r Range, addresses ...string) Step {
		return Step{Verb: VerbPlan, Child: Child{Ranges: Set{r}, Addresses: addresses}}
	}
	for _, c := range []struct {
		from *Ownership
		step Step
		want string
	}{
		{after(t, nil, VerbCount), plan(Part(1, 2)), "no step"},
		{ceded, Step{Verb: VerbUndo}, "no step"},
		{ceded, plan(Range{1, 1}), "no step"},
		{after(t, ceded, VerbRelease), Step{Verb: VerbCount}, "no step"},
		{after(t, ceded, VerbRelease), plan(Range{8000, 8200}), "and not 8192-8200"},
		{tried, plan(Part(0, 1)), "at least one slot"},
		{tried, plan(Part(1, 2), "nowhere"), "host:port"},
		{nil, Step{Verb: VerbCount, Prefixes: []string{"a", "ab"}}, "also covers"},
	} {
		c.step.Version = 100
		if _, err := c.from.After(c.step); !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%s from %s: got %v, want %q", c.step.Verb, c.from.Stage(), err, c.want)
		}
	}
}

func TestEitherSidesWordGivesTheChildItsSlots(t *testing.T) {
	planned := after(t, nil, VerbCount, VerbTry, VerbPlan)
	ceded := after(t, planned, VerbCede)
	child, stale := Claim{Heard: true, Cluster: ChildName(7, ceded.Leaving().Born), Ownership: ceded.OfChild()}, Claim{Heard: true, Cluster: 7, Ownership: planned}
	for _, claims := range [][]Claim{{child, stale}, {{Born: ceded.Leaving().Born, Given: ceded.Leaving().Ranges}, {Heard: true, Ownership: ceded}}} {
		for at := range 2 {
			m, err := NewMap(claims)
			if err != nil {
				t.Fatal(err)
			}
			if owner, _ := m.Owner(Count - 1); owner != at || !m.Final || m.Order()[1] != at {
				t.Errorf("the last slot is with %d, in the order %v", owner, m.Order())
			}
			slices.Reverse(claims)
		}
	}
	stale.Cluster++
	if _, err := NewMap([]Claim{stale, child}); err == nil {
		t.Error("a parent's backup from before a split fits with its child's")
	}
}

func TestARestoredClusterLeadsToNoChild(t *testing.T) {
	planned := after(t, nil, VerbCount, VerbTry, VerbPlan)
	if planned.Restored() != nil {
		t.Error("a cluster that was never split is restored as a group")
	}
	if o := after(t, planned, VerbCede).Restored(); o.Stage() != StageCeded || o.Leaving().Addresses != nil {
		t.Errorf("got %+v", o)
	}
}

func TestHalfGoesByTheLoadAndThenByTheSlots(t *testing.T) {
	all, v := Set{Part(0, 4)}, NewSurvey()
	if got := v.Half(all).String(); got != "2048-4095" {
		t.Errorf("an idle group would give %s", got)
	}
	v.Load[10], v.Load[20], v.Load[30], v.Load[4000] = 30, 20, 45, 5
	if half := v.Half(all); v.LoadOf(half) != 45 && v.LoadOf(half) != 50 {
		t.Errorf("%s has %d%% of the load", half, v.LoadOf(half))
	}
	if got := v.Half(Set{{5, 5}}); got != nil {
		t.Errorf("half of one slot is %s", got)
	}
}

func TestARestoredParentGivesNoSlotOfAGrandchildAgain(t *testing.T) {
	store := Store{Name: "eu"}
	parent := &Ownership{Store: store, Version: 3, Ranges: Set{Part(0, 2)}, Children: []Child{{Born: 2, State: Frozen, Ranges: Set{Part(1, 2)}}}}
	restored, err := parent.Beside(&Ownership{Store: store, Version: 9, Born: 8, Ranges: Set{Part(3, 4)}})
	if err == nil {
		restored, err = restored.After(Step{Verb: VerbReplace, Version: 20})
	}
	if err != nil {
		t.Fatal(err)
	}
	if got := restored.OfChild().Slots(); got != "8192-12287" {
		t.Errorf("the next child gets slots %s", got)
	}
}

func TestASuccessorKeepsItsNumberAndOlderClientsAreNotTold(t *testing.T) {
	ownerships := map[bool]*Ownership{}
	for _, keep := range []bool{false, true} {
		var o *Ownership
		for _, verb := range []Verb{VerbCount, VerbTry, VerbPlan, VerbCede, VerbReplace, VerbReplace} {
			next, err := o.After(Step{Verb: verb, Version: o.VersionOrZero() + 1, Child: Child{Ranges: Set{Part(1, 2)}}, KeepNumber: keep})
			if err != nil {
				t.Fatal(err)
			}
			o = next
		}
		ownerships[keep] = o
	}
	stored, err := ParseOwnership(ownerships[true].Encode())
	if err != nil {
		t.Fatal(err)
	}
	const planned = 3
	child, err := ParseOwnership(stored.OfChild().Encode())
	if err != nil || child.Rank() != Count+planned || child.Tag() == child.Rank() {
		t.Errorf("the second successor is %+v: %v", child, err)
	}
	if stored.ForOlderClients().Encode() != ownerships[false].Encode() || child.ForOlderClients().Encode() != ownerships[false].OfChild().Encode() {
		t.Error("an older client is sent what it cannot read")
	}
}
