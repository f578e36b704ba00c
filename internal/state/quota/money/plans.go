package money

import (
	"bytes"
	"fmt"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
)

// planCache has copies of the last few plans that were used. Thousands of commands name each, and with its zone it has a kilobyte.
type planCache struct {
	store *store.Store
	plans [8]cachedPlan
	// loaded counts those that have been copied since it was last emptied.
	loaded int
}

type cachedPlan struct {
	command.Plan
	name, encoded []byte
	// start and end are those of the period that was last asked for.
	start, end int64
}

// Period is the calendar's.
func (p *cachedPlan) Period(at int64) (start, end int64) {
	if at < p.start || at >= p.end {
		p.start, p.end = p.Calendar.Period(at)
	}
	return p.start, p.end
}

// ForgetPlans must follow every change of a plan. The copies have no checks against failing memory, so it must also precede each run of commands.
func (ck *Checker) ForgetPlans() { ck.plans.loaded = 0 }

// terms returns a source's plan, and the one whose calendar that is to follow. They are valid until the next call.
func (pc *planCache) terms(op *command.Op) (plan, calendar *cachedPlan, err error) {
	name, calendarName := op.PlanNames()
	if plan, err = pc.planFor(name, op.Key, nil); err != nil || calendarName == nil {
		return plan, plan, err
	}
	if calendar, err = pc.planFor(calendarName, op.Key, plan); err != nil {
		return nil, nil, err
	}
	if calendar.Unit != plan.Unit || calendar.LengthMs != plan.LengthMs {
		return nil, nil, fmt.Errorf("the calendar '%s' has other periods", calendarName)
	}
	return plan, calendar, nil
}

func (pc *planCache) planFor(name, key []byte, inUse *cachedPlan) (*cachedPlan, error) {
	p := pc.find(name, inUse)
	if p == nil {
		return nil, fmt.Errorf("no plan is named '%s'; see TH.PLAN", name)
	}
	if _, inDatabase := command.SplitKey(key); !bytes.HasPrefix(inDatabase, p.Prefix) {
		return nil, fmt.Errorf("plan '%s' is for keys with another prefix", name)
	}
	return p, nil
}

// find returns nil if there is no such plan. It may replace any copy but the one in use.
func (pc *planCache) find(name []byte, inUse *cachedPlan) *cachedPlan {
	for i := range min(pc.loaded, len(pc.plans)) {
		if bytes.Equal(pc.plans[i].name, name) {
			return &pc.plans[i]
		}
	}
	encoded := pc.store.IDs.EncodedPlan(name)
	if len(encoded) == 0 {
		return nil
	}
	if &pc.plans[pc.loaded%len(pc.plans)] == inUse {
		pc.loaded++
	}
	p := &pc.plans[pc.loaded%len(pc.plans)]
	p.name, p.encoded, p.start, p.end = append(p.name[:0], name...), append(p.encoded[:0], encoded...), 0, 0
	p.Decode(p.encoded) // which was checked when it was set or loaded
	pc.loaded++
	return p
}
