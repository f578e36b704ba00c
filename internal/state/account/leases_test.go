package account_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/account/accounttest"
)

// A leaseRun abandons calls while the lease changes, the store is restored and the group is out. It knows only what the reference
// promises of their lives, and nothing of how ends are chosen.
type leaseRun struct {
	*testing.T
	*rand.Rand
	store *accounttest.Store
	// now is the store's time. Between livedAtLeast and livedAtMost of it has counted against a lease.
	now, livedAtLeast, livedAtMost int64
	barrierAt                      int64
	// slack is for a call that shares its end with one that an outage has postponed.
	slack int64
	// leases are all that have been set since the customer last had no calls. The last is in force.
	leases []int64
	open   []leasedCall
	begun  int
}

type leasedCall struct {
	path string
	// It must be open until safeUntil has been lived, and have lapsed by overBy.
	safeUntil, overBy int64
}

func (r *leaseRun) number(path, field string) int64 {
	for name, value := range do(r.store, r.now, "th.account get "+path).Fields() {
		if name == field {
			n, _, _ := value.CutInt()
			return n
		}
	}
	r.Fatalf("%s has no %s", path, field)
	return 0
}

func (r *leaseRun) changeLease() {
	lease := []int64{1000, 1500, 4000, 5000, 7000, 20_000}[r.IntN(6)]
	do(r.store, r.now, fmt.Sprint("th.account set acme overdraft 1000000 lease ", lease))
	r.leases = append(r.leases, lease)
}

func (r *leaseRun) restore() {
	by := r.Int64N(20_000) - 10_000
	restored := accounttest.New()
	for name, value := range r.store.Records {
		value = account.InClusterTime([]byte(name), value, r.store.Service.Idle)
		restored.Records[name] = account.Shifted([]byte(name), value, r.now, by)
	}
	r.store = restored
	r.now += by
	r.barrier()
}

func (r *leaseRun) barrier() {
	r.barrierAt = r.now
	r.store.Barrier(r.now)
	r.store.Sweep(r.now)
}

func (r *leaseRun) serve(ms int64) {
	r.now += ms
	r.livedAtLeast += ms
	r.livedAtMost += ms
	if r.now-r.barrierAt >= 800 {
		r.barrier()
	}
}

// outage may end with commands that run before any barrier, and with a barrier that was proposed in it.
func (r *leaseRun) outage() {
	const mostUsedUp, mostGivenBack = 4000, 2000
	began, length := r.now, r.Int64N([]int64{3000, 60_000, 3_600_000}[r.IntN(3)])
	r.now += length
	r.livedAtMost += min(length, mostUsedUp)
	if r.IntN(2) == 0 {
		r.begin()
		r.check()
	}
	if r.IntN(2) == 0 {
		r.store.Barrier(began + r.Int64N(length+1))
	}
	r.barrier()
	r.livedAtLeast -= mostGivenBack
	r.slack = mostGivenBack
}

func (r *leaseRun) begin() {
	r.begun++
	path := fmt.Sprint("acme/", r.begun)
	reply := do(r.store, r.now, "th.begin "+path+" id cost 1")
	if reply.IsHeldUp() && r.now-r.barrierAt > 2000 {
		return
	}
	if v, _ := account.VerdictOf(reply); !v.Granted {
		r.Fatalf("%s gets %v", path, reply)
	}
	shortest, longest := r.leases[0], r.leases[0]
	for _, lease := range r.leases {
		shortest = min(shortest, lease)
		longest = max(longest, lease)
	}
	r.open = append(r.open, leasedCall{path, r.livedAtMost + shortest, r.livedAtLeast + 2*longest + r.slack})
}

func (r *leaseRun) check() {
	var still []leasedCall
	for _, k := range r.open {
		switch isOpen := r.number(k.path, "calls") == 1; {
		case !isOpen && r.livedAtMost <= k.safeUntil:
			r.Fatalf("%s has lapsed %d ms early, under the leases %v", k.path, k.safeUntil-r.livedAtMost, r.leases)
		case isOpen && r.livedAtLeast >= k.overBy:
			r.Fatalf("%s is open %d ms too long, under the leases %v", k.path, r.livedAtLeast-k.overBy, r.leases)
		case isOpen:
			still = append(still, k)
		}
	}
	r.open = still
	if held := r.number("acme", "held"); held != int64(len(still)) {
		r.Fatalf("%d calls hold %d", len(still), held)
	}
	if len(still) == 0 {
		r.leases = r.leases[len(r.leases)-1:]
		r.slack = 0
	}
}

func TestACallLastsItsLease(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r := &leaseRun{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), store: accounttest.New(), now: 1_800_000_000_000}
			r.barrier()
			r.changeLease()
			for range 400 {
				switch n := r.IntN(100); {
				case n < 3 && seed%2 == 0:
					r.changeLease()
				case n < 6:
					r.restore()
				case n < 9 && seed%3 > 0:
					r.outage()
				case n < 30:
					r.begin()
				default:
					r.serve(r.Int64N(1200))
				}
				r.check()
			}
		})
	}
}
