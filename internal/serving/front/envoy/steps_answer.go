package envoy

import (
	"math"
	"slices"
	"strconv"
	"time"

	core "github.com/envoyproxy/go-control-plane/envoy/config/core/v3"
	rls "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rpc"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rules"
	"github.com/tallyhouse/tallyhouse/internal/state/account"
)

// describeSteps completes a response that has its overall code. Only one step shows a limit, or its headers could contradict a refusal.
func describeSteps(response *rls.RateLimitResponse, domain *rules.Domain, checks []*check) {
	shown := slices.IndexFunc(checks, func(c *check) bool { return c.over })
	if response.OverallCode == rls.RateLimitResponse_OK {
		shown = slices.IndexFunc(checks, func(c *check) bool { return c.step != nil && c.step.verdict.HasLeft })
	}
	for i, c := range checks {
		s := &descriptorStatus{Code: rls.RateLimitResponse_OK}
		if response.Statuses[i] = s; c.err != nil {
			s.Code = rls.RateLimitResponse_UNKNOWN
		} else if c.over {
			s.Code = rls.RateLimitResponse_OVER_LIMIT
		}
	}
	if shown < 0 {
		return
	}
	verdict := checks[shown].step.verdict
	a := adviceOf(verdict)
	a.fill(response.Statuses[shown], checks[shown].Rule.Name)
	if domain.Headers {
		response.ResponseHeadersToAdd = a.headers(!verdict.Granted)
	}
	if !verdict.Granted {
		response.DynamicMetadata = merge(response.DynamicMetadata, &structpb.Struct{Fields: map[string]*structpb.Value{
			"refused_by": structpb.NewStringValue(string(verdict.Limit)), "level": structpb.NewNumberValue(float64(verdict.Level)),
		}})
	}
}

// noteNoHold says in a refusal that the request needs no release, and so no receipt. That is sure only of Envoy's first attempt.
func noteNoHold(response *rls.RateLimitResponse, call *rpc.Call, checks []*check) {
	if !call.IsRepeatable || call.IsRepeat || response.GetOverallCode() != rls.RateLimitResponse_OVER_LIMIT || slices.ContainsFunc(checks, (*check).mayHold) {
		return
	}
	response.DynamicMetadata = merge(response.DynamicMetadata, &structpb.Struct{Fields: map[string]*structpb.Value{"held": structpb.NewStringValue("nothing")}})
}

// mayHold takes a check that has its outcome.
func (c *check) mayHold() bool {
	return c.isStep() && c.step.Op == account.OpBegin && !c.over && !c.barred
}

// advice has a wait of -1 if waiting does not help.
type advice struct {
	account.Advice
	wait time.Duration
}

func adviceOf(v account.Verdict) advice {
	a, _ := v.Advice()
	if a.ResetAfterMs < 0 {
		return advice{a, -1}
	}
	return advice{a, ask.Verdict{ResetAfterMs: a.ResetAfterMs}.Wait()}
}

// fill gives Envoy what it makes its own headers from.
func (a advice) fill(s *descriptorStatus, name string) {
	if a.wait >= 0 {
		s.CurrentLimit = &rls.RateLimitResponse_RateLimit{Name: name, RequestsPerUnit: uint32(min(max(a.Size, 0), math.MaxUint32))}
		s.LimitRemaining, s.DurationUntilReset = uint32(min(a.Remaining, math.MaxUint32)), durationpb.New(a.wait)
	}
}

func (a advice) headers(isRefused bool) (headers []*core.HeaderValue) {
	add := func(name string, value int64) {
		headers = append(headers, &core.HeaderValue{Key: name, Value: strconv.FormatInt(value, 10)})
	}
	if a.Size >= 0 {
		add("RateLimit-Limit", a.Size)
	}
	add("RateLimit-Remaining", a.Remaining)
	if a.wait >= 0 {
		add("RateLimit-Reset", int64(a.wait.Seconds()))
	}
	if a.wait >= 0 && isRefused {
		add("Retry-After", int64(a.wait.Seconds()))
	}
	return headers
}
