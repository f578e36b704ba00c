package route

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/serving/session"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// splitting is a world whose router is given only the first group. A split gives the key a to the second.
type splitting struct {
	*world
	parent, child *fakeGroup
}

func newSplitting(t *testing.T) splitting {
	w := newWorld(t, "")
	w.groups = w.groups[:2]
	w.groups[0].ownership = nil
	w.router = New([]*Group{w.groups[0].Group}, "")
	w.router.Reach = func([]string) *Group { return w.groups[1].Group }
	return splitting{w.connect(0), w.groups[0], w.groups[1]}
}

// pass takes some steps, of which the router hears only the last.
func (s splitting) pass(verbs ...slot.Verb) {
	for _, verb := range verbs {
		o := s.parent.ownership
		s.parent.ownership, _ = o.After(slot.Step{
			Verb: verb, Version: o.VersionOrZero() + 2, Cluster: 1, Child: slot.Child{Ranges: slot.Set{slot.Part(1, 2)}, Addresses: []string{"child:1"}},
		})
	}
	s.child.ownership = s.parent.ownership.OfChild()
	s.parent.HearSlots(0, s.parent.ownership)
}

func (s splitting) plan() {
	s.pass(slot.VerbCount, slot.VerbTry, slot.VerbPlan)
	s.run(time.Millisecond)
}

// hold keeps the parent's replies back until the result is called.
func (s splitting) hold() (release func()) {
	s.parent.perStep = -1
	return func() { s.parent.perStep = 0 }
}

func TestACommandGoesToTheChildOnlyOnceTheParentHasRefusedIt(t *testing.T) {
	s := newSplitting(t)
	s.plan()
	release := s.hold()
	early := s.incr(2)
	s.run(time.Millisecond)
	s.pass(slot.VerbCede)
	s.run(time.Millisecond)
	waiting := s.incr(2)
	s.expect(waiting, "")
	s.connect(1).expect(waiting, "1")
	s.expect(early, "")
	release()
	s.expect(early, "2")
}

func TestAConnectionDoesNotOvertakeItselfByWayOfTheChild(t *testing.T) {
	s := newSplitting(t)
	s.plan()
	release := s.hold()
	s.terms.Ordered = true
	first, second := s.incr(2), s.incr(2)
	s.expect(first, "")
	s.pass(slot.VerbCede)
	third := s.connect(1).incr(2)
	s.expect(third, "")
	release()
	s.expect(first, "1")
	s.expect(second, "2")
	s.expect(third, "3")
}

func TestAnIDIsForgottenInAChildThatWasFoundedMeanwhile(t *testing.T) {
	s, forgotten := newSplitting(t), false
	s.plan()
	s.child.ignores = func(cmd command.Command) bool {
		op, _ := cmd.Op()
		forgotten = forgotten || op.Kind == command.KindForget
		return false
	}
	release := s.hold()
	forget := s.send(command.KindForget, "id")
	s.pass(slot.VerbCede)
	s.connect(1)
	release()
	if s.expect(forget, "0"); !forgotten {
		t.Error("the child keeps the id")
	}
}

// The parent runs it before the split, and its reply comes after. The child has that state, and uses the id again.
func TestAChildDoesNotRepeatWhatItsParentRanBeforeTheSplit(t *testing.T) {
	s := newSplitting(t)
	s.plan()
	release := s.hold()
	forget := s.send(command.KindForget, "id")
	s.run(time.Millisecond)
	_, inherited, _, _ := s.parent.unread.Next()
	s.child.store.Do(slices.Clone(inherited))
	s.pass(slot.VerbCede)
	s.connect(1)
	charge := func() string {
		return s.child.store.Do(command.Op{Kind: command.KindIncrBy, Key: []byte("a"), N: 1}.Append(command.AppendOnce(nil, []byte("id"), 60_000))).String()
	}
	charge()
	release()
	s.expect(forget, "0")
	if again := charge(); again != "1" {
		t.Errorf("a repeat under the id gets %s", again)
	}
}

func TestAnEdgeThatHasMissedTheWholeSplitStillReachesEveryGroup(t *testing.T) {
	for _, replyComesWithTheNews := range []bool{false, true} {
		s := newSplitting(t)
		s.child.store.Do(command.Op{Kind: command.KindIncrBy, Key: []byte("{a}"), N: 1}.Append(command.AppendOnce(nil, []byte("id"), 60_000)))
		release := s.hold()
		forget, kept, moved := s.send(command.KindForget, "id"), s.incr(0), s.incr(2)
		s.run(time.Millisecond)
		s.pass(slot.VerbCount, slot.VerbTry, slot.VerbPlan, slot.VerbCede)
		if release(); replyComesWithTheNews {
			s.parent.answer(s.now)
		}
		s.expect(forget, "")
		s.expect(kept, "1")
		s.connect(1).expect(moved, "1")
		s.expect(forget, "1")
	}
}

func TestAWithdrawalIsNotLeftToTheWrongGroup(t *testing.T) {
	id := command.NewSessionID(command.Time(zero.UnixNano()), 1)
	numbered := func(number uint64) command.Command {
		return command.AppendNumbered(nil, command.Op{Kind: command.KindIncrBy, Key: []byte("a"), N: 7}.Append(nil), id, number, 0)
	}
	for _, knowsOfTheSplit := range []bool{true, false} {
		s := newSplitting(t)
		s.child.store.Do(numbered(1))
		if s.pass(slot.VerbCount, slot.VerbTry, slot.VerbPlan, slot.VerbCede); knowsOfTheSplit {
			s.run(time.Millisecond)
		}
		ran, neverRan := s.submit(command.AppendWithdrawal(nil, id, 1, 0)), s.submit(command.AppendWithdrawal(nil, id, 2, 0))
		s.run(5 * time.Millisecond)
		s.connect(1).expect(ran, "7")
		s.expect(neverRan, command.Withdrawn.String())
		s.expect(s.submit(numbered(2)), replyCopyWithdrawn.String())
	}
}

// Another edge's withdrawal has reached the parent, and not yet the child, where a copy may still run.
func TestAParentsWithdrawalDoesNotSpeakForItsChild(t *testing.T) {
	s, id := newSplitting(t), command.NewSessionID(command.Time(zero.UnixNano()), 1)
	s.plan()
	release := s.hold()
	late := s.submit(command.AppendNumbered(nil, command.Op{Kind: command.KindIncrBy, Key: []byte("a"), N: 7}.Append(nil), id, 1, 0))
	s.run(time.Millisecond)
	s.pass(slot.VerbCede)
	s.parent.store.Do(command.AppendWithdrawal(nil, id, 1, 0))
	s.parent.ownership = nil // a machine looks at the session before the slot
	release()
	s.parent.answer(s.now)
	s.router.Flush(s.now, func(int, *session.Effects) {})
	if got := s.replies[late]; !strings.HasPrefix(got, "TRYAGAIN") || got == command.Withdrawn.String() {
		t.Errorf("the late copy gets %q", got)
	}
}

func TestAPlanThatIsUndoneLeavesOneCluster(t *testing.T) {
	s := newSplitting(t)
	s.plan()
	s.pass(slot.VerbUndo)
	if s.expect(s.incr(2), "1"); !s.child.Dropped() || s.router.View().Stage != Whole {
		t.Errorf("the view is %+v", s.router.View())
	}
}

func TestAScanGoesOnThroughTheFirstSplit(t *testing.T) {
	const place, wholeCursor = 12345, 1<<52 | 12345
	s := newSplitting(t)
	s.plan()
	s.pass(slot.VerbCede)
	if group, inner := SplitCursor(s.connect(1).router.View().StoreCursor(wholeCursor)); group != 0 || inner != command.LengthenCursor(place) {
		t.Errorf("it goes on in group %d at %x", group, inner)
	}
}

// That is so for a moment when a lost child is replaced at the same addresses.
func TestAChildWhoseReplicasDisagreeDoesNotStopItsParent(t *testing.T) {
	s := newSplitting(t)
	s.plan()
	s.pass(slot.VerbCede)
	s.run(time.Millisecond)
	successor := *s.child.ownership
	successor.Born++
	s.child.Repoint(1, "child:2")
	s.child.Pong(s.now, 0, session.Pong{Cluster: 8, Ready: true}, s.child.ownership)
	s.child.HearSlots(1, &successor)
	if s.run(time.Millisecond); s.router.View().Stage != Mapped {
		t.Errorf("every command is refused: %v", s.router.View().Fault)
	}
}

func TestAnIDIsForgottenBehindItsTryThatIsHandedBack(t *testing.T) {
	charge := command.Op{Kind: command.KindIncrBy, Key: []byte("a"), N: 1}.Append(command.AppendOnce(nil, []byte("id"), 60_000))
	for _, forgetsAfterTheNews := range []bool{false, true} {
		s := newSplitting(t)
		s.terms.Ordered = true
		s.plan()
		release := s.hold()
		first, forget := s.submit(charge), 0
		if !forgetsAfterTheNews {
			forget = s.send(command.KindForget, "id")
		}
		s.run(time.Millisecond)
		s.pass(slot.VerbCede)
		if s.connect(1); forgetsAfterTheNews {
			forget = s.send(command.KindForget, "id")
		}
		second := s.submit(charge)
		s.run(5 * time.Millisecond)
		release()
		s.run(20 * time.Millisecond)
		s.expect(first, "1")
		s.expect(forget, "1")
		s.expect(second, "2")
	}
}

// restartBesideASibling lists the parent and an earlier child, which is down. The parent knows that by other addresses.
func restartBesideASibling(t *testing.T) splitting {
	s, sibling := newSplit(t), newWorld(t, "").groups[2]
	o := *s.parent.ownership
	o.Ranges = slot.Set{slot.Part(0, 4)}
	o.Children = append([]slot.Child{{Born: 1, State: slot.Released, Ranges: slot.Set{slot.Part(1, 4)}, Addresses: []string{"10.0.0.7:1"}}}, o.Children...)
	s.parent.ownership = &o
	s.restart(s.parent, sibling)
	sibling.addresses = []string{"sibling:1"}
	s.router.store = o.Name
	return s
}

func TestAChildIsFoundWhileItsSiblingIsDownAndListedByAnotherName(t *testing.T) {
	s := restartBesideASibling(t)
	var asked []string
	s.router.LookUp = func(address string) { asked = append(asked, address) }
	s.connect(0).run(untilDown)
	for _, address := range asked {
		s.router.HearPlace(address, []string{strings.Replace(address, "sibling", "10.0.0.7", 1)})
	}
	s.run(time.Millisecond)
	s.connect(2).expect(s.incr(2), "1")
}

func TestAChildIsFoundWhileItsSiblingIsDownAndHasMoved(t *testing.T) {
	s := restartBesideASibling(t)
	s.connect(0).run(untilDown)
	knownbug.Expect(t, "K82", "not dialled", func() error {
		if len(s.router.groups) == 2 {
			return errors.New("the child is not dialled")
		}
		return nil
	})
}
