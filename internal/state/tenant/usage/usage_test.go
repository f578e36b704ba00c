package usage

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

// setOf gives each tenant the keys under its name and a colon.
func setOf(names ...string) *tenant.Set {
	var tenants []tenant.Tenant
	for _, name := range names {
		tenants = append(tenants, tenant.Tenant{Name: name, Prefixes: []string{name + ":"}})
	}
	set, _ := tenant.NewSet(tenants)
	return set
}

func meterOf(names ...string) *Meter {
	set := setOf(names...)
	return NewMeter(func() *tenant.Set { return set })
}

func anyTenant(tenant.Tenant) bool { return true }

func refuse(m *Meter, key string) {
	account := m.Sheet().Of([]byte(key))
	account.CountVerdict(false)
	account.CountRefusedKey([]byte(key))
}

func TestCountsFollowATenantThroughReloads(t *testing.T) {
	set := setOf("acme", "globex")
	m := NewMeter(func() *tenant.Set { return set })
	for _, key := range []string{"acme:a", "globex:a", string(command.DatabasePrefix(3)) + "globex:a", "nobody:a"} {
		refuse(m, key)
	}
	set = setOf("initech", "globex")
	refuse(m, "acme:a")
	if got, want := fmt.Sprint(m.Report(anyTenant)), "{[{initech {0 0 0} {0 0 0}} {globex {0 2 0} {0 0 0}}] [{globex globex:a 2}]}"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	if got := m.Report(func(t tenant.Tenant) bool { return t.Name == "initech" }); len(got.Tenants) != 1 || len(got.MostRefused) != 0 {
		t.Errorf("initech sees %v", got)
	}
	if set = nil; m.Sheet() != nil {
		t.Error("there is a sheet without tenants")
	}
}

func TestAKeyStandsOutInAFloodOfOthers(t *testing.T) {
	m, random, want := meterOf("acme", "globex"), rand.New(rand.NewPCG(1, 2)), uint64(0)
	refuse(m, "globex:quiet")
	for i := range 200_000 {
		if i > 100_000 && random.IntN(10) == 0 { // it comes when every place is taken
			refuse(m, "acme:"+strings.Repeat("long", 100)+":ann")
			want++
		} else {
			refuse(m, fmt.Sprint("acme:", i))
		}
	}
	keys := m.Report(anyTenant).MostRefused
	if top := keys[0]; !strings.HasSuffix(top.Key, ":ann") || len(top.Key) > shownKeyBytes || top.Times > want || top.Times < want*95/100 || keys[1].Times != 1 {
		t.Errorf("the key was refused %d times, and the leaders are %v", want, keys[:2])
	}
	if len(keys) > ShownKeys+1 || keys[len(keys)-1].Key != "globex:quiet" {
		t.Errorf("one tenant's flood should leave another's keys alone: %v", keys)
	}
}

func TestRatesAndKeysAreOfTheRecentPast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := meterOf("acme")
		go m.Run(t.Context())
		for range 10 {
			refuse(m, "acme:ann")
		}
		for _, step := range []struct {
			wait time.Duration
			want string
		}{
			{ratePeriod + time.Second, "{[{acme {0 10 0} {0 2 0}}] [{acme acme:ann 10}]}"},
			{keyPeriod, "{[{acme {0 10 0} {0 0 0}}] [{acme acme:ann 10}]}"},
			{keyPeriod, "{[{acme {0 10 0} {0 0 0}}] []}"},
		} {
			if time.Sleep(step.wait); fmt.Sprint(m.Report(anyTenant)) != step.want {
				t.Errorf("got %v, want %s", m.Report(anyTenant), step.want)
			}
		}
	})
}

func TestEachFailureIsPassedOnOnceAndEveryTenantHasItsTurn(t *testing.T) {
	edge, replica := meterOf("a", "b", "c", "unknown"), meterOf("a", "b", "c")
	for range 4 {
		for _, key := range []string{"a:", "b:", "c:", "unknown:"} {
			edge.Sheet().Of([]byte(key)).CountFailure()
		}
		for name, failures := range edge.TakeFailures {
			replica.AddFailures(name, failures, func(t tenant.Tenant) bool { return t.Name != "c" })
			break
		}
	}
	if got, want := fmt.Sprint(maps.Collect(edge.TakeFailures), maps.Collect(edge.TakeFailures)), "map[a:3 b:2 c:1] map[]"; got != want {
		t.Errorf("left over are %s, want %s", got, want)
	}
	if got, want := fmt.Sprint(replica.Report(anyTenant).Tenants), "[{a {0 0 1} {0 0 0}} {b {0 0 2} {0 0 0}} {c {0 0 0} {0 0 0}}]"; got != want {
		t.Errorf("the replica reports %s, want %s", got, want)
	}
	for _, own := range replica.Own {
		if own.Failed != 0 {
			t.Error("the replica takes an edge's failures for its own, so metrics would have them twice")
		}
	}
}

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestRefusedKeysStayInsideTheirMemory(t *testing.T) {
	var names []string
	for i := range tenant.MaxTenants {
		names = append(names, fmt.Sprint("t", i))
	}
	m := meterOf(names...)
	before := liveBytes()
	for tenant, account := range m.Sheet().all() {
		for round, keyBytes := range []int{200, 105, 200} { // a longer key takes the place of a shorter
			for i := range 4 * trackedKeys {
				refuse(m, fmt.Sprintf("%s:%0*d", tenant.Name, keyBytes, i))
			}
			if round == 0 {
				account.keys.endPeriod(tenant.Name)
			}
		}
	}
	if bytes := liveBytes() - before; bytes > tenant.MaxTenants*tenant.AccountBytes {
		t.Errorf("the tables take %d bytes", bytes)
	}
	runtime.KeepAlive(m)
}
