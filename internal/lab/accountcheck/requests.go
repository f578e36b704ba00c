package accountcheck

import (
	"cmp"
	"maps"
	"slices"
)

// A call is one that is open. Its amounts are never changed in place.
type call struct {
	holds amounts
	end   int64
	// late is by how much outages have postponed the end.
	late int64
}

// An obstacle is what refuses a request.
type obstacle struct {
	limit       string
	level, wait int64
}

// The waits that are not worked out.
const (
	never       = -1
	behindHolds = 1000
)

// A spell is a run of like refusals.
type spell struct {
	limit                     string
	level, first, last, count int64
}

// held sums the holds at a level and below it, and counts their calls.
func (c *customer) held(level string) amounts {
	sum := amounts{}
	for k, open := range c.calls {
		if covers(level, k.path) {
			sum["calls"]++
			for meter, n := range open.holds {
				sum[meter] += n
			}
		}
	}
	return sum
}

// request is CHARGE and BEGIN.
func (c *customer) request(o order) any {
	id := key{o.path, o.id}
	open, isOpen := c.calls[id]
	_, hasReceipt := c.receipts[id]
	switch {
	case hasReceipt && o.verb == "BEGIN", isOpen && o.verb == "CHARGE":
		return Err
	case hasReceipt:
		return c.verdict(o, nil)
	}
	asked, holds := amounts{"requests": flag(!isOpen), "calls": flag(!isOpen && o.verb == "BEGIN")}, amounts{}
	for _, meter := range meters {
		holds[meter] = max(open.holds[meter], o.amounts[meter])
		asked[meter] = holds[meter] - open.holds[meter]
	}
	refusal, held := c.obstacle(o.path, asked, open.holds), c.held(c.name)
	if refusal == nil && o.verb == "BEGIN" && slices.ContainsFunc(meters, func(m string) bool { return held[m]+asked[m] > maxSum }) {
		refusal = &obstacle{"calls", 1, behindHolds}
	}
	switch {
	case refusal != nil:
		c.note(*refusal)
	case o.verb == "BEGIN":
		delete(c.calls, id)
		c.calls[id] = call{holds: holds, end: c.lapse()}
		c.charge(o.path, amounts{"requests": asked["requests"]})
	default:
		c.charge(o.path, asked)
		c.leaveReceipt(id)
	}
	return c.verdict(o, refusal)
}

// keepOfRelease is the life of the receipt of a release whose call is not open.
const keepOfRelease = 30 * second

// isRelease is true of an END that charges nothing.
func (o order) isRelease() bool {
	return o.verb == "END" && !slices.ContainsFunc(meters, func(meter string) bool { return o.amounts[meter] > 0 })
}

func (c *customer) end(o order) any {
	id := key{o.path, o.id}
	_, isOpen := c.calls[id]
	if _, hasReceipt := c.receipts[id]; hasReceipt || !isOpen && o.word == "IFOPEN" {
		return int64(0)
	}
	delete(c.calls, id)
	c.charge(o.path, o.amounts)
	c.leaveReceipt(id)
	if !isOpen && o.isRelease() {
		c.receipts[id] = c.now + keepOfRelease
	}
	return 2 - flag(isOpen)
}

func (c *customer) charge(path string, charged amounts) {
	charged = maps.Clone(charged)
	charged["cost"] = min(charged["cost"], c.wallet.chargeable())
	c.count(path, charged)
	c.wallet.charge(charged, c.term("allowance", 0))
}

func (c *customer) leaveReceipt(id key) {
	if id.name != "" {
		c.receipts[id] = c.now + c.term("keep", 30*second)
	}
}

// lapse returns the end of a call that begins now.
func (c *customer) lapse() int64 {
	lease := c.term("lease", minute)
	usual, ends := (c.now/lease+2)*lease, c.endsOfCalls()
	isNear := func(end int64) bool { return usual-lease < end && end < usual+lease }
	lasting := slices.IndexFunc(ends, func(end int64) bool { return end-c.now > lease })
	switch {
	case len(ends) < 2 && !slices.ContainsFunc(ends, isNear):
		return usual
	case lasting >= 0:
		return ends[lasting]
	case len(ends) == 2:
		return ends[1]
	}
	return ends[0] + lease
}

// endsOfCalls returns each once, the earliest first.
func (c *customer) endsOfCalls() (ends []int64) {
	for _, open := range c.calls {
		if !slices.Contains(ends, open.end) {
			ends = append(ends, open.end)
		}
	}
	slices.Sort(ends)
	return ends
}

// lastLapse returns the latest end of a call at a level or below it.
func (c *customer) lastLapse(level string) (end int64) {
	for k, open := range c.calls {
		if covers(level, k.path) {
			end = max(end, open.end)
		}
	}
	return end
}

// obstacle returns nil if all that is asked for fits. No wait frees what the call itself holds already.
func (c *customer) obstacle(path string, asked, own amounts) *obstacle {
	if slices.Max(slices.Collect(maps.Values(asked))) == 0 {
		return nil
	}
	var all []obstacle
	judge := func(l limit, fitsWithoutHolds bool) {
		switch n := asked[l.meter] + own[l.meter]; {
		case fitsWithoutHolds:
			all = append(all, obstacle{l.name, l.level, behindHolds})
		case n > l.size:
			all = append(all, obstacle{l.name, l.level, never})
		default:
			all = append(all, obstacle{l.name, l.level, l.until(n)})
		}
	}
	for i, level := range levels(path) {
		if c.set[level]["suspended"] != "" {
			return &obstacle{"suspended", int64(i + 1), never}
		}
		for _, l := range c.limits(level) {
			if n := asked[l.meter]; n > 0 && n > l.left() {
				judge(l, n+own[l.meter] <= l.left()+l.held)
			}
		}
	}
	if asked["cost"] > c.available() {
		money := limit{name: "money", meter: "cost", level: 1, size: c.term("allowance", 0), endsIn: c.wallet.end - c.now}
		judge(money, asked["cost"]+own["cost"] <= c.funds())
	}
	if len(all) == 0 {
		return nil
	}
	worst := slices.MinFunc(all, func(a, b obstacle) int { // without its sign, never is the longest wait
		return cmp.Or(cmp.Compare(uint64(b.wait), uint64(a.wait)), cmp.Compare(a.level, b.level), cmp.Compare(a.limit, b.limit))
	})
	return &worst
}

func (c *customer) note(refusal obstacle) {
	latest := spell{refusal.limit, refusal.level, c.now, c.now, 1}
	for i, s := range c.spells {
		if s.limit == latest.limit && s.level == latest.level && c.now-s.last <= minute {
			latest.first, latest.count = s.first, s.count+1
			c.spells = slices.Delete(c.spells, i, i+1)
			break
		}
	}
	c.spells = lastOf(append(c.spells, latest), 8)
}

func lastOf[V any](list []V, n int) []V { return list[max(0, len(list)-n):] }
