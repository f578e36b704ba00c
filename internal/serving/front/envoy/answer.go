package envoy

import (
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	rls "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/structpb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rules"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

type descriptorStatus = rls.RateLimitResponse_DescriptorStatus

// answer builds the response from charged checks.
//
// A refusal outranks an error. Envoy admits a request whose call fails, so
// otherwise a client over one limit could slip past while another had no answer.
func answer(domain *rules.Domain, checks []*check) (*rls.RateLimitResponse, error) {
	response := &rls.RateLimitResponse{OverallCode: rls.RateLimitResponse_OK}
	isRefused := refused(checks)
	if isRefused {
		response.OverallCode = rls.RateLimitResponse_OVER_LIMIT
	} else if err := firstError(checks); err != nil {
		return nil, partialFailure(checks, err)
	}
	response.Statuses = make([]*descriptorStatus, len(checks))
	response.DynamicMetadata = dynamicMetadata(checks)
	if at := slices.IndexFunc(checks, (*check).failedQuietly); at >= 0 {
		response.DynamicMetadata = withUncounted(response.DynamicMetadata, checks[at].err)
	}
	if domain != nil && domain.HasAccounts {
		describeSteps(response, domain, checks)
		return response, nil
	}
	for i, c := range checks {
		response.Statuses[i] = c.status(isRefused)
	}
	tightest := tightestOf(checks, isRefused)
	if isRefused && (tightest == nil || tightest.Rule.Algorithm == rules.Budget) {
		hideRateLimits(response.Statuses, checks, tightest)
	}
	if tightest != nil && domain.Headers {
		response.ResponseHeadersToAdd = tightest.headers(isRefused)
	}
	return response, nil
}

// failedQuietly reports whether the check has an error that never fails a call.
func (c *check) failedQuietly() bool {
	return c.err != nil && (c.crowdedOut && (!c.refund || grpcCode(c.err) == codes.InvalidArgument) || c.barred || c.Rule.Shadow)
}

func (c *check) status(isRefused bool) *descriptorStatus {
	s := &descriptorStatus{Code: rls.RateLimitResponse_OK}
	switch {
	case c.Rule == nil, c.err != nil && c.Rule.Shadow:
		return s
	case c.err != nil:
		return &descriptorStatus{Code: rls.RateLimitResponse_UNKNOWN}
	case c.Rule.Unlimited:
		s.LimitRemaining = math.MaxUint32
		return s
	case c.over && !c.Rule.Shadow:
		s.Code = rls.RateLimitResponse_OVER_LIMIT
	case c.over:
		setShadowOverLimit(s)
	}
	s.LimitRemaining = c.remaining()
	if c.Rule.Algorithm != rules.Budget {
		s.CurrentLimit = currentLimit(c.Rule)
	}
	if c.resets() {
		s.DurationUntilReset = durationpb.New(c.wait(isRefused))
	}
	return s
}

// currentLimit has a multiplier only if the limit was given with one. An Envoy that
// does not know that field would put the bare unit in its headers, as the window's length.
func currentLimit(rule *rules.Rule) *rls.RateLimitResponse_RateLimit {
	limit := &rls.RateLimitResponse_RateLimit{Name: rule.Name, RequestsPerUnit: rule.Limit, Unit: units[rule.Period]}
	if rule.Multiplier > 1 {
		limit.Unit, limit.UnitMultiplier = units[rule.Period/time.Duration(rule.Multiplier)], wrapperspb.UInt32(rule.Multiplier)
	}
	return limit
}

func (c *check) remaining() uint32 { return uint32(min(max(c.verdict.Left, 0), math.MaxUint32)) }

// units gives UNKNOWN for a period without a name. Envoy then leaves the
// window's length out of its headers, and keeps the rest.
var units = func() map[time.Duration]rls.RateLimitResponse_RateLimit_Unit {
	byPeriod := map[time.Duration]rls.RateLimitResponse_RateLimit_Unit{}
	for name, period := range rules.Units {
		byPeriod[period] = rls.RateLimitResponse_RateLimit_Unit(rls.RateLimitResponse_RateLimit_Unit_value[name])
	}
	return byPeriod
}()

// dynamicMetadata merges the metadata of the rules that had room, from which
// Envoy can route to whichever service still has quota. Earlier descriptors win.
func dynamicMetadata(checks []*check) *structpb.Struct {
	var merged *structpb.Struct
	exhausted := exhaustedAlternatives(checks)
	for _, c := range checks {
		hadRoom := (c.limited() || c.inQuotaMode()) && c.err == nil && !c.refuses() && !exhausted[c.alternative]
		if hadRoom && c.Rule.Metadata != nil {
			merged = merge(merged, c.Rule.Metadata)
		}
	}
	if merged == nil {
		return nil
	}
	return &structpb.Struct{Fields: map[string]*structpb.Value{"metadata": structpb.NewStructValue(merged)}}
}

// withUncounted says why a limit was not judged or counted, in a call that does not fail for it.
func withUncounted(metadata *structpb.Struct, reason error) *structpb.Struct {
	if metadata == nil {
		metadata = &structpb.Struct{Fields: map[string]*structpb.Value{}}
	}
	metadata.Fields["uncounted"] = structpb.NewStringValue(strings.ToValidUTF8(reason.Error(), "\uFFFD")) // it may quote a visitor
	return metadata
}

// unjudged refuses a request of which no limit has a verdict.
func unjudged(reason error) *rls.RateLimitResponse {
	return &rls.RateLimitResponse{OverallCode: rls.RateLimitResponse_OVER_LIMIT, DynamicMetadata: withUncounted(nil, reason)}
}

// merge changes only structs that it made, because rules are shared between calls.
func merge(into, from *structpb.Struct) *structpb.Struct {
	if into == nil {
		into = &structpb.Struct{Fields: map[string]*structpb.Value{}}
	}
	for name, value := range from.Fields {
		switch old := into.Fields[name]; {
		case old == nil:
			into.Fields[name] = value
		case old.GetStructValue() != nil && value.GetStructValue() != nil:
			into.Fields[name] = structpb.NewStructValue(merge(merge(nil, old.GetStructValue()), value.GetStructValue()))
		}
	}
	return into
}

func firstError(checks []*check) error {
	for _, c := range checks {
		if c.err != nil && !c.failedQuietly() {
			return c.err
		}
	}
	return nil
}

// partialFailure keeps the codes that say "nothing was charged", which is every
// one but UNKNOWN, for calls of which no part can have been.
func partialFailure(checks []*check, first error) error {
	mayHaveRun := func(c *check) bool { return c.limited() && grpcCode(c.err) == codes.Unknown }
	if grpcCode(first) != codes.Unknown && slices.ContainsFunc(checks, mayHaveRun) {
		return status.Error(codes.Unknown, "some limits may have been charged; another got "+first.Error())
	}
	return failure(first)
}

func failure(err error) error { return status.Error(grpcCode(err), err.Error()) }

func grpcCode(err error) codes.Code {
	failed, ok := errors.AsType[*ask.Error](err)
	if !ok {
		return codes.Unknown
	}
	switch failed.Code {
	case command.CodeErr:
		return codes.InvalidArgument
	case command.CodeWrongType:
		return codes.FailedPrecondition
	case command.CodeNoAuth:
		return codes.Unauthenticated
	case command.CodeNoPerm:
		return codes.PermissionDenied
	case command.CodeOOM:
		return codes.ResourceExhausted
	case command.CodeTryAgain, command.CodeLoading, command.CodeClusterDown:
		return codes.Unavailable
	}
	return codes.Unknown
}
