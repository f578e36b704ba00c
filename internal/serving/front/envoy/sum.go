package envoy

import (
	"bytes"
	"cmp"
	"log/slog"
	"math"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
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

	serial uint64
	// isStuck means that it is a budget's, and that a cluster which answers lacks the room or the right for it.
	isStuck bool
	// onceLifeMs is how long the cluster lets an id live, if it has refused a longer life.
	onceLifeMs int64
}

type sumID struct {
	// Target is what the function of that name returns.
	User, Target string
	// Window counts a fixed window's periods since the epoch, or a sliding one's steps.
	Window int64
	Store  storeID
	// Mark ends the id of a budget's sum that an operator has been told of, and may have charged. See onceID.
	Mark string
	// inherited means that they came to an earlier process.
	inherited bool
}

// newSum takes one report, which came at some time by the cluster's clock.
func newSum(domain, user string, op command.Op, sources []command.Source, at time.Time) *sum {
	op.Key = bytes.Clone(op.Key) // it may have room to spare
	s := &sum{ID: sumID{User: user, Target: string(target(op.Key, sources))}, Domain: domain, Op: op, Sources: sources, Reports: 1}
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
	s.Op, s.Reports = later.Op, s.Reports+later.Reports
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

func (s *sum) bytes() int { return sumBytes*(1+len(s.Sources)) + 2*len(s.ID.Target) }

func (s *sum) command() (cmd command.Command) {
	if s.ID.Mark != "" {
		cmd = command.AppendOnce(nil, []byte(s.onceID()), cmp.Or(s.onceLifeMs, timeouts.IDOfUsage.Milliseconds()))
	}
	return appendAlone(cmd, s.Op, s.Sources)
}

// onceID is the TH.ONCE id under which both an edge and an operator charge a sum that has a Mark.
// It begins as the sum's key does, so that whoever may charge that may use it.
func (s *sum) onceID() string {
	key := s.firstKey()
	return string(key[:min(len(key), command.MaxKeyBytes-len(s.ID.Mark))]) + s.ID.Mark
}

func (s *sum) firstKey() []byte {
	if s.Sources != nil {
		return s.Sources[0].Key
	}
	return s.Op.Key
}

// look is a read that goes wherever the command does.
func (s *sum) look() command.Command {
	return command.Op{Kind: command.KindExists, Key: s.firstKey()}.Append(nil)
}

func (s *sum) isBudget() bool { return s.Op.Kind == command.KindDebit }

// shown describes it in a line of the log.
func (s *sum) shown() slog.Attr {
	fields := []any{"domain", s.Domain, "key", s.shownKey(), "hits", s.Op.N}
	if s.ID.Mark != "" {
		fields = append(fields, "id", s.onceID())
	}
	return slog.Group("", fields...)
}

// shownKey lets an operator charge a budget by hand, and names its counters as TH.SPEND does.
// The key of a rate limit is of no such use, and may hold a visitor's secret.
func (s *sum) shownKey() string {
	switch {
	case !s.isBudget():
		return "(a rate limit)"
	case s.Sources == nil:
		return string(s.Op.Key)
	}
	counters := make([]string, len(s.Sources))
	for i, source := range s.Sources {
		counters[i] = string(source.Key)
		if source.Plan != nil {
			counters[i] += " PLAN " + string(source.Plan)
		}
	}
	return strings.Join(counters, " THEN ")
}
