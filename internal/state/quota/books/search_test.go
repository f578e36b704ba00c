package books

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// A spender may name any of several plans at any time. These tests look for the order in which it gets the most.

// plan has periods of any length, which begin anywhere.
type plan struct{ lengthMs, offsetMs, allowance int64 }

func (p plan) LongestMs() int64 { return p.lengthMs }
func (p plan) MeanMs() int64    { return p.lengthMs }

func (p plan) Period(at int64) (start, end int64) {
	start = at - (at-p.offsetMs)%p.lengthMs
	return start, start + p.lengthMs
}

const firstMs, everything = int64(1) << 40, int64(1) << 60

type rules func(b *Books, calendar Calendar, nowMs int64) (turned bool, err error)

// key is stored books. A copy of it is another key with the same past.
type key struct {
	follow rules
	stored []byte
}

// spend takes up to n of the allowance. Its balance pays 1 as well, so that the books are written even if the allowance has nothing.
func (k *key) spend(p plan, nowMs, n int64) (got int64) {
	var b Books
	b.Decode(k.stored)
	if _, err := k.follow(&b, p, nowMs); err != nil {
		return 0
	}
	got = min(n, max(p.allowance-b.Drawn(), 0))
	b.Open.Allowance += got
	b.Open.Balance++
	k.stored = b.Append(nil)
	return got
}

func (k *key) books() *Books {
	b := new(Books)
	b.Decode(k.stored)
	return b
}

// bestDetour tries every order of up to three other plans, of which it takes nothing, before the wanted ones.
// It returns the key that then gets the most, and of those the one whose period ends first.
func (k key) bestDetour(others, wanted []plan, nowMs int64, depth int) (best key, most int64) {
	consider := func(tried key, got int64) {
		if got > most || got > 0 && got == most && tried.books().PeriodEnd() < best.books().PeriodEnd() {
			best, most = tried, got
		}
	}
	for _, p := range wanted {
		tried := k
		got := tried.spend(p, nowMs, everything)
		consider(tried, got)
	}
	for i := 0; i < len(others) && depth > 0; i++ {
		tried := k
		tried.spend(others[i], nowMs, 0)
		consider(tried.bestDetour(others, wanted, nowMs, depth-1))
	}
	return best, most
}

// plansFor returns calendars of one length, and a few of other lengths, many of them nearly alike to it or to each other.
func plansFor(r *rand.Rand) (wanted, others []plan) {
	lengthMs := []int64{HourMs, dayMs, 30 * dayMs}[r.IntN(3)]
	for range 1 + r.IntN(3)*r.IntN(6) {
		wanted = append(wanted, plan{lengthMs, r.Int64N(lengthMs), 1000})
	}
	for range 1 + r.IntN(4) {
		percent := []int64{3, 14, 27, 33, 49, 51, 60, 90, 99, 101, 150, 199, 201, 350}[r.IntN(14)]
		otherMs := lengthMs * percent / 100
		for range 1 + r.IntN(2) {
			others = append(others, plan{otherMs, r.Int64N(otherMs), 1000})
		}
	}
	return wanted, others
}

// greediest returns the most periods by which the wanted plans came early, in a history that begins with a period of the first.
func greediest(follow rules, seed uint64) (gain float64, err error) {
	r := rand.New(rand.NewPCG(seed, 1))
	wanted, others := plansFor(r)
	k, lengthMs := key{follow: follow}, wanted[0].lengthMs
	nowMs, _ := wanted[0].Period(firstMs)
	k.spend(wanted[0], nowMs, everything)
	dueMs := nowMs + lengthMs // of the next allowance
	for range 120 {
		waitMs := 1 + r.Int64N(lengthMs/[]int64{2, 5, 50}[r.IntN(3)])
		if b := k.books(); r.IntN(2) == 0 && b.PeriodEnd() > nowMs {
			waitMs = min(b.PeriodEnd()-nowMs, lengthMs/2)
		}
		nowMs += waitMs
		if best, got := k.bestDetour(others, wanted, nowMs, 2); got > 0 {
			k = best
			dueMs = max(dueMs, nowMs-lengthMs) // what was not drawn in its period is lost
			gain = max(gain, float64(dueMs-nowMs)/float64(lengthMs))
			dueMs += got * lengthMs / wanted[0].allowance
		}
		for range r.IntN(3) {
			k.spend(others[r.IntN(len(others))], nowMs, 0)
		}
		if size := record.MarkedHeadBytes + len(k.stored); size > MaxBooksBytes {
			return gain, fmt.Errorf("the books take %d bytes", size)
		}
	}
	return gain, nil
}

func TestNoOrderOfPlansGainsOverHalfAPeriod(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	var most float64
	for seed := range uint64(searchedSeeds) {
		gain, err := greediest((*Books).Follow, seed)
		if err != nil || gain > 0.5 {
			t.Fatalf("seed %d gains %.2f periods: %v", seed, gain, err)
		}
		most = max(most, gain)
	}
	t.Logf("the most that was gained is %.3f of a period", most)
}

const searchedSeeds = 200

func TestTheSearchBeatsFormat10(t *testing.T) {
	t.Parallel()
	beaten := 0
	for seed := range uint64(40) {
		if gain, _ := greediest((*Books).FollowInFormat10, seed); gain > 2 {
			beaten++
		}
	}
	if beaten < 5 {
		t.Errorf("only %d of 40 histories gain over two periods", beaten)
	}
}

// The key begins with the wanted plan, and has no other calendar of that length. So no lead-in comes into it.
func TestNoDetourGivesAPeriodsAllowanceAgain(t *testing.T) {
	t.Parallel()
	for seed := range uint64(searchedSeeds) {
		r := rand.New(rand.NewPCG(seed, 2))
		wanted, others := plansFor(r)
		k := key{follow: (*Books).Follow}
		start, end := wanted[0].Period(firstMs)
		k.spend(wanted[0], start, everything)
		for nowMs := start; nowMs < end; nowMs += 1 + r.Int64N((end-start)/5) {
			if _, got := k.bestDetour(others, wanted[:1], nowMs, 3); got > 0 {
				t.Fatalf("seed %d: %v gives %d more by way of %v", seed, wanted[0], got, others)
			}
			k.spend(others[r.IntN(len(others))], nowMs, 0)
		}
	}
}

func TestAChangeToAboutTheSameLengthCostsNoAllowance(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5000) {
		r := rand.New(rand.NewPCG(seed, 3))
		old := plan{30 * dayMs, r.Int64N(30 * dayMs), 1000}
		next := plan{16*dayMs + r.Int64N(43*dayMs), r.Int64N(16 * dayMs), 1000}
		k := key{follow: (*Books).Follow}
		start, end := old.Period(firstMs)
		k.spend(old, start, everything)
		k.spend(next, start+r.Int64N(end-start), 1)
		if b := k.books(); b.Open.End != end && next.lengthMs < 58*dayMs {
			t.Fatalf("seed %d: %v moves the end of the open period by %d ms", seed, next, b.Open.End-end)
		}
		// The old allowance counts as one of the new plan's, from the start of the old period.
		nextStart, nextEnd := next.Period(end)
		gainMs := max(end, start+next.lengthMs) - nextStart
		if got := k.spend(next, end, everything); got == 0 && 100*gainMs < 48*next.lengthMs {
			t.Fatalf("seed %d: the lead-in of %v has no allowance", seed, next)
		}
		for nowMs := nextEnd + next.lengthMs; nowMs < nextEnd+5*next.lengthMs; nowMs += next.lengthMs {
			if got := k.spend(next, nowMs, everything); got != next.allowance {
				t.Fatalf("seed %d: a later period of %v has %d", seed, next, got)
			}
		}
	}
}

// The job takes each row once it is closed.
func TestADailyJobInvoicesAllThatAMonthlyKeySpendsUnderAnyPlans(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 4))
		plans := []plan{{30 * dayMs, 0, 1000}, {[]int64{1000, 60_000, HourMs, 11 * HourMs, dayMs}[r.IntN(5)], 0, 10}, {7 * dayMs, 0, 100}}
		k, invoiced := key{follow: (*Books).Follow}, map[int64]Period{}
		spent := 1 + k.spend(plans[0], firstMs, 1)
		for day := range int64(100) {
			nowMs := firstMs + day*dayMs
			for i := 0; i < 30 && day < 60; i++ {
				nowMs += r.Int64N(dayMs / []int64{31, 10_000}[r.IntN(2)])
				spent += 1 + k.spend(plans[r.IntN(len(plans))], nowMs, r.Int64N(5))
			}
			b := k.books()
			for _, row := range slices.Collect(b.Periods) {
				if earlier, seen := invoiced[row.Start]; seen && earlier != row {
					t.Fatalf("seed %d: the closed row %v has become %v", seed, earlier, row)
				} else if row.End <= firstMs+(day+1)*dayMs {
					invoiced[row.Start] = row
				}
			}
		}
		for _, row := range invoiced {
			spent -= row.Used()
		}
		if spent != 0 {
			t.Fatalf("seed %d: with %v, %d is in no invoice", seed, plans[1], spent)
		}
	}
}
