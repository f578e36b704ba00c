package quota

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

// sharing gives a tenant for each prefix, all with the same share.
func sharing(shareBytes int64, prefixes ...string) *tenant.Set {
	var tenants []tenant.Tenant
	for _, prefix := range prefixes {
		tenants = append(tenants, tenant.Tenant{Name: prefix, Prefixes: []string{prefix}, ShareBytes: shareBytes})
	}
	set, err := tenant.NewSet(tenants)
	if err != nil {
		panic(err)
	}
	return set
}

// expectLedgerOfTable compares the ledger with one that is made from the table now.
func expectLedgerOfTable(t *testing.T, m *Machine) {
	t.Helper()
	want := store.EmptyLedger(m.store.Census.Ledger.Set)
	m.store.WalkAll(want.CountStored)
	if want = store.NewLedger(want.Set, want.Used); !slices.Equal(m.store.Census.Ledger.Used, want.Used) || m.store.Census.Ledger.Unused != want.Unused {
		t.Fatalf("the ledger has %v used and %v unused, and the table %v and %v", m.store.Census.Ledger.Used, m.store.Census.Ledger.Unused, want.Used, want.Unused)
	}
}

// With a tenant for every key and id, their room together is the machine's own figure.
func TestTheTenantsRoomAddsUpToTheMachines(t *testing.T) {
	t.Parallel()
	everything := sharing(1000, "a", "b", "c", "d", "h", "i", "x", "y")
	expectSum := func(m *Machine) {
		expectLedgerOfTable(t, m)
		var sum price.Footprint
		for _, used := range m.store.Census.Ledger.Used {
			sum = sum.Plus(used)
		}
		want := m.store.RecordsFootprint()
		if want.MemoryBytes += m.store.Usage(record.SpaceHolds).Records*(store.DeadlineBytes+store.EndingBytes) - m.store.UnpaidNodeBytes() - m.store.Lapses.OpenHolds.Bytes(); sum != want {
			t.Fatalf("the tenants have %+v, and the machine %+v", sum, want)
		}
	}
	for seed := range worldSeeds(100) {
		w, m := newWorld(seed), NewMachine(worldConfig)
		m.SetTenants(everything)
		for range 200 {
			w.event().applyTo(m)
			switch stamp := w.stamp(); w.IntN(20) {
			case 0:
				apply(m, putting(m, stamp, pick(w, "a", "b"), make([]byte, 1+w.IntN(900)), pick(w, 0, int64(stamp/command.Millisecond)+3)), stamp)
			case 1:
				m.Sweep()
			case 2: // as after a restart or a catch-up
				saved := snapshot(m)
				m = NewMachine(worldConfig)
				m.SetTenants(everything)
				load(t, m, saved)
			}
			expectSum(m)
		}
	}
}

func TestNewTenantsAreCountedWhileTheirKeysChange(t *testing.T) {
	t.Parallel()
	w, m := newWorld(1), NewMachine(capacity.Config{Chunks: 4})
	churn := func(commands int) {
		for range commands {
			key := fmt.Sprint(pick(w, "", string(command.DatabasePrefix(3))), pick(w, "a", "b", "c"), w.IntN(3000))
			w.nowMs++
			c := pick(w, "add %s 1", "set %s 9 50", "del %s", "reserve %s h 1 900", "once %s 900 get k", "")
			if c == "" {
				apply(m, putting(m, at(w.nowMs), key, make([]byte, 1+w.IntN(99)), 0), at(w.nowMs))
			} else {
				apply(m, parse(fmt.Sprintf(c, key)), at(w.nowMs))
			}
		}
		m.Barrier(at(w.nowMs))
	}
	churn(30_000)
	for _, tenants := range []*tenant.Set{sharing(1e6, "a"), sharing(1e6, "c", "a1", "b"), nil, sharing(0, "b", "a")} {
		before, steps := m.store.Census.Ledger.Set, 0
		m.SetTenants(sharing(1, "b2")) // which is given up half-way
		m.Sweep()
		for m.SetTenants(tenants); m.store.Census.Ledger.Set != tenants; steps++ {
			if churn(500); m.store.Census.Ledger.Set != before {
				t.Fatal("the earlier tenants did not stay in force")
			}
			m.SetTenants(tenants)
			m.Sweep()
			expectLedgerOfTable(t, m)
		}
		if tenants != nil && steps < 3 {
			t.Fatalf("%d records were counted in %d steps", m.store.Records(), steps)
		}
		churn(500)
		expectLedgerOfTable(t, m)
	}
	raised := sharing(2e6, "b", "a")
	if m.SetTenants(raised); m.store.Census.Ledger.Set != raised {
		t.Error("a change of shares alone did not take effect at once")
	}
	expectLedgerOfTable(t, m)
}

func TestAPressedTenantsGarbageIsFoundSooner(t *testing.T) {
	steps := func(shareBytes int64) (count int) {
		m := NewMachine(capacity.Config{Chunks: 4})
		m.SetTenants(sharing(shareBytes, "a"))
		for i := range 50_000 {
			apply(m, parse(fmt.Sprint("add other", i, " 1")), epoch)
		}
		for i := range 1000 {
			apply(m, parse(fmt.Sprintf("set a%04d 1 %d", i, 5*record.OneIf(i < 200))), epoch)
		}
		for m.Barrier(at(10)); m.store.Usage(record.SpaceKeys).Records > 50_800; count++ {
			m.Sweep()
		}
		return count
	}
	if pressed, roomy := steps(1000*(price.KeyMemoryBytes+5)), steps(1e6); pressed*4 > roomy {
		t.Errorf("it takes %d steps near the end of a share, and %d far from it", pressed, roomy)
	}
}
