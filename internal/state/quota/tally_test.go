package quota

import (
	"fmt"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant/usage"
)

// meterOf gives each tenant the keys under its name and a colon.
func meterOf(names ...string) *usage.Meter {
	var tenants []tenant.Tenant
	for _, name := range names {
		tenants = append(tenants, tenant.Tenant{Name: name, Prefixes: []string{name + ":"}})
	}
	set, _ := tenant.NewSet(tenants)
	return usage.NewMeter(func() *tenant.Set { return set })
}

// tallied gives granted/refused for each tenant, and then the refused keys.
func tallied(meter *usage.Meter) (text string) {
	report := meter.Report(func(tenant.Tenant) bool { return true })
	for _, t := range report.Tenants {
		text += fmt.Sprintf("%s %d/%d, ", t.Name, t.Total.Granted, t.Total.Refused)
	}
	for _, k := range report.MostRefused {
		text += fmt.Sprintf("%s*%d ", k.Key, k.Times)
	}
	return text
}

func TestWhatIsTallied(t *testing.T) {
	for want, lines := range map[string][]string{
		"a 0/0, b 0/0, ": {
			"add a:k 1", "get a:k", "strict debit a:k 0", "take a:t 0 1 1000", "throttle a:c -1 1 1000 1", "debit a:k 1 refund",
			"settle a:k h 1", "take a:k 1 1 1000", "debit other 1", "all debit a:k 0",
		},
		"a 1/2, b 0/0, a:k*2 ":       {"debit a:k 1", "set a:k 1", "debit a:k 1", "debit a:k 1"},
		"a 2/2, b 0/0, a:t*1 a:w*1 ": {"take a:t 1 1 1000", "take a:t 1 1 1000", "window a:w 1 1 1000", "window a:w 1 1 1000"},
		"a 0/0, b 2/2, b:c*1 b:k*1 ": {"throttle b:c 1 1 1000 0", "throttle b:c 1 1 1000 0", "reserve b:k h 0 5", "reserve b:k i 1 5"},
		"a 1/1, b 1/1, b:k*1 ":       {"mset a:k 9, a:j 9, b:k 1", "all debit a:k 1, debit a:j 1, debit b:k 1", "all debit a:k 1, debit a:j 1, debit b:k 1"},
		"a 1/1, b 0/0, a:k*1 ":       {"multi set a:k 1; debit a:k 1; debit a:k 1"},
		"a 0/1, b 0/1, a:k*1 b:k*1 ": {"once id 100 debit a:k 1", "once id 100 debit a:k 1", "0#1/0 debit b:k 1", "0#1/0 debit b:k 1"},
	} {
		meter := meterOf("a", "b")
		m := NewMachine(capacity.Config{Chunks: 1, Usage: meter})
		for _, line := range lines {
			apply(m, parse(line), epoch)
		}
		if got := tallied(meter); got != want {
			t.Errorf("%q gave %q, want %q", lines, got, want)
		}
	}
}

func TestOfTwoCopiesOnlyTheFirstsProposerTallies(t *testing.T) {
	hedged := []command.Command{parse("0#1/0 debit a:k 1")}
	for replica, want := range []string{"a 0/1, a:k*1 ", "a 0/0, ", "a 0/0, "} {
		meter := meterOf("a")
		m := NewMachine(capacity.Config{Chunks: 1, Usage: meter})
		for proposer := range 2 {
			var reply func(int, command.Reply)
			if proposer == replica {
				reply = func(int, command.Reply) {}
			}
			m.Apply(hedged, epoch, reply)
		}
		if got := tallied(meter); got != want {
			t.Errorf("replica %d has %q, want %q", replica, got, want)
		}
	}
}

// BenchmarkTally applies debits that this replica answers. Of five replicas, each answers a fifth.
func BenchmarkTally(b *testing.B) {
	var names []string
	for i := range 100 {
		names = append(names, fmt.Sprint("tenant-", i))
	}
	for _, balance := range []struct {
		name  string
		value int64
	}{{"granted", 1 << 60}, {"refused", 0}} {
		for _, tenants := range []int{0, 100} {
			b.Run(fmt.Sprint(balance.name, "/tenants=", tenants), func(b *testing.B) {
				m, debits := NewMachine(capacity.Config{Chunks: 16, Usage: meterOf(names[:tenants]...)}), make([]command.Command, 1<<16)
				for i := range debits {
					key := fmt.Sprint(names[i*37%len(names)], ":user-", i)
					apply(m, parse(fmt.Sprint("set ", key, " ", balance.value)), epoch)
					debits[i] = parse("debit " + key + " 1")
				}
				const batch = 64
				b.ResetTimer()
				for i := 0; i < b.N; i += batch {
					if m.Apply(debits[i%len(debits):][:batch], epoch, func(int, command.Reply) {}); i%len(debits) == 0 {
						m.Recycle(m.TakeChanges())
					}
				}
			})
		}
	}
}

func TestAProbeIsNoVerdict(t *testing.T) {
	meter := meterOf("a")
	m := NewMachine(capacity.Config{Chunks: 1, Usage: meter})
	for _, kind := range []command.Kind{command.KindTake, command.KindWindow} {
		apply(m, command.Op{Kind: kind, Key: []byte("a:k"), N: command.Probe, Limit: 5, PeriodMs: 1000}.Append(nil), epoch)
	}
	if got := tallied(meter) + apply(m, parse("exists a:k"), epoch).String(); got != "a 0/0, 0" {
		t.Errorf("got %q", got)
	}
}
