package envoy

import (
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// The store does not judge an amount of 0. But whoever asks with no hits is about to spend, and reports the cost later.
// So the edge first reads the account's levels, and refuses the request if nothing is left of what the rule counts.

var meterPrefixes = [...]string{account.Cost: "cost/", account.Tokens: "tokens/", account.Units: "units/"}

// lookAhead refuses the steps that only look and find nothing, and then goes on to next.
func (c *charging) lookAhead(next func()) {
	var looking []*check
	var looks []command.Command
	for _, one := range c.checks {
		if one.step != nil && !one.barred && one.step.onlyLooks() {
			looking = append(looking, one)
			for _, level := range levelsOf(one.step.Path) {
				looks = append(looks, lookAtAccount(level))
			}
		}
	}
	if looks == nil {
		next()
		return
	}
	c.progress.Asked(time.Now())
	c.askAs(c.asEdge(), looks, func(replies []command.Reply) {
		c.caller = c.caller.FromNow()
		for _, one := range looking {
			levels := len(levelsOf(one.step.Path))
			one.recordLevels(replies[:levels])
			replies = replies[levels:]
		}
		c.blame(looking)
		next()
	})
}

func (s *step) onlyLooks() bool {
	return s.Op != account.OpEnd && s.Amounts == account.Amounts{} && s.perHit() != account.Amounts{}
}

func (s *step) perHit() (amounts account.Amounts) {
	for _, rule := range s.rules {
		for meter, each := range rule.PerHit {
			amounts[meter] += each
		}
	}
	return amounts
}

// levelsOf returns the paths from the customer's down.
func levelsOf(path []byte) (levels [][]byte) {
	for end := range path {
		if path[end] == '/' {
			levels = append(levels, path[:end])
		}
	}
	return append(levels, path)
}

func (c *check) recordLevels(replies []command.Reply) {
	for i, reply := range replies {
		if c.err = ask.Failure(reply); c.err != nil {
			return
		}
		if limit := c.step.exhaustedIn(reply); limit != "" {
			c.over = true
			c.step.verdict = account.Verdict{Limit: []byte(limit), Level: int64(i + 1), RetryAfterMs: -1}
			return
		}
	}
}

// exhaustedIn names what a level has no room in for one hit, if anything. It takes the reply to a TH.ACCOUNT GET.
func (s *step) exhaustedIn(level command.Reply) string {
	hit := s.perHit()
	for name, value := range level.Fields() {
		switch name {
		case "available":
			if available, _, _ := value.CutInt(); available < hit[account.Cost] {
				return "money"
			}
		case "left":
			if limit := exhaustedLimit(value, hit); limit != "" {
				return limit
			}
		}
	}
	return ""
}

func exhaustedLimit(left command.Reply, hit account.Amounts) string {
	for limit, value := range left.Fields() {
		room, _, _ := value.CutInt()
		for meter, prefix := range meterPrefixes {
			if hit[meter] > 0 && room < hit[meter] && strings.HasPrefix(limit, prefix) {
				return limit
			}
		}
	}
	return ""
}
