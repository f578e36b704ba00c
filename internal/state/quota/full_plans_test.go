package quota

import (
	"fmt"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/room"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
)

// Otherwise the groups' plans differ for as long as one is full.
func TestAFullGroupTakesTheCopyOfANewPlan(t *testing.T) {
	t.Parallel()
	l := newLanes(leastConfig)
	for i := 0; room.LeastRefused(&l.m.store.Limits, l.m.store.RecordsFootprint()) > store.NeedNew; i++ {
		apply(l.m, parse(fmt.Sprintf("set ballast%0500d 1", i)), epoch)
	}
	plan := (&command.Plan{Allowance: 5, Calendar: command.Calendar{Unit: command.Fixed, LengthMs: 1000}}).Append(nil)
	set := command.Op{Kind: command.KindPlan, Key: []byte("new"), Flags: command.FlagPlan, Facts: plan}
	if reply := l.do(set.Append(nil)); reply.Code() == 0 {
		t.Errorf("a new plan of its own gets %v", reply)
	}
	if reply := l.do(command.PutPlanCopy(set.Key, command.NewPlanCopy(1, plan)).Append(nil)); reply.String() != "OK" {
		t.Errorf("the copy gets %v", reply)
	}
}

func TestAGroupWithNoRoomToGrowTakesTheCopyOfATier(t *testing.T) {
	t.Parallel()
	l := newLanes(leastConfig)
	for i := 0; room.LeastRefused(&l.m.store.Limits, l.m.store.RecordsFootprint()) > store.NeedSmallGrowth; i++ {
		apply(l.m, parse(fmt.Sprintf("set ballast%0500d 1", i)), epoch)
	}
	first := NewMachine(worldConfig)
	tellAccounts(t, first, "0 th.tier set trial allowance 7 => OK")
	key := command.TierKey([]byte("trial"))
	tier := apply(first, command.GetPlanCopy(key).Append(nil), epoch).PlanCopy()
	if reply := l.do(command.PutPlanCopy(key, tier).Append(nil)); reply.String() != "OK" {
		t.Errorf("the copy gets %v", reply)
	}
}
