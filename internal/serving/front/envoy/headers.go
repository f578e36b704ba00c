package envoy

import (
	"strconv"
	"time"

	core "github.com/envoyproxy/go-control-plane/envoy/config/core/v3"
	rls "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rules"
)

// tightestOf returns the limit that the caller is told of, or nil. In a refusal that is the one which
// would refuse a retry for longest. Otherwise it is the rate limit with least left.
func tightestOf(checks []*check, isRefused bool) (tightest *check) {
	for _, c := range checks {
		switch {
		case !c.binding() || c.err != nil:
		case isRefused && c.refusesRetry() && (tightest == nil || c.outlasts(tightest)):
			tightest = c
		case !isRefused && c.Rule.Algorithm != rules.Budget && (tightest == nil || c.hasLess(tightest)):
			tightest = c
		}
	}
	return tightest
}

// refusesRetry is also true of a limit that had room, but whose last was taken by the refused request itself.
func (c *check) refusesRetry() bool {
	return c.over || c.Rule.Charge == rules.Always && c.verdict.Left < c.hits
}

func (c *check) outlasts(other *check) bool {
	return other.resets() && (!c.resets() || c.wait(true) > other.wait(true))
}

func (c *check) hasLess(other *check) bool {
	if c.over != other.over { // in quota mode, a request is admitted past a limit
		return c.over
	}
	return c.remaining() < other.remaining()
}

// resets is false for a budget that only a top-up refills.
func (c *check) resets() bool { return c.Rule.Algorithm != rules.Budget || c.verdict.ResetAfterMs > 0 }

// wait is the time until a retry can succeed, or else until the limit is whole again.
func (c *check) wait(isRefused bool) time.Duration {
	verdict := c.verdict
	if !isRefused && !c.over {
		verdict.RetryAfterMs = 0
	}
	return verdict.Wait()
}

// headers leave out a budget's limit, since the replicas' reply does not have the allowance.
func (c *check) headers(isRefused bool) (headers []*core.HeaderValue) {
	add := func(name string, value int64) {
		headers = append(headers, &core.HeaderValue{Key: name, Value: strconv.FormatInt(value, 10)})
	}
	if c.Rule.Algorithm != rules.Budget {
		add("RateLimit-Limit", int64(c.Rule.Limit))
	}
	add("RateLimit-Remaining", int64(c.remaining()))
	if c.resets() {
		add("RateLimit-Reset", int64(c.wait(isRefused).Seconds()))
	}
	return headers
}

// hideRateLimits is for a request whose refusal no rate limit explains. Envoy makes its own headers from the statuses that
// have a limit, so those would invite a retry. The tightest limit, which is a budget or nil, takes their place if it renews.
func hideRateLimits(statuses []*descriptorStatus, checks []*check, tightest *check) {
	for i, s := range statuses {
		if s.CurrentLimit = nil; checks[i] == tightest && tightest.resets() {
			s.CurrentLimit = &rls.RateLimitResponse_RateLimit{Name: tightest.Rule.Name}
		}
	}
}
