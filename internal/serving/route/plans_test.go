package route

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
	"github.com/tallyhouse/tallyhouse/internal/serving/syntax"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

var pro = []byte("pro")

func newPlanned(t *testing.T) *world {
	w := newWorld(t, "")
	for _, g := range w.groups {
		g.format = format.Nine
	}
	return w.connect(0, 1, 2)
}

func allow(allowance int64) command.Command {
	return command.SetPlan(pro, &command.Plan{Allowance: allowance, Calendar: command.Calendar{Unit: command.Fixed, LengthMs: command.MaxPeriodMs}}).Append(nil)
}

func (w *world) say(line string) (tag int) { return w.submit(w.translate(line)) }

func (w *world) translate(line string) command.Command {
	var words [][]byte
	for word := range strings.FieldsSeq(line) {
		words = append(words, []byte(word))
	}
	cmd, err := new(syntax.Translator).Translate(syntax.Lookup(words[0]), words[1:], nil)
	if err != nil {
		w.t.Fatal(err)
	}
	return cmd
}

// await leaves time for the steps of a change.
func (w *world) await(tag int, start string) {
	w.t.Helper()
	w.run(20 * time.Millisecond)
	w.expect(tag, start)
}

func (w *world) expectAllowance(want int) {
	w.t.Helper()
	for _, key := range keys {
		w.await(w.say("TH.SPEND "+key+" 0 PLAN pro"), fmt.Sprintf("[1 %d ", want))
	}
}

func TestAChangePrevailsOverTheVersionOfAGroupWhoseClockIsAhead(t *testing.T) {
	w := newPlanned(t)
	w.groups[2].skew = time.Hour
	w.groups[2].store.Do(allow(100))
	w.groups[2].skew = 0
	w.await(w.submit(allow(5)), "OK")
	w.expectAllowance(5)
}

func TestARetryOfAnEarlierChangeUndoesNoLaterOne(t *testing.T) {
	w := newPlanned(t)
	first := command.AppendNumbered(nil, allow(100), command.NewSessionID(command.Time(zero.UnixNano()), 1), 1, 0)
	w.groups[1].ignores = func(cmd command.Command) bool { return !cmd.IsRead() }
	interrupted := w.submit(first)
	w.run(6 * time.Second)
	w.expect(interrupted, "UNKNOWN")
	w.groups[1].ignores = nil
	w.await(w.submit(allow(5)), "OK")
	w.await(w.submit(first), "OK")
	w.expectAllowance(5)
}

// A Go client's session ends in the groups that it does not write to, and it must be told so in order to begin another.
func TestOnlyOneGroupJudgesTheSessionOfAChange(t *testing.T) {
	w := newPlanned(t)
	id := command.NewSessionID(command.Time(zero.UnixNano()), 1)
	for _, g := range w.groups[1:] {
		g.ignores = func(cmd command.Command) bool {
			n, _, _ := cmd.Numbering()
			return n.Session == id
		}
	}
	w.await(w.submit(command.AppendNumbered(nil, allow(5), id, 1, 0)), "OK")
	w.expectAllowance(5)
}

func restoreWithAnOldPlan(w *world, group int) {
	g := w.groups[group]
	backup := submittest.New(submittest.Options{Now: g.store.Now})
	backup.Do(allow(100))
	w.await(w.submit(allow(5)), "OK")
	g.store, g.name, g.plansHash = backup, 99, 100
	w.connect(group)
}

func TestARestoredGroupSpendsByNoOldPlan(t *testing.T) {
	for group := range keys {
		w := newPlanned(t)
		restoreWithAnOldPlan(w, group)
		spend, behind := w.say("TH.SPEND "+keys[group]+" 50 PLAN pro"), w.incr(group)
		w.await(spend, "[0 5 ")
		w.expect(behind, "1")
		if w.router.PlanDifferences() == nil {
			t.Error("an edge would leave the other plans as they are")
		}
	}
}

func TestHashesFromBeforeARestoreEndNoDoubt(t *testing.T) {
	w := newPlanned(t)
	for _, g := range w.groups {
		g.plansHash = 100
	}
	w.connect(0, 1, 2)
	w.groups[0].plansHash = 5 // as after the change, which no pong has told of yet
	w.groups[2].plansHash = 5
	w.groups[1].plansHash = 5
	restoreWithAnOldPlan(w, 1)
	w.await(w.say("TH.SPEND c 50 PLAN pro"), "[0 5 ")
}

func TestAnOldPlanThatCannotBeReplacedIsNotUsed(t *testing.T) {
	w := newPlanned(t)
	restoreWithAnOldPlan(w, 1)
	w.groups[1].ignores = func(cmd command.Command) bool { return cmd.CopiesPlan() && !cmd.IsRead() }
	stale, sound := w.say("TH.SPEND c 50 PLAN pro"), w.say("TH.SPEND a 1 PLAN pro")
	w.expect(sound, "[1 4 ")
	w.run(timeouts.DefaultDeadline)
	w.expect(stale, "TRYAGAIN")
}

func TestAChangeThatAWholeClusterRanReachesItsChild(t *testing.T) {
	s := newSplitting(t)
	s.parent.format, s.child.format = format.Nine, format.Nine
	s.connect(0)
	release := s.hold()
	change := s.submit(allow(5))
	s.run(time.Millisecond)
	s.pass("count", "try", "plan", "cede")
	release()
	s.parent.answer(s.now)
	s.expect(change, "")
	s.connect(1).await(change, "OK")
	s.expectAllowance(5)
}

func TestAChangeFromJustBeforeASplitUndoesNoLaterOneInTheChild(t *testing.T) {
	s := newSplitting(t)
	s.parent.format, s.child.format = format.Nine, format.Nine
	s.connect(0)
	s.plan()
	release := s.hold()
	earlier := s.submit(allow(100))
	s.run(time.Millisecond)
	_, sent, _, _ := s.parent.unread.Next()
	s.parent.store.Do(slices.Clone(sent))
	s.parent.store.Do(allow(5))
	s.pass("cede")
	release()
	s.run(time.Millisecond)
	s.connect(1).await(earlier, "OK")
	s.expectAllowance(5)
}

func TestTheNameOfAHoldThatIsOpenInOneGroupIsRefusedForGood(t *testing.T) {
	w := newPlanned(t)
	w.expect(w.incr(1), "1")
	w.expect(w.say("TH.HOLD call 60000 DEBIT c 1"), "[1")
	w.expect(w.send(command.KindForget, "call"), "ERR the id is an open hold")
}

// shunsByGroup sends each group a script, and returns whether that may use no plan.
func (w *world) shunsByGroup() map[int]bool {
	shuns := map[int]bool{}
	for i, g := range w.groups {
		g.ignores = func(cmd command.Command) bool {
			if call, ok := cmd.Call(); ok {
				shuns[i] = call.ShunsPlans
			}
			return cmd.HasCall()
		}
		w.submit(command.Call{Program: []byte("a spend under the plan")}.Append(nil, [][]byte{[]byte(keys[i])}))
	}
	w.run(20 * time.Millisecond)
	return shuns
}

func TestOnlyAPromotedGroupsScriptsMustShunPlans(t *testing.T) {
	w := newPlanned(t)
	restoreWithAnOldPlan(w, 1)
	if shuns := w.shunsByGroup(); len(shuns) != 3 || shuns[0] || !shuns[1] || shuns[2] {
		t.Errorf("by group: %v", shuns)
	}
}

// newBesideAHalfDoneChange starts a router while only group 0 has the last change of a plan.
func newBesideAHalfDoneChange(t *testing.T) *world {
	w := newWorld(t, "")
	for _, g := range w.groups {
		g.format = format.Nine
		g.store.Do(allow(100))
	}
	w.groups[0].store.Do(allow(5))
	w.groups[0].plansHash = 5
	return w.connect(0, 1, 2)
}

func TestARepairThatAFullGroupRefusesLetsTheOthersScriptsUsePlans(t *testing.T) {
	for name, test := range map[string]struct {
		meanwhile func(*world)
		shuns     string
	}{
		"a group is full":           {func(w *world) { w.groups[1].refuses = refusingCopies(command.CodeOOM, false) }, "map[0:false 1:true 2:false]"},
		"the newest copy is unread": {func(w *world) { w.groups[0].refuses = refusingCopies(command.CodeErr, true) }, "map[0:true 1:true 2:true]"},
		"a group is promoted":       {func(w *world) { w.groups[2].name = 99; w.connect(2) }, "map[0:true 1:true 2:true]"},
	} {
		w, levelled := newBesideAHalfDoneChange(t), false
		repair := w.router.BeginRepair()
		test.meanwhile(w)
		repair.Level(w.now, pro, func(bool) { levelled = true })
		w.run(20 * time.Millisecond)
		repair.End()
		if shuns := fmt.Sprint(w.shunsByGroup()); !levelled || shuns != test.shuns {
			t.Errorf("if %s, by group: %s", name, shuns)
		}
	}
}

func TestANewRouterLetsScriptsUseTheNewestPlans(t *testing.T) {
	shuns := newBesideAHalfDoneChange(t).shunsByGroup()
	knownbug.Expect(t, "K49", "0:true 1:true 2:true", func() error {
		if shuns[0] {
			return fmt.Errorf("only group 0 has the last change, and those whose scripts may use no plan are %v", shuns)
		}
		return nil
	})
}

func TestAChangeBetweenTwoHellosLeavesNoDoubt(t *testing.T) {
	w := newWorld(t, "")
	for i, g := range w.groups {
		for _, each := range w.groups {
			each.format, each.plansHash = format.Nine, uint64(1+i)
		}
		g.LinkUp(w.now, 0, g.pong(), g.ownership)
	}
	w.run(5 * time.Millisecond)
	if w.router.mayHaveOldPlans(w.groups[0].Group) {
		t.Error("scripts must still shun plans")
	}
}

func refusingCopies(code command.Code, reads bool) func(command.Command) command.Reply {
	return func(cmd command.Command) command.Reply {
		if cmd.CopiesPlan() && cmd.IsRead() == reads {
			return command.AppendError(nil, code, "refused")
		}
		return nil
	}
}

func TestARouterThatMayNotReadPlansUsesThoseWhoseHashesAgree(t *testing.T) {
	w := newPlanned(t)
	for _, g := range w.groups {
		g.store.Do(allow(5))
		g.refuses = refusingCopies(command.CodeNoPerm, true)
	}
	w.groups[2].name = 99
	w.groups[2].LinkUp(w.now, 0, w.groups[2].pong(), w.groups[2].ownership)
	w.expectAllowance(5)
}

func TestAPlanThatAFullGroupLacksCanBeDeleted(t *testing.T) {
	w := newPlanned(t)
	w.groups[1].refuses = refusingCopies(command.CodeOOM, false)
	w.groups[2].refuses = w.groups[1].refuses
	w.await(w.submit(allow(5)), "UNKNOWN")
	w.await(w.submit(command.DeletePlan(pro).Append(nil)), "1")
}

func TestCopiesThatDifferAndHaveNoVersionsAreNotUsed(t *testing.T) {
	w := newPlanned(t)
	for i, g := range w.groups {
		op, _ := allow(int64(100 + i)).Op()
		g.store.Do(command.PutPlanCopy(pro, command.NewPlanCopy(0, op.Facts)).Append(nil))
	}
	w.groups[1].name, w.groups[1].plansHash = 99, 101
	w.connect(1).await(w.say("TH.SPEND c 50 PLAN pro"), replyPlansDiffer.String())
	w.await(w.submit(allow(5)), "OK")
	w.expectAllowance(5)
}

func TestAnIDThatOneGroupHasForgottenGetsNoRefusal(t *testing.T) {
	w := newPlanned(t)
	w.expect(w.incr(1), "1")
	w.expect(w.say("TH.HOLD call 60000 DEBIT c 1"), "[1")
	w.expect(w.say("TH.ONCE call 60000 INCR b"), "1")
	w.expect(w.send(command.KindForget, "call"), "UNKNOWN")
	w.expect(w.send(command.KindForget, "call"), "ERR")
}
