//go:build !race

package sim

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// tryDebts has a customer whose overdraft falls on a key with a short life, in a storm.
func (w *world) tryDebts() {
	trial := w.newMeteredWorld()
	trial.healAll()
	trial.insist(trial.machines[0], func() spoken { return setPlan("credit", 5, 60, command.MaxPeriodMs) })
	trial.meterInAStorm(func() spoken {
		next := pick(trial.rand, typed("SET pack 10 PX 100"), typed("TH.SPEND acme 25 PLAN credit THEN pack"), typed("TH.SPEND acme 9 PLAN credit THEN pack REFUND"),
			typed("PEXPIRE pack 100"), typed("GET pack"), typed("PTTL pack"))
		switch {
		case trial.chance(0.1):
			return typed("TH.INSPECT acme")
		case trial.scripted && trial.chance(0.3):
			return inScript(next)
		}
		return next
	}, func() {})
	if trial.err != nil {
		w.failf("in the cluster with debts, %w", trial.err)
	}
}

// tryDebtsBesideHolds has holds on that key too, whose lapses and settles make its debts good.
func (w *world) tryDebtsBesideHolds() {
	trial := w.newMeteredWorld()
	trial.healAll()
	trial.insist(trial.machines[0], func() spoken { return setPlan("credit", 0, 6, command.MaxPeriodMs) })
	holds := 0
	trial.meterInAStorm(func() spoken {
		next := pick(trial.rand, typed("SET pack 10 PX 100"), typed("TH.SPEND acme 3 PLAN credit THEN pack"), typed("TH.ADD pack 1"),
			typed("TH.SETTLE pack call%d 1", holds), typed("GET pack"), typed("PTTL pack"))
		if trial.chance(0.2) {
			holds++
			next = typed("TH.RESERVE pack call%d 9 %d", holds, pick(trial.rand, 50, 300))
		}
		if trial.scripted && trial.chance(0.3) {
			return inScript(next)
		}
		return next
	}, func() {})
	if trial.err != nil {
		w.failf("in the cluster with debts, %w", trial.err)
	}
}

func TestDebtsBesideHolds(t *testing.T) {
	longtest.Mark(t)
	wantTrialToPass(t, (*world).tryDebtsBesideHolds, 12)
}

func TestDebtsOnCreditsThatExpire(t *testing.T) {
	longtest.Mark(t)
	wantTrialToPass(t, (*world).tryDebts, 12)
}
