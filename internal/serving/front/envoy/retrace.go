package envoy

import (
	"bytes"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rules"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A carry keeps the higher of two counts. So hits are forgotten if they reach the new key before the carry, or the old key
// after it. A report that has waited is therefore charged as a new call would be: under the present rule, and after the carry.

// origin says where the limit of a sum came from. The values are stored.
type origin uint8

const (
	originUnknown origin = iota // version 0.3 did not say
	originFile
	originCall // a descriptor's own limit, or a budget: no edit concerns those
)

// retrace takes the steps that a call takes before its charge. Unless one fails, it
// gives done the limit that is to get the sum's hits, or nil if their own command will do.
func (s *sender) retrace(caller ask.Caller, one *sum, done func(present *check, err error)) {
	r := s.reports
	domain := r.config.Rules.Rules().Domain(one.Domain)
	if domain == nil || !one.Op.Kind.IsLimit() || one.ID.Origin == originCall {
		done(nil, nil)
		return
	}
	match, found := domain.Retrace(one.Op.Key, one.Trail)
	if !found {
		done(nil, nil)
		return
	}
	limit, now := &check{Match: match, hits: one.Op.N}, r.now()
	if limit.History.IsKnown(now) {
		limit.FindFormers()
	}
	c := &charging{server: r.server, line: s.line, progress: &s.progress, caller: caller, arrived: caller.Arrived, checks: []*check{limit}}
	c.prepare(now, func() {
		if limit.err == nil && (limit.mirrors != nil && bytes.Equal(limit.Key, one.Op.Key) || one.movesTo(limit.Match, r.now())) {
			done(limit, nil)
		} else {
			done(nil, limit.err)
		}
	})
}

// movesTo reports whether the hits belong under another key now. They do not if their count would no longer be carried.
func (s *sum) movesTo(present rules.Match, now time.Time) bool {
	isFormer := func(f rules.Former) bool { return bytes.Equal(f.Key, s.Op.Key) }
	if s.ID.Origin == originUnknown && !slices.ContainsFunc(present.Formers, isFormer) {
		return false
	}
	return !bytes.Equal(present.Key, s.Op.Key) && present.History.Counts(time.UnixMilli(s.CameMs), now)
}

// commandUnder takes what retrace gave.
func (s *sum) commandUnder(present *check) command.Command {
	if present == nil {
		return s.command()
	}
	op := plainOp(present.Rule, present.Key, s.Op.N)
	op.Flags = command.FlagForce
	return present.alone(op)
}
