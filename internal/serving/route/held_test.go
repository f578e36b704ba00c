package route

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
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

func TestANewRouterRefusesNothingForOriginalGroupsWhosePlansDiffer(t *testing.T) {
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
	w.await(w.say("TH.ACCOUNT SET {c} tier pro"), "OK") // once the group has been offered the tier that it lacks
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

// newBesideANewGroup starts a router after group 1 has been founded anew, and has got the tier trial and nothing else.
func newBesideANewGroup(t *testing.T) *world {
	w := newWorld(t, "")
	for i, g := range w.groups {
		g.format = format.Eleven
		g.plansHash = 1
		g.store.Do(w.translate("TH.TIER SET trial"))
		if i != 1 {
			g.plansHash = 5
			g.store.Do(allow(5))
			g.store.Do(w.translate("TH.TIER SET pro allowance 7"))
		}
	}
	return w.connect(0, 1, 2)
}

func TestAGroupThatWasFoundedAnewIsNotTakenToHaveAllPlansForHavingOne(t *testing.T) {
	w := newBesideANewGroup(t)
	w.await(w.say("TH.SPEND c 50 PLAN pro"), "[0 5 ")
	w.await(w.say("TH.ACCOUNT SET {c} tier pro"), "OK")
	w.await(w.say("TH.CHARGE {c}"), `[1 "" 0 0 7]`)
	w.await(w.say("TH.SPEND c 1 PLAN none"), "ERR no plan is named")
}

func TestAnOriginalGroupWaitsForNoOtherOverAPlanThatItHas(t *testing.T) {
	w := newBesideANewGroup(t)
	w.groups[1].ignores = everything
	w.await(w.say("TH.SPEND b 1 PLAN pro"), "[1 4 ")
}

func TestAGroupThatWasFoundedAnewGetsAPlanBeforeAScriptUsesIt(t *testing.T) {
	w := newBesideANewGroup(t)
	shuns := w.shunsByGroup()
	knownbug.Expect(t, "K140", "finds no plan", func() error {
		if !shuns[1] && w.groups[1].store.Do(w.translate("TH.SPEND c 0 PLAN pro")).Code() != 0 {
			return errors.New("a script may use plans in the new group, and finds no plan there")
		}
		return nil
	})
}

func silenceAllBut(w *world, group int) {
	for i, g := range w.groups {
		if i != group {
			g.ignores = everything
			w.incr(i)
		}
	}
	w.run(2 * timeouts.GroupDown)
}

func TestARestoredGroupUsesNoPlanThatOnlySilentGroupsCouldCorrect(t *testing.T) {
	for _, active := range []format.Number{format.Ten, format.Eleven} {
		w, customers := newTiered(t)
		for _, g := range w.groups {
			g.format = active
		}
		w.connect(0, 1, 2)
		restoreWithAnOldTier(w, 1, customers[1])
		w.groups[1].store.Do(allow(100))
		silenceAllBut(w, 1)
		w.await(w.say("TH.SPEND c 50 PLAN pro"), "TRYAGAIN")
		w.await(w.say("TH.CHARGE "+customers[1]+" cost 10"), "TRYAGAIN")
		w.await(w.incr(1), "1")
		if shuns := w.shunsByGroup(); !shuns[1] {
			t.Errorf("in format %d its scripts may use plans", active)
		}
	}
}

func TestOneSoundGroupIsEnoughToCorrectARestoredOne(t *testing.T) {
	w := newPlanned(t)
	restoreWithAnOldPlan(w, 1)
	w.groups[0].ignores = everything
	w.incr(0)
	w.run(2 * timeouts.GroupDown)
	w.await(w.say("TH.SPEND c 50 PLAN pro"), "[0 5 ")
}

func TestCommandsThatWaitedForALostGroupDoNotRunByItsSuccessorsOldPlans(t *testing.T) {
	w := newPlanned(t)
	w.await(w.submit(allow(5)), "OK")
	g := w.groups[1]
	g.Input().LinkDown(w.now, 0)
	w.terms.Patient = true
	spend := w.say("TH.SPEND c 50 PLAN pro")
	w.run(100 * time.Millisecond)
	w.expect(spend, "")
	g.store = submittest.New(submittest.Options{Now: func() time.Time { return zero }})
	g.store.Do(allow(100))
	g.name = 99
	g.plansHash = 100
	w.connect(1).await(spend, "TRYAGAIN")
}

// newBesideOldPlans starts a router. Group 0 has the plan and is silent, 1 has been restored with an older one, and 2 founded anew.
func newBesideOldPlans(t *testing.T, active format.Number) *world {
	w := newWorld(t, "")
	for i, g := range w.groups {
		g.format = active
		g.plansHash = uint64(1 + i)
	}
	w.groups[1].name = 99
	w.groups[1].store.Do(allow(100))
	w.groups[2].store.Do(w.translate("TH.TIER SET trial")) // all that it has got since it was founded anew
	w.groups[0].skew = time.Second
	w.groups[0].store.Do(allow(5))
	w.groups[0].ignores = everything
	w.connect(0, 1, 2).incr(0)
	w.run(2 * timeouts.GroupDown)
	return w
}

func TestAGroupThatWasFoundedAnewIsNoWitnessForAnOldPlan(t *testing.T) {
	w := newBesideOldPlans(t, format.Eleven)
	for _, key := range []string{"c", "a", "c", "a"} { // of the restored group, and of the new one
		w.await(w.say("TH.SPEND "+key+" 50 PLAN pro"), "TRYAGAIN")
	}
	w.await(w.incr(2), "1")
	w.groups[0].ignores = nil
	w.run(2 * timeouts.GroupDown)
	for _, key := range []string{"c", "a"} {
		w.await(w.say("TH.SPEND "+key+" 50 PLAN pro"), "[0 ")
	}
}

func TestAGroupThatWasFoundedAnewDeniesNoPlanWhileTheOthersAreSilent(t *testing.T) {
	w := newBesideANewGroup(t)
	silenceAllBut(w, 1)
	w.await(w.say("TH.SPEND c 1 PLAN pro"), "TRYAGAIN")
	w.await(w.say("TH.ACCOUNT SET {c} tier trial"), "OK")
}

func TestAnOriginalGroupUsesItsPlansWhileTheOthersAreSilent(t *testing.T) {
	w := newBesideANewGroup(t)
	silenceAllBut(w, 0)
	w.await(w.say("TH.SPEND b 1 PLAN pro"), "[1 4 ")
}

func TestANewRouterUsesNoOldPlanBesideASilentGroupInFormat10(t *testing.T) {
	w := newBesideOldPlans(t, format.Ten)
	spend := w.say("TH.SPEND c 50 PLAN pro")
	w.run(20 * time.Millisecond)
	knownbug.Expect(t, "K141", "was granted", func() error {
		if strings.HasPrefix(w.replies[spend], "[1 ") {
			return errors.New("a spend of 50 was granted under an allowance of 5")
		}
		return nil
	})
}

func TestAPlanThatWasNeverSetIsDeniedBesideASilentGroupOnlyInFormat10(t *testing.T) {
	for active, want := range map[format.Number]string{format.Ten: "ERR no plan is named", format.Eleven: "TRYAGAIN"} {
		w := newBesideOldPlans(t, active)
		w.await(w.say("TH.SPEND a 1 PLAN typo"), want)
	}
}
