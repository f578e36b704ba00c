package check

import "math"

// A reply that says when a window or a period ends also says when its command ran. After a stall
// thousands of commands are open at once, and their dates tell nearly all of their order.

const (
	// dateMarginMs allows for rounding.
	dateMarginMs = 1
	centuryMs    = 100 * 365 * 86_400_000
)

// searchByDates looks only among the orders that agree with the replies' dates. Replicas' clocks
// differ, so a right recording may have none, and this is trusted only to find one.
func (g *group) searchByDates() (isFound bool) {
	narrowed := false
	for _, c := range g.commands {
		call, ret := c.call, c.ret
		if c.narrowToDate(g.now(c, ret)) {
			narrowed = true
			defer func() { c.call, c.ret = call, ret }()
		}
	}
	if !narrowed {
		return false
	}
	r, _ := g.deepen(false)
	return r == found
}

// narrowToDate never moves the call or the return outwards, so it allows no order and no time that they did not.
func (c *command) narrowToDate(now span) (narrowed bool) {
	for _, a := range c.actions {
		date := a.date(now)
		if c.lost || date.empty() {
			continue
		}
		call := min(max(int64((date.lo-dateMarginMs)*1e6), c.call), c.ret)
		ret := max(min(int64((date.hi+dateMarginMs)*1e6), c.ret), call)
		narrowed, c.call, c.ret = call > c.call || ret < c.ret, call, ret
		break
	}
	return narrowed
}

// date is the part of now in which the action ran, by its reply. It is empty if that does not tell.
func (a *action) date(now span) span {
	unknown, left := span{1, 0}, a.reply.item(3)
	if left.kind != replyInt || left.n <= 0 || left.n > centuryMs || a.has(flagVerdictOnly) {
		return unknown
	}
	said, date := rounded(left.n, 1), unknown
	for end := a.endAfter(now.lo + said.lo); end-said.hi <= now.hi; end = a.endAfter(end) {
		if at := now.meet(span{end - said.hi, end - said.lo}); date.empty() {
			date = at
		} else if !at.empty() {
			return unknown
		}
	}
	return date
}

// endAfter is the first end of the action's window, or of a period of its plans.
func (a *action) endAfter(ms float64) float64 {
	end := math.Inf(1)
	if a.verb == verbWindow && a.ms >= 1 {
		end = a.windowEnd(span{ms, ms}).lo
	} else if a.spend != nil {
		for _, src := range a.spend.sources {
			if src.calendar != (calendar{}) {
				end = min(end, src.calendar.periodEnd(ms, src.zone))
			}
		}
	}
	return end
}
