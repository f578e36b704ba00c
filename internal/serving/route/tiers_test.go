package route

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// newTiered returns a customer of the tier pro in each group.
func newTiered(t *testing.T) (w *world, customers []string) {
	w = newWorld(t, "")
	for _, g := range w.groups {
		g.format = format.Ten
	}
	w.connect(0, 1, 2).await(w.say("TH.TIER SET pro allowance 100 calls 7"), "OK")
	for _, key := range keys {
		customers = append(customers, "{"+key+"}")
		w.await(w.say("TH.ACCOUNT SET {"+key+"} tier pro"), "OK")
	}
	return w, customers
}

func TestAChangeOfATierIsMergedOnceAndReachesEveryGroup(t *testing.T) {
	w, customers := newTiered(t)
	w.groups[1].store.Do(w.translate("TH.TIER SET pro calls 3")) // the newest, which group 0 must merge into
	w.await(w.say("TH.TIER SET pro allowance 5"), "OK")
	w.await(w.say("TH.TIER GET pro"), `["calls" "3" "allowance" "5"]`)
	for _, customer := range customers {
		w.await(w.say("TH.CHARGE "+customer), `[1 "" 0 0 5]`)
	}
}

// restoreWithAnOldTier also makes more tiers than are levelled at once.
func restoreWithAnOldTier(w *world, group int, customer string) {
	g := w.groups[group]
	backup := submittest.New(submittest.Options{Now: g.store.Now})
	backup.Do(w.translate("TH.TIER SET pro allowance 100"))
	backup.Do(w.translate("TH.ACCOUNT SET " + customer + " tier pro"))
	for i := range tiersAtOnce + 1 {
		w.await(w.say(fmt.Sprint("TH.TIER SET other", i)), "OK")
	}
	w.await(w.say("TH.TIER SET pro allowance 5"), "OK")
	g.store, g.name, g.plansHash = backup, 99, 100
	w.connect(group)
}

func TestARestoredGroupChargesByNoOldTier(t *testing.T) {
	for group := range keys {
		w, customers := newTiered(t)
		restoreWithAnOldTier(w, group, customers[group])
		charge := w.say("TH.CHARGE " + customers[group] + " cost 50")
		w.run(100 * time.Millisecond)
		w.expect(charge, `[0 "money" 1 -1 5]`)
	}
}

func TestAnOldTierThatCannotBeReplacedIsNotUsed(t *testing.T) {
	w, customers := newTiered(t)
	restoreWithAnOldTier(w, 1, customers[1])
	w.groups[1].refuses = refusingCopies(command.CodeOOM, false)
	stale, sound := w.say("TH.CHARGE "+customers[1]+" cost 50"), w.say("TH.CHARGE "+customers[2]+" cost 1")
	w.run(200 * time.Millisecond)
	w.expect(stale, replyPlansDiffer.String())
	w.expect(sound, `[1 "" 0 0 4]`)
}

func TestManyGatewaysWaitForOneLevellingOfTheTiers(t *testing.T) {
	w, customers := newTiered(t)
	restoreWithAnOldTier(w, 1, customers[1])
	listings, answered := 0, 0
	w.groups[0].ignores = func(cmd command.Command) bool {
		if op, _ := cmd.Op(); string(op.Key) == command.AllTiers {
			listings++
		}
		return false
	}
	for range 50 {
		gateway := &Source{Deliver: func(submit.Pack) { answered++ }}
		w.router.Submit(w.now, gateway, submit.Pack(nil).Append(0, w.translate("TH.CHARGE "+customers[1])), submit.Terms{})
	}
	if w.run(200 * time.Millisecond); listings != 1 || answered != 50 {
		t.Errorf("the tiers were listed %d times, and %d gateways answered", listings, answered)
	}
}

// An ERR would tell a gateway to drop the usage.
func TestAnEndThatNeedsATierWhichItsGroupHasMissedCanBeSentAgain(t *testing.T) {
	w, customers := newTiered(t)
	w.groups[0].store.Do(w.translate("TH.TIER SET key")) // as after UNKNOWN
	w.await(w.say("TH.TIER SET pro members key"), "OK")
	end := "TH.END " + customers[1] + "/k call cost 1"
	w.await(w.say(end), `TRYAGAIN this group has yet to get the tier "key"`)
	w.await(w.say("TH.TIER SET key"), "OK")
	w.await(w.say(end), "2")
}
