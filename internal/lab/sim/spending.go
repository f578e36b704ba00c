package sim

import (
	"fmt"
	"math/bits"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/serving/syntax"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// spendingTrialShare of the seeds end with another cluster, whose clients spend under plans in a storm.
const spendingTrialShare = 0.1

// trySpending runs such a cluster, and reports as this one.
func (w *world) trySpending() {
	trial := w.newMeteredWorld()
	if (&spending{world: trial}).run(); trial.err != nil {
		w.failf("in the cluster with plans, %w", trial.err)
	}
}

// spending has one customer whose calls draw on a promotion, a lasting allowance and prepaid credit, as metering's
// do on budgets. Two others have an allowance that renews within the storm, under a plan that keeps changing.
// They share no key, so only the plan orders their commands against its changes.
type spending struct {
	*world
	// calls counts those that have begun. Each costs as much as its number.
	calls int64
}

const (
	promotion, lastingAllowance = 20, 100
	creditsInOrder              = "SPEND promo %d THEN acme PLAN lasting THEN prepaid"
)

// typed reads a command as a Redis client would send it.
func typed(format string, args ...any) spoken {
	s := spoken{args: strings.Fields(fmt.Sprintf(format, args...))}
	var words [][]byte
	for _, word := range s.args {
		words = append(words, []byte(word))
	}
	s.command = must(new(syntax.Translator).Translate(syntax.Lookup(words[0]), words[1:], nil))
	return s
}

func setPlan(name string, allowance, overdraft, periodMs int64) spoken {
	p := command.Plan{Allowance: allowance, Overdraft: overdraft, Calendar: command.Calendar{Unit: command.Fixed, LengthMs: periodMs}}
	return say(command.SetPlan([]byte(name), &p), "TH.PLAN", "SET", name, "ALLOWANCE", allowance, "OVERDRAFT", overdraft, "EVERY", periodMs)
}

func (s *spending) changePlan() spoken {
	return setPlan("renewing", 100+s.rand.Int64N(1000), s.rand.Int64N(50), 250)
}

func (s *spending) run() {
	s.healAll()
	for _, first := range []spoken{set("promo", promotion), set("prepaid", meteredBudget), setPlan("lasting", lastingAllowance, 0, command.MaxPeriodMs), s.changePlan()} {
		s.insist(s.machines[0], func() spoken { return first })
	}
	s.meterInAStorm(s.nextCommand, s.audit)
	s.reach("spent under plans in a storm")
}

func (s *spending) nextCommand() spoken {
	if s.calls == 0 || s.chance(0.15) {
		s.calls++
	}
	var next spoken
	switch call, draw := max(s.calls-s.rand.Int64N(2), 1), s.rand.IntN(10); {
	case draw < 3:
		next = s.hold(call)
	case draw < 5:
		next = closeSpend(call)
	case draw < 9:
		next = typed("TH.SPEND %s %d PLAN renewing %s", pick(s.rand, "beta", "gamma"), s.rand.Int64N(300), pick(s.rand, "", "", "UPTO"))
	default:
		return s.changePlan()
	}
	if s.scripted && s.chance(0.3) {
		next = inScript(next)
	}
	return next
}

// hold lets only a few calls lapse, for the reason that holdCall gives.
func (s *spending) hold(call int64) spoken {
	lifeMs := dayMs
	if bits.OnesCount64(uint64(call)) == 1 {
		lifeMs = pick(s.rand, 5, 60)
	}
	return typed("TH.HOLD call%d %d "+creditsInOrder, call, lifeMs, 1+s.rand.Int64N(60)+pick[int64](s.rand, 0, 0, 0, 0, 2*meteredBudget))
}

func closeSpend(call int64) spoken {
	return typed("TH.CLOSE call%d KEEP %d "+creditsInOrder, call, dayMs, call)
}

// audit closes every call, whether or not it has been closed, and requires that each was charged exactly once.
func (s *spending) audit() {
	calls := s.calls
	for call := range calls {
		s.insist(pick(s.rand, s.machines...), func() spoken { return closeSpend(call + 1) })
	}
	s.wantLeft(meteredBudget+promotion+lastingAllowance-calls*(calls+1)/2, typed("TH."+creditsInOrder, 0))
}
