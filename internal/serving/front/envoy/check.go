package envoy

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	common "github.com/envoyproxy/go-control-plane/envoy/extensions/common/ratelimit/v3"
	rls "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rules"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// errTooLarge is answered with OVER_LIMIT, since a visitor can bring it about: by long
// headers, or by sending every header that has a descriptor.
var errTooLarge = errors.New("the request is too large to judge")

// check is one descriptor on its way to a status.
type check struct {
	rules.Match // Rule is nil if none applies
	hits        int64
	refund      bool
	namesHits   bool        // the caller gave an amount, and did not leave it at one request
	hitsAreBad  bool        // that amount is no number
	keyIsLost   bool        // there was no room for the descriptor's entries, so Key is not the limit's
	barred      bool        // it can never run, so the cluster is not asked
	looking     bool        // asks whether the hits would fit, and charges nothing
	alternative alternative // in quota mode only
	step        *step       // for an account only
	mirrors     []mirror    // for a while after an edit

	// The outcome, once the check has been charged.
	verdict ask.Verdict
	over    bool
	err     error
	// crowdedOut says that err is of a kind that visitors can bring about, by filling the store
	// or by a flood. It then refuses the request, since Envoy would admit one whose call failed.
	crowdedOut bool
	// owed is the usage of a budget that waited at this edge when its look began.
	owed int64
}

// makeChecks returns a check for each descriptor. domain is nil if there are
// no rules for it, and then nothing is limited. The findings are for a gist.
func makeChecks(domain *rules.Domain, request *rls.RateLimitRequest, stripped ...finding) ([]*check, error) {
	if hasQuotaMode(request) {
		return nil, errQuotaMode
	}
	if request.Domain == "" {
		return nil, errors.New("the domain must not be empty")
	}
	if len(request.Descriptors) == 0 {
		return nil, errors.New("a request must have a descriptor")
	}
	checks, limits := make([]*check, len(request.Descriptors)), 0
	for i, descriptor := range request.Descriptors {
		match, err := findRule(domain, descriptor)
		c := &check{Match: match, refund: descriptor.IsNegativeHits}
		if err := cmp.Or(err, c.readHits(request, descriptor)); err != nil && c.limited() {
			c.bar(&ask.Error{Code: command.CodeErr, Text: err.Error()})
		}
		var found finding
		if c.keyIsLost = len(stripped) > 0 && stripped[0].descriptor == i; c.keyIsLost {
			if found, stripped = stripped[0], stripped[1:]; descriptor.Limit == nil || domain != nil && domain.HasAccounts {
				c.Match = found.match(request.Domain)
			} else if c.Rule != nil {
				c.Rule.Quota = found.rule != nil && found.rule.Quota
				found.rule = c.Rule
				c.Match = found.match(request.Domain)
			}
		}
		if c.isStep() {
			c.makeStep(descriptor.Limit != nil)
		}
		if c.refundsToUnknownSource() {
			c.bar(errRefundHasNoSource)
		}
		if c.inQuotaMode() {
			c.alternative = found.way.with(descriptor.Entries).alternative(c.Match)
		}
		if c.limited() || c.inQuotaMode() {
			limits++
		}
		if limits > maxDescriptors {
			return nil, errTooLarge
		}
		checks[i] = c
	}
	dropReplaced(checks)
	findLostEnds(checks)
	joinSteps(checks)
	if countOps(checks) > command.MaxChecks && countOps(plan(checks).together) > command.MaxChecks {
		return nil, errTooLarge
	}
	return checks, nil
}

// findRule returns a match with its error too, so that a limit which makes no sense can refuse the request.
func findRule(domain *rules.Domain, descriptor *common.RateLimitDescriptor) (rules.Match, error) {
	entries := make([]rules.Entry, 0, len(descriptor.Entries))
	for _, entry := range descriptor.Entries {
		if entry.Key != rules.HitsKey {
			entries = append(entries, rules.Entry{Key: entry.Key, Value: entry.Value})
		}
	}
	if domain == nil {
		return rules.Unruled(entries), nil
	}
	match, found := domain.Match(entries)
	override := descriptor.Limit
	if override == nil && !found {
		return rules.Unruled(entries), nil
	}
	if override == nil || domain.HasAccounts {
		return match, nil
	}
	rule := &rules.Rule{Limit: override.RequestsPerUnit, Period: rules.Units[override.Unit.String()], Quota: found && match.Rule.Quota}
	var err error
	if rule.Period == 0 {
		rule.Period, err = time.Second, fmt.Errorf("a descriptor's limit has unit %v", override.Unit)
	} else if times := override.UnitMultiplier; times != nil {
		if wrong := rule.Multiply(times.Value); wrong != nil {
			err = fmt.Errorf("a descriptor's unit_multiplier %w", wrong)
		}
	}
	return domain.Override(entries, rule), err
}

// readHits finds what a descriptor costs. Zero in the request means one, because that
// field cannot tell zero from absent. The descriptor's can, and zero only looks.
func (c *check) readHits(request *rls.RateLimitRequest, descriptor *common.RateLimitDescriptor) error {
	c.hits, c.namesHits = int64(max(request.HitsAddend, 1)), request.HitsAddend > 1
	if own := descriptor.HitsAddend; own != nil {
		c.hits, c.namesHits = int64(min(own.Value, math.MaxInt64)), true
	}
	for _, entry := range descriptor.Entries {
		if entry.Key != rules.HitsKey {
			continue
		}
		hits, err := strconv.ParseUint(entry.Value, 10, 63)
		c.hitsAreBad = err != nil
		if c.hits, c.namesHits = int64(hits), true; err != nil {
			c.hits = 1 // so that a report counts as lost
			return fmt.Errorf("the entry %s must be a whole number from 0 to %d, not %.40q", rules.HitsKey, int64(math.MaxInt64), entry.Value)
		}
	}
	return nil
}

// dropReplaced removes the rules that another on the request names in its
// replaces. A rule that is itself replaced still replaces others.
func dropReplaced(checks []*check) {
	var replaced []string
	for _, c := range checks {
		if c.Rule != nil {
			replaced = append(replaced, c.Rule.Replaces...)
		}
	}
	for _, c := range checks {
		if c.limited() && slices.Contains(replaced, c.Rule.Name) {
			c.Rule = nil
		}
	}
}

func (c *check) isUnruledCall() bool { return c.Rule == nil && c.Label == rules.UnruledLabel }

// limited reports whether the check has a key to charge.
func (c *check) limited() bool { return c.Rule != nil && !c.Rule.Unlimited }

// binding reports whether the check has a say in refusing the request.
func (c *check) binding() bool { return c.limited() && !c.Rule.Shadow && !c.refund }

// isReport reports whether the check may be of usage that has happened already. Nothing in a call says so. A plain
// request under a window that only counts every hit by default is taken for none, or each flood would fill the backlog.
func (c *check) isReport() bool {
	if c.isStep() {
		return c.Rule.Step.Ends() || c.Rule == rules.NoEnd
	}
	return c.limited() && c.Rule.Charge == rules.Always && c.hits > 0 && !c.refund && (c.namesHits || c.Rule.StatesCharge)
}

func countReports(checks []*check) (reports int64) {
	for _, c := range checks {
		if c.isReport() {
			reports++
		}
	}
	return reports
}

// looksAtBudget reports whether the check asks if a budget has anything left.
func (c *check) looksAtBudget() bool {
	return c.Rule.Algorithm == rules.Budget && c.hits == 0 && !c.refund
}

// looksAtBan reports whether the check only looks, at a window whose limit is 0.
func (c *check) looksAtBan() bool {
	return (c.Rule.Algorithm == rules.Window || c.Rule.Algorithm == rules.Sliding) && c.Rule.Limit == 0 && c.hits == 0 && !c.refund
}

var kinds = [...]command.Kind{rules.Window: command.KindWindow, rules.Sliding: command.KindSlide, rules.Bucket: command.KindTake, rules.Budget: command.KindDebit}

func plainOp(rule *rules.Rule, key []byte, hits int64) command.Op {
	return command.Op{
		Kind:     kinds[rule.Algorithm],
		Key:      key,
		N:        hits,
		Limit:    int64(rule.Limit),
		PeriodMs: rule.Period.Milliseconds(),
		Burst:    int64(rule.Burst),
	}
}

func (c *check) op() command.Op {
	op := plainOp(c.Rule, c.Key, c.hits)
	switch {
	case c.hits == 0 || c.looking: // a plain read, which commutes with other reads
		op.N = 0
	case c.refund && len(c.Sources) == 1 && !hasPlan(c.Sources):
		op.Flags, op.Key = command.FlagRefund, c.Sources[0].Key
	case c.refund:
		op.Flags = command.FlagRefund
	case c.Rule.UpTo:
		op.Flags = command.FlagUpTo
	case c.Rule.Charge == rules.Always:
		op.Flags = command.FlagForce
	}
	return op
}

// looksAheadOfReport reports whether the check only looks, at a rate limit that takes reports of usage.
func (c *check) looksAheadOfReport() bool {
	return c.binding() && c.Rule.Charge == rules.Always && c.Rule.Algorithm != rules.Budget && c.hits == 0
}

// awaitsFirstReport reports whether such a look has found a limit that may have no key yet.
func (c *check) awaitsFirstReport() bool {
	return c.looksAheadOfReport() && c.err == nil && c.verdict.Left >= c.Rule.Capacity()
}

// isRefusedLook reports whether a look has refused the request. To the replicas it was only a read, and no report will follow.
func (c *check) isRefusedLook() bool {
	return c.over && (c.looksAheadOfReport() || c.binding() && c.looksAtBudget())
}

// probe charges nothing, but needs rights and room like any charge. Of a rate limit it asks more than that can ever grant.
func (c *check) probe() command.Command {
	switch {
	case c.over:
		return c.refusal()
	case c.Sources != nil:
		return rehearsal(c.Sources)
	}
	op := c.op()
	op.N = command.Probe
	return op.Append(nil)
}

// refusal asks for one hit in place of a refused look. So the refusal counts for its tenant and raises its event, and a bucket
// learns a rate that has been raised. A probe beside it fails the TH.ALL, so nothing is charged even if room has come meanwhile.
func (c *check) refusal() command.Command {
	hit, probe := c.op(), c.op()
	if c.Rule.Algorithm == rules.Budget { // a counter can grant any amount
		probe = command.Op{Kind: command.KindWindow, Key: rules.UnusedKeyBeside(c.Key), Limit: 1, PeriodMs: 1}
	}
	hit.N, probe.N = 1, command.Probe
	all := command.AppendGroup(nil, command.KindAll, max(len(c.Sources), 1)+1)
	return probe.Append(appendInAll(all, hit, c.Sources))
}

// readProbe returns what stands in the way of a report, or nil. A budget's can wait until its tenant is less hurried.
func (c *check) readProbe(reply command.Reply) error {
	if c.Sources != nil && (reply.Code() == command.CodeWrongType || reply.IsHurried()) {
		return nil
	}
	return ask.Failure(reply)
}

// record takes the replies to the check's own op, and to those of its mirrors.
func (c *check) record(reply command.Reply, mirrored []command.Reply, now time.Time) {
	c.verdict, c.err = readVerdict(reply, c.Sources)
	if c.err == nil && len(mirrored) > 0 {
		c.heedMirrors(mirrored, now)
	}
	c.noteShortRefund(reply)
	// An empty budget has room for a debit of nothing. But whoever looks is
	// about to spend, and an account that never paid must not get a free call.
	hadRoom := c.verdict.Granted && !(c.looksAtBudget() && c.verdict.Left <= c.owed) && !(c.looking && c.verdict.Left < c.leastToAdmit())
	c.over = c.err == nil && !c.refund && !hadRoom
	if c.err == nil && c.looksAtBan() {
		c.over = true
	}
}

func (c *check) leastToAdmit() int64 {
	if c.Rule.UpTo {
		return 1
	}
	return c.hits
}

// refuses reports whether the check, taken alone, is against the request.
func (c *check) refuses() bool { return c.binding() && (c.over || c.crowdedOut) }

// refused reports whether the outcomes so far refuse the request. Rules in
// quota mode offer alternatives: they refuse it only when all are exhausted. A
// rule that cannot refuse, being unlimited or in shadow mode, still offers one.
func refused(checks []*check) bool {
	exhausted := exhaustedAlternatives(checks)
	anyLeft := false
	for _, c := range checks {
		switch {
		case c.inQuotaMode():
			anyLeft = anyLeft || !exhausted[c.alternative]
		case c.refuses():
			return true
		}
	}
	return len(exhausted) > 0 && !anyLeft
}

func (c *check) inQuotaMode() bool { return c.Rule != nil && c.Rule.Quota }

// An alternative is one way to serve a request. Several rules in quota mode may
// limit the same one, such as a tenant's share of a model and the model's total.
type alternative struct {
	way
	// key is set for a limit whose descriptor names no way. That is an alternative by itself.
	key digest
}

// way is the values of the two entries that envoyproxy/ratelimit gives this meaning.
type way struct{ backend, model digest }

const backendKey, modelKey = "backend_name", "model_name_override"

// digest stands for a text that may be a long header, which a check must not keep. It is zero for an empty one.
type digest [16]byte

func digestOf(text []byte) digest {
	if len(text) == 0 {
		return digest{}
	}
	sum := sha256.Sum256(text)
	return digest(sum[:])
}

// part returns where the value of an entry belongs, or nil.
func (w *way) part(key string) *digest {
	switch key {
	case backendKey:
		return &w.backend
	case modelKey:
		return &w.model
	}
	return nil
}

func (w way) with(entries []*common.RateLimitDescriptor_Entry) way {
	for _, entry := range entries {
		if part := w.part(entry.Key); part != nil {
			*part = digestOf([]byte(entry.Value))
		}
	}
	return w
}

func (w way) alternative(match rules.Match) alternative {
	if w == (way{}) {
		return alternative{key: digestOf(target(match.Key, match.Sources))}
	}
	return alternative{way: w}
}

// exhaustedAlternatives returns those of which any limit is used up, or nil.
func exhaustedAlternatives(checks []*check) (exhausted map[alternative]bool) {
	for _, c := range checks {
		if c.inQuotaMode() && c.refuses() {
			if exhausted == nil {
				exhausted = map[alternative]bool{}
			}
			exhausted[c.alternative] = true
		}
	}
	return exhausted
}
