package quota

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/room"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

const testShareBytes = 256 << 10

func newTenantsLanes(tenants *tenant.Set) *lanes {
	l := newLanes(leastConfig)
	l.m.SetTenants(tenants)
	return l
}

func (l *lanes) usedBytes(i int) int64 { return l.m.store.Census.Ledger.Used[i].MemoryBytes }

// grabs give the i-th command that takes room under a prefix, which has a counter named budget.
var grabs = map[string]func(m *Machine, prefix string, i int) command.Command{
	"keys":      func(_ *Machine, p string, i int) command.Command { return parse(fmt.Sprintf("add %s%d 1", p, i)) },
	"long keys": func(_ *Machine, p string, i int) command.Command { return parse(fmt.Sprintf("set %s%0500d 1", p, i)) },
	"another database": func(_ *Machine, p string, i int) command.Command {
		return parse(fmt.Sprintf("take %s%s%d 1 5 99999999", command.DatabasePrefix(2), p, i))
	},
	"holds": func(_ *Machine, p string, i int) command.Command {
		return parse(fmt.Sprintf("reserve %sbudget %0100d 1 999999", p, i))
	},
	"joint holds": func(_ *Machine, p string, i int) command.Command {
		return parse(fmt.Sprintf("hold %s%0100d 999999 debit %[1]sbudget 1, window %[1]sw 1 999999 99999999", p, i))
	},
	"receipts": func(_ *Machine, p string, i int) command.Command {
		return parse(fmt.Sprintf("close %s%0100d 999999 debit %[1]sx%[2]d 1", p, i))
	},
	"ids": func(_ *Machine, p string, i int) command.Command {
		return parse(fmt.Sprintf("once %s%0100d 999999 debit %[1]sbudget 1", p, i))
	},
	"transactions": func(_ *Machine, p string, i int) command.Command {
		return numbered(parse(fmt.Sprintf("multi get %sbudget; incrby %[1]sx%d 1; all window %[1]sy%[2]d 1 5 99999999", p, i)),
			command.NewSessionID(epoch, 1), uint64(i), uint64(i-1))
	},
	"values": func(m *Machine, p string, i int) command.Command {
		return putting(m, epoch, fmt.Sprint(p, i), make([]byte, 500), 0)
	},
	"values that grow": func(m *Machine, p string, i int) command.Command {
		key := fmt.Sprint(p, i%1500)
		return putting(m, epoch, key, make([]byte, min(1+i/1500*100, 3000)), 0)
	},
}

// grab floods every lane until nothing more is admitted.
func (l *lanes) grab(kind, prefix string, i *int) {
	for l.flood(func() command.Command { *i++; return grabs[kind](l.m, prefix, *i) }) > 0 {
		l.land()
		l.m.Barrier(l.now)
	}
	l.land()
}

func TestATenantGetsItsShareAndLittleMore(t *testing.T) {
	t.Parallel()
	for kind, next := range grabs {
		t.Run(kind, func(t *testing.T) {
			l, i := newTenantsLanes(sharing(testShareBytes, "a:", "b:")), 0
			l.do(parse("mset a:budget 1000000, b:budget 1000000"))
			l.grab(kind, "a:", &i)
			if used := l.usedBytes(0); used < testShareBytes-2000 || used > claim.Ceiling(testShareBytes) {
				t.Errorf("the tenant has %d bytes", used)
			}
			if reply := l.do(next(l.m, "a:new", i+1)); reply.Code() != command.CodeOOM || !strings.Contains(reply.String(), "tenant 'a:'") {
				t.Errorf("one more gets %v", reply)
			}
			for j, c := range []command.Command{next(l.m, "b:", i+2), next(l.m, "", i+3), parse("add a:budget 1"), parse("multi debit a:budget 1; add b:k 1")} {
				if reply := l.do(c); reply.Code() != 0 {
					t.Errorf("command %d gets %v", j, reply)
				}
			}
			for _, a := range l.admissions {
				if a.Accounts().Awaits(math.MaxUint64) {
					t.Error("with nothing in flight, room is set aside")
				}
			}
		})
	}
}

func TestAFullStoreKeepsEveryShare(t *testing.T) {
	t.Parallel()
	for kind := range grabs {
		t.Run(kind, func(t *testing.T) {
			l, i := newTenantsLanes(sharing(testShareBytes, "a:", "b:", "c:")), 0
			l.do(parse("mset a:budget 1000000, b:budget 1000000, c:budget 1000000"))
			for _, prefix := range []string{"", "a:", "", "b:", ""} {
				if prefix == "" {
					l.grab("long keys", prefix, &i)
				} else {
					l.grab(kind, prefix, &i)
				}
			}
			a, summary := l.admissions[0], l.m.Summary()
			if reply := l.do(parse("add new 1")); reply.String() != room.ReplyFull.String() || a.Fullness(summary) < 1 {
				t.Errorf("at a fullness of %.2f, a key of nobody's gets %v", a.Fullness(summary), reply)
			}
			if l.grab("long keys", "c:", &i); l.usedBytes(2) < testShareBytes-1000 {
				t.Errorf("the last tenant got only %d bytes", l.usedBytes(2))
			}
			if limits := &l.m.store.Limits; !l.m.store.RecordsFootprint().Within(limits.Renewals) {
				t.Errorf("the records take %+v of %+v", l.m.store.RecordsFootprint(), limits.Renewals)
			}
		})
	}
}

func TestSharesThatDoNotFitAreOnlyLimits(t *testing.T) {
	t.Parallel()
	room := newLanes(leastConfig).admissions[0].RoomForShares()
	for shareBytes, fit := range map[int64]bool{room / 2: true, room/2 + 100: false, room / 10 * 9: false} {
		l, i := newTenantsLanes(sharing(shareBytes, "a:", "b:")), 0
		if summary := l.m.Summary(); l.admissions[0].SharesFit(&summary) != fit {
			t.Errorf("two shares of %d fit in %d: %v", shareBytes, room, !fit)
		}
		if l.grab("long keys", "a:", &i); l.usedBytes(0) < shareBytes-1000 || l.usedBytes(0) > claim.Ceiling(shareBytes) {
			t.Errorf("the first tenant got %d of %d", l.usedBytes(0), shareBytes)
		}
		l.grab("long keys", "", &i)
		if l.grab("long keys", "b:", &i); (l.usedBytes(1) > shareBytes-1000) != fit {
			t.Errorf("the second tenant got %d of %d", l.usedBytes(1), shareBytes)
		}
		if limits := &l.m.store.Limits; !l.m.store.RecordsFootprint().Within(limits.Records.Plus(limits.InFlight)) {
			t.Errorf("the records take %+v of %+v", l.m.store.RecordsFootprint(), limits.Records)
		}
	}
}

func TestSharesGivenInAFullStoreCannotPassTheBound(t *testing.T) {
	l, i := newLanes(leastConfig), 0
	l.grab("long keys", "", &i)
	l.m.SetTenants(sharing(2<<20, "a:"))
	sweepAll(l.m)
	l.grab("long keys", "a:", &i)
	if limits := &l.m.store.Limits; !l.m.store.RecordsFootprint().Within(limits.Renewals.Plus(limits.InFlight)) {
		t.Errorf("the records take %+v of %+v", l.m.store.RecordsFootprint(), limits.Renewals)
	}
}

func TestATenantAtItsLimitKeepsWhatItHas(t *testing.T) {
	l, i := newTenantsLanes(sharing(testShareBytes, "a:")), 0
	const repeat = "once a:id 999999 add a:budget 1"
	for _, line := range []string{repeat, "take a:bucket 1 5 10", "reserve a:budget h 1 999999"} {
		l.do(parse(line))
	}
	for l.do(parse(fmt.Sprint("add a:", i, " 1"))).Code() == 0 {
		i++
	}
	l.now = at(1000)
	l.m.Barrier(l.now)
	expect := func(want command.Code, lines ...string) {
		t.Helper()
		for _, line := range lines {
			if reply := l.do(parse(line)); reply.Code() != want {
				t.Errorf("%s gets %v", line, reply)
			}
		}
	}
	expect(0, "take a:bucket 1 5 10", repeat)
	expect(command.CodeOOM, "once a:other 999999 get a:budget", "reserve a:budget other 1 999999", "multi add b:new 1; add a:new 1")

	l.m.SetTenants(sharing(testShareBytes/100, "a:"))
	expect(0, repeat, "set a:0 5", "reserve a:budget h 1 999999", "settle a:budget h 1", "del a:1", "debit a:missing 1")
	expect(command.CodeOOM, "add a:new 1")
	l.m.SetTenants(sharing(testShareBytes, "a:"))
	l.now += record.TombstoneLife // until then the settled hold keeps its room
	l.m.Barrier(l.now)
	l.m.SweepAll()
	expect(0, "add a:new 1")
}

// BenchmarkTenants is what tenants add to a proposer's work, and to making and deleting a key.
func BenchmarkTenants(b *testing.B) {
	for _, count := range []int{0, 100, tenant.MaxTenants} {
		var prefixes []string
		for i := range count {
			prefixes = append(prefixes, fmt.Sprintf("customer-%d:", i))
		}
		m, id := NewMachine(capacity.Config{Chunks: 1, MaxMemoryBytes: 4 << 30}), command.OwnerOf("edge").NewSessionID(epoch, 1)
		m.SetTenants(sharing(2<<20, prefixes...))
		batchOf := func(format string) (batch []command.Command) {
			for i := range 64 {
				batch = append(batch, parse(fmt.Sprintf(format, i*37%100, i)))
			}
			return batch
		}
		for name, format := range map[string]string{"debit": "debit customer-%d:%08d 1", "take": "take customer-%d:%08d 1 5 10"} {
			b.Run(fmt.Sprintf("admit-%s/%d", name, count), func(b *testing.B) {
				a, batch := m.NewAdmission(0, 5), batchOf(format)
				for i, c := range batch {
					batch[i] = numbered(c, id, uint64(1e6+i), 1e6-1)
				}
				var allotment room.Allotment
				var summary room.Summary
				for i := 0; i < b.N; i += len(batch) {
					m.Summarize(&summary)
					a.Begin(&allotment, epoch, summary)
					for _, c := range batch {
						if a.Admit(c.Decoded()).Propose == nil {
							b.Fatal("not admitted")
						}
					}
					a.End()
					a.Release(&allotment)
					a.Accounts().Proposed(uint64(i))
					a.Accounts().Settled(uint64(i))
				}
			})
		}
		b.Run(fmt.Sprint("make-and-delete/", count), func(b *testing.B) {
			batch := append(batchOf("add customer-%d:%08d 1"), batchOf("del customer-%d:%08d")...)
			m.Barrier(at(1))
			for i := 0; i < b.N; i += len(batch) {
				m.Apply(batch, epoch, nil)
				m.Recycle(m.TakeChanges())
			}
		})
	}
}
