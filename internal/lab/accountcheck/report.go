package accountcheck

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// verdict is the reply to CHARGE and BEGIN.
func (c *customer) verdict(o order, refusal *obstacle) any {
	reply := []any{int64(1), "", int64(0), int64(0), c.available()}
	if refusal != nil {
		reply = []any{int64(0), refusal.limit, refusal.level, refusal.wait, c.available()}
	}
	if o.word == "LEFT" {
		reply = append(reply, c.requestsLeft(o.path))
	}
	return reply
}

func (c *customer) requestsLeft(path string) []any {
	var all []limit
	for _, level := range levels(path) {
		all = append(all, c.limits(level)...)
	}
	if all = slices.DeleteFunc(all, func(l limit) bool { return !strings.HasPrefix(l.name, "requests/") }); len(all) == 0 {
		return []any{}
	}
	least := slices.MinFunc(all, func(a, b limit) int { return cmp.Compare(max(0, a.left()), max(0, b.left())) })
	return []any{least.size, max(0, least.left()), least.until(least.size)}
}

// report is the reply to GET.
func (c *customer) report(path string) any {
	used, left := map[string]any{}, map[string]any{}
	for _, meter := range append([]string{"requests"}, meters...) {
		used[meter] = c.usage.period[key{path, meter}]
	}
	for _, l := range c.limits(path) {
		left[l.name] = l.left()
	}
	report := map[string]any{"options": plainMap(c.set[path]), "tier": c.tier(path), "calls": c.held(path)["calls"], "used": used, "left": left}
	if w := c.wallet; path == c.name {
		maps.Copy(report, map[string]any{
			"start": w.start, "end": w.end, "available": c.available(), "held": c.held(path)["cost"],
			"balance": w.balance(), "allowance_left": w.allowanceLeft(c.term("allowance", 0)),
			"promotions": plainList(w.promotions, func(p promotion) any { return []any{p.left, p.expires} }),
			"totals":     plainMap(w.totals),
			"statements": plainList(lastOf(w.statements, 4), itself),
			"refusals":   plainList(c.spells, func(s spell) any { return []any{s.limit, s.level, s.first, s.last, s.count} }),
		})
	}
	return report
}

// passes reports whether the filter of a LIST lets the customer through.
func (c *customer) passes(o order) bool {
	switch allowance := c.term("allowance", 0); o.word {
	case "SPENT":
		return allowance > 0 && times(whole(c.wallet.allowanceSpent()), 100).Cmp(times(whole(allowance), o.n)) >= 0
	case "BELOW":
		return c.funds() < o.n
	}
	return true
}
