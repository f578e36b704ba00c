package account

import "slices"

// total is one of the sums that run from a customer's creation. The values are part of the disk format.
type total uint8

const (
	totalToppedUp total = iota
	totalPromoted
	totalRefunded
	totalExpired
	totalFromAllowance
	totalFromPromotions
	totalFromBalance
	totalRequests
	totalTokens
	totalUnits
	totalCount
)

var totalNames = [totalCount]string{
	"topped_up", "promoted", "refunded", "expired", "from_allowance", "from_promotions", "from_balance", "requests", "tokens", "units",
}

type totals [totalCount]int64

type promotion struct{ left, expires int64 }

// wallet is a customer's money. The balance is not stored, so it cannot disagree with the totals.
type wallet struct {
	books
	// The first so many are live, and the earliest comes first.
	promotions [maxPromotions]promotion
}

// books is what only a customer has, as far as that has a fixed size. Its layout is part of the disk format.
type books struct {
	start, periodEnd int64
	// setLevels counts the levels below that have been set, and statements those that were ever made.
	setLevels, statements int64
	totals                totals
	// allowanceUsed is of the present period. changes is one if a total has changed in that, but for an expiry.
	allowanceUsed int64
	changes, live uint32
}

func (w *wallet) count(t total, n int64) {
	if n != 0 {
		w.totals[t], w.changes = w.totals[t]+n, 1
	}
}

func (w *wallet) balance() int64 {
	return w.totals[totalToppedUp] + w.totals[totalRefunded] - w.totals[totalFromBalance]
}

func (w *wallet) spent() int64 {
	return w.totals[totalFromAllowance] + w.totals[totalFromPromotions] + w.totals[totalFromBalance]
}

func (w *wallet) allowanceLeft(allowance int64) int64 { return max(0, allowance-w.allowanceUsed) }

// funds is what can be spent, if nothing is held. A debt beyond the overdraft leaves the rest whole.
func (w *wallet) funds(allowance, overdraft int64) int64 {
	funds := w.allowanceLeft(allowance) + max(0, w.balance()+overdraft)
	for _, p := range w.promotions[:w.live] {
		funds += p.left
	}
	return funds
}

// pay takes a cost from whatever ends first. The allowance ends with the period, and loses ties.
func (w *wallet) pay(cost, allowance, periodEnd int64) {
	cost = w.payFromPromotions(cost, periodEnd)
	fromAllowance := min(cost, w.allowanceLeft(allowance))
	w.allowanceUsed += fromAllowance
	w.count(totalFromAllowance, fromAllowance)
	w.count(totalFromBalance, w.payFromPromotions(cost-fromAllowance, never))
}

// payFromPromotions uses those that expire by some time, and returns the rest of the cost.
func (w *wallet) payFromPromotions(cost, expiringBy int64) int64 {
	for first := &w.promotions[0]; cost > 0 && w.live > 0 && first.expires <= expiringBy; {
		paid := min(cost, first.left)
		cost, first.left = cost-paid, first.left-paid
		if w.count(totalFromPromotions, paid); first.left == 0 {
			w.dropFirstPromotion()
		}
	}
	return cost
}

// promote fails if the promotion would be live, and there are too many.
func (w *wallet) promote(p promotion, now int64) (ok bool) {
	switch live := w.promotions[:w.live]; {
	case p.left == 0 || p.expires <= now:
		w.totals[totalExpired] += p.left
	case w.live == maxPromotions:
		return false
	default:
		at := len(live)
		for at > 0 && live[at-1].expires > p.expires {
			at--
		}
		w.live = uint32(len(slices.Insert(live, at, p))) // in place, since the array has room
	}
	w.count(totalPromoted, p.left)
	return true
}

func (w *wallet) expire(now int64) {
	for w.live > 0 && w.promotions[0].expires <= now {
		w.totals[totalExpired] += w.promotions[0].left
		w.dropFirstPromotion()
	}
}

func (w *wallet) dropFirstPromotion() {
	copy(w.promotions[:], w.promotions[1:w.live])
	w.live--
}

func (w *wallet) overflows() bool {
	t, balance := &w.totals, w.balance() // each of the totals that are left out is a part of another
	return max(t[totalToppedUp], -t[totalToppedUp], t[totalPromoted], t[totalRequests], t[totalTokens], t[totalUnits], w.spent(), balance, -balance) > maxSum
}
