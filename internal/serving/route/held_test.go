package route

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func copies(cmd command.Command) bool { return cmd.CopiesPlan() }

// newWithOldTierUnread has restored group 1 with an old tier, and lets no copy of a tier be read there.
func newWithOldTierUnread(t *testing.T) (w *world, customers []string) {
	w, customers = newTiered(t)
	restoreWithAnOldTier(w, 1, customers[1])
	w.groups[1].ignores = copies
	return w, customers
}

func TestOnlyTheRestoredGroupsCommandsOnTheSameCustomerWait(t *testing.T) {
	w, customers := newWithOldTierUnread(t)
	held := w.say("TH.CHARGE " + customers[1] + " cost 1")
	w.expect(w.say("TH.CHARGE "+customers[0]+" cost 1"), `[1 "" 0 0 4]`)
	w.expect(w.incr(1), "1")
	w.expect(held, "")
}

func TestACommandOnTheKeyOfAHeldOneStaysBehindIt(t *testing.T) {
	w := newPlanned(t)
	restoreWithAnOldPlan(w, 1)
	w.terms.Ordered = true
	spend := w.say("TH.SPEND c 5 PLAN pro")
	set := w.say("SET c 70")
	w.await(spend, "[1 0 ")
	w.expect(set, "OK")
}

func TestAHeldCommandIsRefusedByItsDeadline(t *testing.T) {
	w, customers := newWithOldTierUnread(t)
	w.terms.Timeout = 200 * time.Millisecond
	held := w.say("TH.CHARGE " + customers[1])
	w.run(190 * time.Millisecond)
	w.expect(held, replyPlansCompared.String())
}

func TestHeldCommandsGoOnceTheHashesAgree(t *testing.T) {
	w, customers := newWithOldTierUnread(t)
	held := w.say("TH.CHARGE " + customers[1])
	w.expect(held, "")
	w.groups[1].plansHash = w.groups[0].plansHash
	w.await(held, "[1")
}

func TestAGroupThatReturnsFromAStallIsNotDoubted(t *testing.T) {
	w, customers := newTiered(t)
	w.groups[1].ignores = everything
	w.incr(1)
	w.run(2 * timeouts.GroupDown)
	w.groups[1].ignores = copies
	w.groups[2].plansHash = 7 // a change is on its way
	w.run(time.Second)
	for _, customer := range customers {
		w.expect(w.say("TH.CHARGE "+customer), "[1")
	}
}

func TestANewRouterHoldsNothingForOriginalGroupsWhosePlansDiffer(t *testing.T) {
	w := newWorld(t, "")
	for _, g := range w.groups {
		g.format = format.Eleven
		g.plansHash = 5
		g.refuses = refusingCopies(command.CodeOOM, false)
		g.store.Do(w.translate("TH.TIER SET pro"))
	}
	w.groups[0].store.Do(w.translate("TH.TIER SET trial allowance 7"))
	w.groups[0].plansHash = 7
	w.connect(0, 1, 2)
	w.expect(w.say("TH.ACCOUNT SET {c} tier pro"), "OK")
	w.expect(w.say("TH.END {c} call cost 1"), "2")
	if shuns := w.shunsByGroup(); len(shuns) != 3 || shuns[0] || shuns[1] || shuns[2] {
		t.Errorf("scripts may use no plan in %v", shuns)
	}
}

func TestAGroupThatWasFoundedAnewGetsAPlanBeforeItIsUsed(t *testing.T) {
	w := newWorld(t, "")
	for i, g := range w.groups {
		g.format = format.Eleven
		if i != 1 {
			g.plansHash = 5
			g.store.Do(allow(5))
		}
	}
	w.connect(0, 1, 2).await(w.say("TH.SPEND c 50 PLAN pro"), "[0 5 ")
}

func TestACommandThatIsHandedOnToAChildIsNotRefusedWhileItIsHeld(t *testing.T) {
	s := newSplitting(t)
	s.parent.format = format.Ten
	s.child.format = format.Ten
	s.child.plansHash = 5
	s.child.ignores = copies
	s.connect(0)
	release := s.hold()
	look := s.submit(command.GetPlan(pro).Append(nil))
	s.run(time.Millisecond)
	s.pass("count", "try", "plan", "cede")
	s.connect(1)
	s.child.plans.sound = false
	release()
	s.run(2 * timeouts.DefaultDeadline)
	s.child.ignores = nil
	s.run(timeouts.DefaultOutcome)
	if s.replies[look] == "" || len(s.source.spread) > 0 {
		t.Errorf("it got %q, and %d commands are still taken for spread", s.replies[look], len(s.source.spread))
	}
}
