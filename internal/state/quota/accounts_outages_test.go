package quota

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

const beforeAnOutage = `
	0
	0 th.account set a lease 10000 overdraft 1000 => OK
	0 th.charge a/k id order cost 100 => [1 "" 0 0 900]
	0 th.begin a/k call cost 900 => [1 "" 0 0 0]`

// serve passes a barrier in each second.
func serve(m *Machine, fromMs, toMs int64) {
	for ms := fromMs; ms <= toMs; ms += 1000 {
		m.Barrier(at(ms))
		m.Sweep()
	}
}

// To the machine, clocks that come back ahead look just the same.
func TestAnOutageUsesUpNoLeaseAndNoReceipt(t *testing.T) {
	m := NewMachine(worldConfig)
	tellAccounts(t, m, beforeAnOutage+`
		90000000 th.begin a/other x cost 1 => [0 "money"
		90000000`)
	for _, m := range []*Machine{restore(t, worldConfig, snapshot(m)), m} {
		serve(m, 90_000_000, 90_005_000)
		tellAccounts(t, m, `
			90005000 th.begin a/other x cost 1 => [0 "money"
			90005000 th.charge a/k id order cost 100 => [1 "" 0 0 0]
			90005000 th.end a/k call cost 400 => 1
			90005000 th.begin a/k abandoned cost 500 => [1 "" 0 0 0]`)
		serve(m, 90_006_000, 90_045_000)
		tellAccounts(t, m, `90045000 th.charge a => [1 "" 0 0 500]`)
		if left := m.store.Usage(record.SpaceAccounts).Records; left != 3 { // the customer, its refusals and the level
			t.Errorf("%d records are left: %s", left, entries(stateOf(m)))
		}
	}
}

func TestTheFirstCustomerOfANewClusterAsksForABarrier(t *testing.T) {
	m := NewMachine(worldConfig)
	tellAccounts(t, m, "0 th.account set a => OK")
	wanted := m.WantsBarrier()
	m.Barrier(at(0))
	if !wanted || m.WantsBarrier() {
		t.Errorf("one is wanted before the first: %v, and after it: %v", wanted, m.WantsBarrier())
	}
}

func TestInFormat10AnOutageUsesUpALease(t *testing.T) {
	m := NewMachine(worldConfig)
	m.SetFormat(format.Ten)
	tellAccounts(t, m, beforeAnOutage+"\n90000000\n90000000 th.end a/k call ifopen => 0")
	if idle := m.Moment().Idle; idle != 0 {
		t.Errorf("version 0.4 could not read a cut that has been idle for %v", idle)
	}
}

// In format 10 the calls lapse at a time that format 11 does not count. Their records are still there.
func TestACallThatHasLapsedStaysSoWhenFormat11Comes(t *testing.T) {
	m := NewMachine(worldConfig)
	m.SetFormat(format.Ten)
	tellAccounts(t, m, beforeAnOutage+"\n60000 th.charge a => [1")
	m.SetFormat(format.Eleven)
	m.Barrier(at(1000))
	m.Barrier(at(60_000) + command.Millisecond)
	tellAccounts(t, m, `
		60001 th.end a/k call ifopen => 0
		60001 th.begin a/k new cost 5 => [1 "" 0 0 895]
		60001 th.end a/k call ifopen => 0
		60001 th.end a/k new cost 5 => 1`)
}
