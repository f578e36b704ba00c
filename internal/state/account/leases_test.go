package account_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/account/accounttest"
)

// A leaseRun abandons calls while the lease changes and the store is restored. It knows only what the reference
// promises of their lives, and nothing of how ends are chosen.
type leaseRun struct {
	*testing.T
	*rand.Rand
	store *accounttest.Store
	// now is the store's time, and lived the time that counts against a lease.
	now, lived int64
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
	for name, value := range r.store.Records {
		r.store.Records[name] = account.Shifted([]byte(name), value, by)
	}
	r.now += by
}

func (r *leaseRun) begin() {
	r.begun++
	path := fmt.Sprint("acme/", r.begun)
	if v, _ := account.VerdictOf(do(r.store, r.now, "th.begin "+path+" id cost 1")); !v.Granted {
		r.Fatalf("%s is not granted", path)
	}
	shortest, longest := r.leases[0], r.leases[0]
	for _, lease := range r.leases {
		shortest = min(shortest, lease)
		longest = max(longest, lease)
	}
	r.open = append(r.open, leasedCall{path, r.lived + shortest, r.lived + 2*longest})
}

func (r *leaseRun) check() {
	var still []leasedCall
	for _, k := range r.open {
		switch isOpen := r.number(k.path, "calls") == 1; {
		case !isOpen && r.lived <= k.safeUntil:
			r.Fatalf("%s has lapsed %d ms early, under the leases %v", k.path, k.safeUntil-r.lived, r.leases)
		case isOpen && r.lived >= k.overBy:
			r.Fatalf("%s is open %d ms too long, under the leases %v", k.path, r.lived-k.overBy, r.leases)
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
	}
}

func TestACallLastsItsLease(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r := &leaseRun{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), store: accounttest.New(), now: 1_800_000_000_000}
			r.changeLease()
			for range 400 {
				switch n := r.IntN(100); {
				case n < 3 && seed%2 == 0:
					r.changeLease()
				case n < 6:
					r.restore()
				case n < 30:
					r.begin()
				default:
					step := r.Int64N(1200)
					r.now += step
					r.lived += step
				}
				r.check()
			}
		})
	}
}
