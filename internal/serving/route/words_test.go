package route

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/serving/session"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

const untilDown = timeouts.GroupDown + 3*timeouts.OutageLook

// restart gives the world a new router, whose list has the groups that are named. Any other that it dials is the child.
func (s splitting) restart(given ...*fakeGroup) {
	s.groups = append(given, s.child)
	var ways []*Group
	for i, g := range s.groups {
		g.Group = NewGroup(g.claim.Who, session.Config{Replicas: 1, Seed: [32]byte{1: byte(1 + i)}})
		ways = append(ways, g.Group)
	}
	s.router = New(ways[:len(given)], "")
	s.router.Reach = func([]string) *Group { return s.child.Group }
}

func newSplit(t *testing.T) splitting {
	s := newSplitting(t)
	s.plan()
	s.pass(slot.VerbCede)
	s.connect(1)
	return s
}

func TestAParentsNameWithItsChildsSlotsIsTakenForNeither(t *testing.T) {
	s := newSplitting(t)
	s.plan()
	s.pass(slot.VerbCede)
	s.child.name = s.parent.pong().Cluster
	forget := s.connect(1).send(command.KindForget, "id")
	s.expect(forget, "")

	s.parent.HearSlots(0, s.child.ownership)
	s.parent.Pong(s.now, 0, s.parent.pong(), s.child.ownership)
	s.run(time.Millisecond)
	s.parent.Pong(s.now, 0, s.parent.pong(), s.parent.ownership)
	s.child.name = 0
	s.connect(1).expect(forget, "0")
	s.expect(s.incr(2), "1")
}

func TestOneListIsNotTakenForAWholeClusterBeforeThatSaysSo(t *testing.T) {
	g := NewGroup("the parent", session.Config{Replicas: 3})
	r := New([]*Group{g}, "")
	r.Reach = func([]string) *Group { return NewGroup("the child", session.Config{Replicas: 1}) }
	expect := func(want Stage, groups int) {
		t.Helper()
		if r.Flush(0, func(int, *session.Effects) {}); r.View().Stage != want || len(r.View().InUse) != groups {
			t.Errorf("the view is %+v", r.View())
		}
	}
	g.LinkUp(0, 0, session.Pong{Cluster: 1, Ready: true}, newSplit(t).parent.ownership)
	expect(Learning, 1)
	g.LinkUp(0, 1, session.Pong{Cluster: 1}, nil) // a follower makes the majority
	expect(Mapped, 2)
}

func TestARetiredVotersWordDoesNotOutliveANewerOne(t *testing.T) {
	s := newSplit(t)
	g := NewGroup("the parent", session.Config{Replicas: 3})
	r := New([]*Group{g}, "")
	r.Reach = func([]string) *Group { return NewGroup("the child", session.Config{Replicas: 1}) }
	expectMap := func() {
		t.Helper()
		if r.Flush(0, func(int, *session.Effects) {}); r.View().Map == nil || g.Ownership() != s.parent.ownership {
			t.Fatalf("the view is %+v, and the parent has %+v", r.View(), g.Ownership())
		}
	}
	for replica := range 3 {
		g.LinkUp(0, replica, session.Pong{Cluster: 1, Ready: true}, nil)
	}
	g.Pong(0, 0, session.Pong{Cluster: 1}, nil)
	g.Pong(0, 1, session.Pong{Cluster: 1}, nil)
	g.Pong(0, 2, session.Pong{Cluster: 1, Ready: true}, s.parent.ownership)
	expectMap()
	g.Pong(0, 2, session.Pong{Cluster: 2, Ready: true}, s.child.ownership)
	expectMap()
}

func TestAChildsFirstAddressesAreNotUsedWhileItsSuccessorMayBeInTheList(t *testing.T) {
	s := newSplit(t)
	promoted := newWorld(t, "").groups[2]
	promoted.ownership, promoted.name = s.child.ownership, 99
	s.restart(s.parent, promoted)
	s.router.store = s.parent.ownership.Name
	s.router.Reach = func([]string) *Group {
		t.Fatal("it dials the group that was replaced")
		return nil
	}
	s.connect(0).run(untilDown)
	s.expect(s.incr(0), "1")
	s.expect(s.incr(2), "TRYAGAIN")
	s.connect(1).expect(s.incr(2), "1")
}

func TestAChildIsFoundWhileAnotherFoundedGroupIsDown(t *testing.T) {
	w := newWorld(t, "")
	s, down := splitting{w, w.groups[0], w.groups[1]}, w.groups[2]
	s.parent.ownership.Ranges = slot.Set{{First: 4000, Last: slot.Count - 1}}
	s.pass(slot.VerbPlan, slot.VerbCede)
	s.restart(s.parent, down)
	s.router.store = "ours"
	s.connect(0).run(untilDown)
	s.connect(2).expect(s.incr(2), "1")
}

func TestACopyAtAChildsAddressesServesOnlyThoseWhoHaveMetTheChildThere(t *testing.T) {
	s := newSplit(t)
	s.child.name = 99
	s.connect(1).expect(s.incr(2), "1")

	s.restart(s.parent)
	sent := s.connect(0).connect(1).incr(2)
	s.run(untilDown)
	s.expect(sent, "TRYAGAIN")
}

func TestAParentThatIsRestoredFromBeforeItsSplitOverlapsItsChild(t *testing.T) {
	w := newWorld(t, "")
	s := splitting{w, w.groups[0], w.groups[1]}
	s.parent.ownership.Ranges = slot.Set{slot.Part(0, 1)}
	backup := s.parent.ownership
	s.restart(s.parent)
	s.pass(slot.VerbPlan, slot.VerbCede)
	s.connect(0).connect(1).expect(s.incr(2), "1")
	s.parent.ownership, s.parent.name = backup, 99
	s.connect(0).expect(s.incr(2), "CLUSTERDOWN the groups overlap")
}

func TestAChildInTheListGivesWayToTheOneThatHasReplacedIt(t *testing.T) {
	s := newSplit(t)
	lost := newWorld(t, "").groups[2]
	lost.ownership, lost.name = s.child.ownership, s.child.firstName
	lost.ignores = everything
	s.pass(slot.VerbReplace)
	s.restart(s.parent, lost)
	s.connect(0, 1).connect(2).expect(s.incr(2), "1")
	s.expect(s.send(command.KindForget, "id"), "0")
}

func TestAPersistentCommandDoesNotStayWithAChildThatWasReplaced(t *testing.T) {
	for _, isGiven := range []bool{false, true} {
		s := newSplit(t)
		lost, successor := s.child, newWorld(t, "").groups[2]
		if isGiven {
			lost.name = lost.firstName
			s.child = successor
			s.restart(s.parent, lost)
			s.connect(0, 1)
		} else {
			s.groups = append(s.groups, successor)
		}
		s.router.Reach = func([]string) *Group { return successor.Group }
		lost.ignores = everything
		s.terms.Persistent = true
		report := s.incr(2)
		s.expect(report, "")
		s.pass(slot.VerbReplace)
		s.expect(report, "TRYAGAIN")
	}
}

func TestAStoreMustBeNamedOrHaveMostOfTheList(t *testing.T) {
	w := newWorld(t, "").connect(2)
	w.run(untilDown)
	w.expect(w.incr(2), "TRYAGAIN")
	w.connect(1).expect(w.incr(2), "1")

	w = newWorld(t, "ours").connect(2)
	w.run(untilDown)
	w.expect(w.incr(2), "1")
}

func TestASplitRenumbersNoGroup(t *testing.T) {
	w := newWorld(t, "")
	s, other := splitting{w, w.groups[0], w.groups[1]}, w.groups[2]
	s.parent.ownership.Ranges, other.ownership.Ranges = slot.Set{slot.Part(0, 3), slot.Part(2, 3)}, slot.Set{slot.Part(1, 3)}
	for _, verb := range []slot.Verb{slot.VerbPlan, slot.VerbCede} {
		o := s.parent.ownership
		s.parent.ownership, _ = o.After(slot.Step{Verb: verb, Version: o.Version + 1, Child: slot.Child{Ranges: slot.Set{slot.Part(0, 3)}, Addresses: []string{"child:1"}}})
	}
	s.restart(s.parent, other)
	if order := s.connect(0, 1).router.View().Map.Order(); !slices.Equal(order, []int{0, 1, 2}) {
		t.Errorf("the order is %v", order)
	}
}

func TestANewEdgeWithAnOldListServesNoKeyOfAForgottenChild(t *testing.T) {
	s := newSplit(t)
	s.expect(s.incr(2), "1")
	s.parent.ownership, s.parent.name = nil, 99
	s.restart(s.parent)
	again := s.connect(0).incr(2)
	s.run(5 * time.Millisecond)
	knownbug.Expect(t, "A6", "the counter has counted to 1 in both", func() error {
		if s.replies[again] == "1" {
			return errors.New("the counter has counted to 1 in both")
		}
		return nil
	})
}

func TestAChildIsFoundWhileItsListedSiblingIsDown(t *testing.T) {
	s, sibling := newSplit(t), newWorld(t, "").groups[2]
	o := *s.parent.ownership
	o.Ranges = slot.Set{slot.Part(0, 4)}
	o.Children = append([]slot.Child{{Born: 1, State: slot.Released, Ranges: slot.Set{slot.Part(1, 4)}, Addresses: []string{"sibling:1"}}}, o.Children...)
	s.parent.ownership = &o
	s.restart(s.parent, sibling)
	sibling.addresses = []string{"sibling:1"}
	s.connect(0).run(untilDown)
	s.connect(2).expect(s.incr(2), "1")
}

func TestANewRouterServesTheOneGroupThatAnswers(t *testing.T) {
	w := newWorld(t, "").connect(2)
	w.run(untilDown)
	sent := w.incr(2)
	w.run(5 * time.Millisecond)
	knownbug.Expect(t, "K6", "TRYAGAIN", func() error {
		if w.replies[sent] != "1" {
			return errors.New(w.replies[sent])
		}
		return nil
	})
}

// withThreeAddresses gives a group two more, at which nobody answers.
func withThreeAddresses(g *fakeGroup) *Group {
	g.Group = NewGroup(g.claim.Who, session.Config{Replicas: 3, Seed: [32]byte{2: 1}})
	return g.Group
}

func TestOneAddressOfAChildIsEnough(t *testing.T) {
	s := newSplit(t)
	s.restart(s.parent)
	withThreeAddresses(s.child)
	s.connect(0).connect(1).expect(s.incr(2), "1")
}

func TestOneAddressIsEnoughOnlyForAnOriginalGroupOfTheNamedStore(t *testing.T) {
	for _, c := range []struct {
		store      string
		restoredAs uint64
		want       string
	}{{"ours", 0, "1"}, {"", 0, "TRYAGAIN"}, {"ours", 99, "TRYAGAIN"}} {
		w := newWorld(t, "")
		g := w.groups[1]
		g.format = format.Eleven
		g.name = c.restoredAs
		w.router = New([]*Group{w.groups[0].Group, withThreeAddresses(g), w.groups[2].Group}, c.store)
		w.connect(0, 1, 2).run(untilDown)
		w.expect(w.incr(1), c.want)
	}
}
