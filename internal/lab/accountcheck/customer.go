package accountcheck

import (
	"maps"
	"slices"
)

// A key names something at one path: an id, a meter or a limit.
type key struct{ path, name string }

// A customer has everything that is stored under one name at level 1.
type customer struct {
	name  string
	tiers map[string]options
	now   int64 // never falls

	set      map[string]options // by path
	usage    usage
	calls    map[key]call
	receipts map[key]int64 // until when
	payments map[string]payment
	wallet   wallet
	spells   []spell
	// hasNewStatement says that the command in hand has found a period ended, so nobody has read its statement.
	hasNewStatement bool
}

func newCustomer(name string, tiers map[string]options) *customer {
	return &customer{name: name, tiers: tiers, set: map[string]options{}, usage: newUsage(),
		calls: map[key]call{}, receipts: map[key]int64{}, payments: map[string]payment{}}
}

func (c *customer) clone() *customer {
	return &customer{c.name, c.tiers, c.now, maps.Clone(c.set), c.usage.clone(),
		maps.Clone(c.calls), maps.Clone(c.receipts), maps.Clone(c.payments), c.wallet.clone(), slices.Clone(c.spells), false}
}

func (c *customer) exists() bool { return c.set[c.name] != nil }

// advance ends whatever ends by now.
func (c *customer) advance(now int64) {
	if now/day > c.now/day {
		clear(c.usage.today)
	}
	c.now = max(c.now, now)
	maps.DeleteFunc(c.calls, func(_ key, open call) bool { return open.end <= c.now })
	maps.DeleteFunc(c.receipts, func(_ key, end int64) bool { return end <= c.now })
	maps.DeleteFunc(c.payments, func(_ string, p payment) bool { return p.end <= c.now })
	if c.exists() && c.wallet.end <= c.now {
		c.hasNewStatement = c.wallet.changed
		c.wallet.closePeriod(c.wallet.end, c.tier(c.name))
		c.startPeriod(calendarOf(c.set[c.name]).around(c.now))
	}
	c.wallet.expire(c.now)
}

func (c *customer) startPeriod(start, end int64) {
	c.wallet.startPeriod(start, end)
	clear(c.usage.period)
}

func (c *customer) do(o order) any {
	if !c.exists() {
		return c.doUnknown(o)
	}
	switch o.verb {
	case "ACCOUNT GET":
		return c.report(o.path)
	case "ACCOUNT SET":
		return c.change(o)
	case "ACCOUNT DEL":
		return c.remove(o.path)
	case "CHARGE", "BEGIN":
		return c.request(o)
	case "END":
		return c.end(o)
	}
	return c.pay(o)
}

func (c *customer) doUnknown(o order) any {
	switch {
	case o.verb == "ACCOUNT GET":
		return nil
	case o.verb == "ACCOUNT DEL":
		return int64(0)
	case o.verb == "CHARGE" || o.verb == "BEGIN":
		return c.verdict(o, &obstacle{"unknown", 1, never})
	case o.verb == "ACCOUNT SET" && o.path == c.name:
		c.set[c.name], c.wallet = options{}.with(o.options), newWallet()
		_, end := calendarOf(c.set[c.name]).around(c.now)
		c.startPeriod(c.now, end)
		return "OK"
	}
	return Err
}

func (c *customer) change(o order) any {
	c.refill(o.path)
	tier, before := c.tier(c.name), calendarOf(c.set[c.name])
	c.set[o.path] = c.set[o.path].with(o.options)
	if after := calendarOf(c.set[c.name]); after != before && !after.isLike(before) {
		c.wallet.closePeriod(c.now, tier)
		_, end := after.around(c.now)
		c.startPeriod(c.now, end)
	}
	return "OK"
}

func (c *customer) remove(path string) any {
	if c.held(path)["calls"] > 0 || path == c.name && (c.set[path]["suspended"] == "" || len(c.set) > 1 || c.wallet.changed || c.hasNewStatement) {
		return Err
	}
	reply := flag(c.recorded()[path])
	delete(c.set, path)
	c.usage.forget(path)
	if path == c.name {
		c.wallet, c.spells = wallet{}, nil
	}
	return reply
}

// recorded returns the levels that have a record.
func (c *customer) recorded() map[string]bool {
	paths := map[string]bool{}
	for path, until := range c.usage.kept {
		if until > c.now {
			paths[path] = true
		}
	}
	for path := range c.set {
		paths[path] = true
	}
	return paths
}

// tier returns the name of the tier in force at a level.
func (c *customer) tier(path string) string {
	all := levels(path)
	if own := c.set[path]["tier"]; own != "" || len(all) == 1 {
		return own
	}
	return c.terms(all[len(all)-2])["members"]
}

// terms returns the options in force at a level.
func (c *customer) terms(path string) options { return c.tiers[c.tier(path)].with(c.set[path]) }

func (c *customer) term(name string, otherwise int64) int64 {
	return c.terms(c.name).number(name, otherwise)
}

func (c *customer) overflows() bool {
	sums := slices.Concat(slices.Collect(maps.Values(c.wallet.totals)), slices.Collect(maps.Values(c.held(c.name))),
		slices.Collect(maps.Values(c.usage.today)), slices.Collect(maps.Values(c.usage.period)), []int64{c.wallet.balance(), c.wallet.totals.cost()})
	return slices.Max(sums) > maxSum || slices.Min(sums) < -maxSum
}
