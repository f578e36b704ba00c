package accountcheck

import (
	"cmp"
	"maps"
	"slices"
)

var totalNames = []string{"topped_up", "promoted", "refunded", "expired", "from_allowance", "from_promotions", "from_balance", "requests", "tokens", "units"}

// A wallet has a customer's money, and its periods.
type wallet struct {
	totals     amounts
	promotions []promotion // earliest first
	start, end int64
	atStart    amounts // the totals
	changed    bool    // whether the period will leave a statement
	statements []any   // all of them
}

type promotion struct{ left, expires int64 }

// A payment is a GRANT or a REFUND whose id is remembered.
type payment struct {
	terms paymentTerms
	end   int64
}

// paymentTerms are what a repeat must have the same.
type paymentTerms struct {
	total      string // the one that it adds to
	n, expires int64
}

func (o order) paymentTerms() paymentTerms {
	total := map[string]string{"GRANT": "topped_up", "GRANTEXPIRES": "promoted", "REFUND": "refunded"}[o.verb+o.word]
	return paymentTerms{total, o.n, o.expires}
}

func newWallet() wallet {
	w := wallet{totals: amounts{}}
	for _, name := range totalNames {
		w.totals[name] = 0
	}
	return w
}

func (w wallet) clone() wallet {
	w.totals, w.promotions, w.statements = maps.Clone(w.totals), slices.Clone(w.promotions), slices.Clone(w.statements)
	return w
}

func (w *wallet) add(total string, n int64) {
	w.totals[total] += n
	w.changed = w.changed || n != 0
	if slices.Contains(meters, total) {
		w.totals[total] = min(w.totals[total], maxSum)
	}
}

func (w *wallet) balance() int64 {
	return w.totals["topped_up"] + w.totals["refunded"] - w.totals["from_balance"]
}

// cost is for totals.
func (a amounts) cost() int64 { return a["from_allowance"] + a["from_promotions"] + a["from_balance"] }

func (w *wallet) allowanceSpent() int64 {
	return w.totals["from_allowance"] - w.atStart["from_allowance"]
}

func (w *wallet) allowanceLeft(allowance int64) int64 { return max(0, allowance-w.allowanceSpent()) }

// expire drops the promotions that are spent, or have expired by then.
func (w *wallet) expire(by int64) {
	var live []promotion
	for _, p := range w.promotions {
		if p.expires <= by {
			w.totals["expired"] += p.left
		} else if p.left > 0 {
			live = append(live, p)
		}
	}
	w.promotions = live
}

func (w *wallet) startPeriod(start, end int64) {
	w.start, w.end, w.atStart, w.changed = start, end, maps.Clone(w.totals), false
}

func (w *wallet) closePeriod(end int64, tier string) {
	if w.expire(end); w.changed {
		w.statements = append(w.statements, map[string]any{
			"number": int64(len(w.statements) + 1), "start": w.start, "end": end, "tier": tier, "totals": plainMap(w.totals)})
	}
}

func (w *wallet) charge(charged amounts, allowance int64) {
	for _, total := range []string{"requests", "tokens", "units"} {
		w.add(total, charged[total])
	}
	owed := charged["cost"]
	take := func(total string, most int64) int64 {
		n := min(owed, most)
		owed -= n
		w.add(total, n)
		return n
	}
	for i, p := range w.promotions {
		if p.expires > w.end {
			take("from_allowance", w.allowanceLeft(allowance))
		}
		w.promotions[i].left -= take("from_promotions", p.left)
	}
	take("from_allowance", w.allowanceLeft(allowance))
	take("from_balance", owed)
	w.expire(0)
}

// pay is GRANT and REFUND.
func (c *customer) pay(o order) any {
	terms, w := o.paymentTerms(), &c.wallet
	if earlier, repeated := c.payments[o.id]; repeated && earlier.terms == terms {
		return int64(0)
	} else if repeated || terms.total == "promoted" && o.expires <= c.now {
		return Err
	}
	c.payments[o.id] = payment{terms, c.now + 35*day}
	if w.add(terms.total, o.n); terms.total == "promoted" {
		w.promotions = append(w.promotions, promotion{o.n, o.expires})
		slices.SortStableFunc(w.promotions, func(a, b promotion) int { return cmp.Compare(a.expires, b.expires) })
		w.expire(c.now)
	}
	if len(w.promotions) > 8 || w.totals["refunded"] > w.totals["from_balance"] {
		return Err
	}
	return int64(1)
}

// funds is what is available, ignoring holds.
func (c *customer) funds() int64 {
	sum := c.wallet.allowanceLeft(c.term("allowance", 0)) + max(0, c.wallet.balance()+c.term("overdraft", 0))
	for _, p := range c.wallet.promotions {
		sum += p.left
	}
	return min(sum, c.wallet.chargeable())
}

// chargeable is the cost that would take a sum to its bound.
func (w *wallet) chargeable() int64 { return min(maxSum-w.totals.cost(), maxSum+w.balance()) }

func (c *customer) available() int64 {
	if !c.exists() {
		return 0
	}
	return max(0, c.funds()-c.held(c.name)["cost"])
}
