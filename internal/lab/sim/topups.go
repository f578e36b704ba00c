package sim

import (
	"fmt"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/lab/check"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// tryTopUps runs a cluster whose balances are set, deleted, expired and rewritten under open calls, and reports as this one.
func (w *world) tryTopUps() {
	trial := w.newMeteredWorldIn(pick(w.rand, format.Eight, 0, 0))
	if (&topUps{spending{world: trial}}).run(); trial.err != nil {
		w.failf("in the cluster with top-ups, %w", trial.err)
	}
}

// topUps sends the calls of spending, and an admin's commands on all of their keys.
type topUps struct{ spending }

func (t *topUps) run() {
	t.healAll()
	for _, first := range []spoken{set("promo", promotion), set("prepaid", 200), setPlan("lasting", lastingAllowance, 30, command.MaxPeriodMs)} {
		t.insist(t.machines[0], func() spoken { return first })
	}
	t.runFor(100 * ms) // for every replica to hear of the plan
	t.meterInAStorm(t.nextCommand, t.audit)
}

func (t *topUps) nextCommand() spoken {
	if t.calls == 0 || t.chance(0.15) {
		t.calls++
	}
	switch call, draw := max(t.calls-t.rand.Int64N(2), 1), t.rand.IntN(10); {
	case draw < 4:
		return t.hold(call)
	case draw < 6:
		return closeSpend(call)
	}
	return t.adminCommand(pick(t.rand, "promo", "acme", "acme", "prepaid"), t.rand.Int64N(1000))
}

func (t *topUps) adminCommand(key string, n int64) spoken {
	fill := strings.NewReplacer("$key", key, "$n", fmt.Sprint(n)).Replace
	switch draw := t.rand.IntN(10); {
	case draw < 5:
		return typed("%s", fill(pick(t.rand, "SET $key $n", "SET $key $n GET", "SET $key $n PX 30", "DEL $key", "GETDEL $key", "PEXPIRE $key 30", "INCRBY $key $n")))
	case draw < 9:
		line := fill(pick(t.rand, "GETSET $key $n", "GETEX $key PX 30", "GETEX $key PERSIST", "INCRBYFLOAT $key $n", "INCREX $key BYINT $n"))
		return spoken{strings.Fields(line), onValues(line)}
	}
	return spoken{strings.Fields(fill("INCRBY $key $n")), eval(check.IncrScript, []string{key}, fmt.Sprint(n))}
}

// audit closes every call, and shows the judge what is left of each balance and of the allowance.
func (t *topUps) audit() {
	for call := range t.calls {
		t.insist(pick(t.rand, t.machines...), func() spoken { return closeSpend(call + 1) })
	}
	for _, m := range t.machines {
		t.insist(m, func() spoken { return typed("MGET promo acme prepaid") })
		t.insist(m, func() spoken { return typed("TH."+creditsInOrder, 0) })
	}
}
