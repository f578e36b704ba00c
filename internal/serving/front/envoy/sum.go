package envoy

import (
	"bytes"
	"cmp"
	"container/list"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rules"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// sumBytes is what a sum takes beside two copies of its key.
const sumBytes = 400

// A sum is reports of usage on one limit, none of which is known to have been charged.
// Its exported fields are stored, and a later release may read them: add to them, but change none.
type sum struct {
	ID     sumID
	Domain string
	// Op is that of the latest report, but its N has the hits of all.
	Op      command.Op
	Sources []command.Source
	Reports int
	// RefilledAt is when a bucket would have got over the hits, had they been charged in time. It is in Unix milliseconds.
	RefilledAt float64
	// Sent means that it may have run.
	Sent bool
	// Logged means that the process which left it has told the operator of it.
	Logged bool
	// KeepMs is the life of its receipt, if it has a name.
	KeepMs int64
	// CameMs is when the latest report came, and Trail that of its rules.Match.
	CameMs int64
	Trail  *rules.Trail
	// End, if set, takes the place of Op. See ends.go.
	End *ending

	serial uint64
	owner  owner
	// ofCustomer is an end's place in endOrder.
	ofCustomer *list.Element
	// hasWaited means that it is to be saved.
	hasWaited bool
	// unpriced has the hits, for the log, of a report whose amounts are unknown or wrong. Such a sum is never kept.
	unpriced string
	// isRefused means that a cluster which answers lacks the room or the right for it.
	isRefused bool
}

type sumID struct {
	// Target is what the function of that name returns.
	User, Target string
	// Window counts a fixed window's periods since the epoch, or a sliding one's steps.
	Window int64
	Store  storeID
	Origin origin
	// Name is empty until a budget's sum is left by a stopping edge. See receipt.go.
	Name string
	// inherited means that they came to an earlier process.
	inherited bool
}

// newSum takes one report, which came at some time by the cluster's clock.
func newSum(domain, user string, op command.Op, sources []command.Source, at time.Time) *sum {
	op.Key = bytes.Clone(op.Key) // it may have room to spare
	s := &sum{ID: sumID{User: user, Target: string(target(op.Key, sources)), Origin: originCall}, Domain: domain, Op: op, Sources: sources, Reports: 1, CameMs: at.UnixMilli()}
	switch op.Kind {
	case command.KindWindow:
		s.ID.Window = at.UnixMilli() / op.PeriodMs
	case command.KindSlide:
		s.ID.Window = s.stepAt(at)
	case command.KindTake: // it may have been empty
		s.RefilledAt = float64(at.UnixMilli()) + s.refillMs(op.Burst) + s.refillMs(op.N)
	}
	return s
}

func (s *sum) stepAt(t time.Time) int64 { return t.UnixMilli() * command.SlidingSteps / s.Op.PeriodMs }

func (s *sum) refillMs(hits int64) float64 {
	return float64(hits) * float64(s.Op.PeriodMs) / float64(s.Op.Limit)
}

// add takes in a later sum.
func (s *sum) add(later *sum) {
	if s.Op.Kind == command.KindTake {
		s.RefilledAt = max(later.RefilledAt, s.RefilledAt+later.refillMs(later.Op.N))
	}
	hits := s.Op.N + later.Op.N
	s.Op, s.Reports, s.CameMs = later.Op, s.Reports+later.Reports, max(s.CameMs, later.CameMs)
	s.Op.N = hits
}

// lapse drops the hits that would no longer count had they been charged in time: those of a window that has ended,
// and those that a bucket has surely refilled. To charge them now would lock users out after a long outage.
func (s *sum) lapse(now time.Time) {
	switch s.Op.Kind {
	case command.KindWindow:
		if now.UnixMilli()/s.Op.PeriodMs > s.ID.Window {
			s.Op.N = 0
		}
	case command.KindSlide:
		if s.stepAt(now) > s.ID.Window+command.SlidingSteps {
			s.Op.N = 0
		}
	case command.KindTake:
		if owed := math.Ceil((s.RefilledAt - float64(now.UnixMilli())) / s.refillMs(1)); owed < float64(s.Op.N) {
			s.Op.N = int64(max(owed, 0))
		}
	}
}

func (s *sum) bytes() int { return sumBytes*(1+len(s.Sources)) + 2*len(s.ID.Target) + s.Trail.Bytes() }

func (s *sum) command() command.Command {
	if s.End != nil {
		return s.End.command(false).Append(nil)
	}
	if s.ID.Name != "" {
		return s.closing()
	}
	return appendAlone(nil, s.Op, s.Sources)
}

// look is a read that goes wherever the command does.
func (s *sum) look() command.Command {
	if s.End != nil {
		return lookAtAccount(s.End.Path)
	}
	op := command.Op{Kind: command.KindExists, Key: s.Op.Key}
	if s.Sources != nil {
		op.Key = s.Sources[0].Key
	}
	return op.Append(nil)
}

// mayHaveRun is for a sum that is not in the backlog.
func (s *sum) mayHaveRun() bool {
	return s.Sent || s.End != nil && (s.End.InDoubt || s.End.MayBeRepeated)
}

func (s *sum) isBudget() bool { return s.Op.Kind == command.KindDebit }

// isRelease is true of an end that only frees a hold.
func (s *sum) isRelease() bool { return s.End != nil && !s.End.charges() }

// isMoney reports whether an operator would want to charge the sum by hand.
func (s *sum) isMoney() bool { return s.isBudget() || s.End.charges() }

func (s *sum) hasLapsed() bool { return s.End == nil && s.Op.N == 0 }

func (s *sum) noteRefusal(err error) { s.isRefused = lasts(err) && !isHurried(err) }

// shown has the fields of a line in the log that let an operator charge a budget by hand.
func (s *sum) shown(backend submit.Backend, mayHaveRun bool) []any {
	switch {
	case s.End != nil && s.unpriced == "":
		return []any{"user", s.ID.User, "domain", s.Domain, "command", s.End.shown(mayHaveRun)}
	case s.ID.Name != "":
		return []any{"user", s.ID.User, "domain", s.Domain, "command", s.shownCommand(backend)}
	}
	return s.described(backend)
}

// described is shown, with no command.
func (s *sum) described(backend submit.Backend) []any {
	fields := []any{"user", s.ID.User, "domain", s.Domain}
	switch {
	case s.End == nil:
		return append(fields, "key", s.shownKey(backend), "hits", cmp.Or(s.unpriced, strconv.FormatInt(s.Op.N, 10)))
	case s.unpriced == "":
		return append(fields, "account", string(s.End.Path), "call", string(s.End.ID), "cost", s.End.Amounts[account.Cost])
	}
	return append(fields, "account", string(s.End.Path), "call", string(s.End.ID), "hits", s.unpriced)
}

// shownKey names a budget's counters as TH.SPEND does.
// The key of a rate limit is of no such use, and may hold a visitor's secret.
func (s *sum) shownKey(backend submit.Backend) string {
	if !s.isBudget() {
		return "(a rate limit)"
	}
	var counters []string
	for op := range asSent(backend, s.command()).Ops() {
		counter := string(op.Key)
		if op.UsesBooks() {
			counter += " PLAN " + string(op.Facts)
		}
		counters = append(counters, counter)
	}
	return strings.Join(counters, " THEN ")
}
