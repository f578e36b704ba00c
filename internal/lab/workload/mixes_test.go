package workload_test

import (
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/workload"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
)

// check cannot decide a customer with many calls in flight, so the generator alone judges these.
var workloadsWithAccounts = []string{"accounts", "hot-spots", "lapsing", "whale"}

// briefly is small, with holds that last two seconds at most.
func briefly(t *testing.T, name string) workload.Config {
	c := small(name, openFrontEnd(t, submittest.New(submittest.Options{})))
	for i := range c.Spec.Streams {
		switch s := &c.Spec.Streams[i]; {
		case s.Abandoned == 0:
		case len(s.Tiers) > 0:
			s.Tiers[0]["lease"] = 1000
		default:
			s.TTLMs = 1000
		}
	}
	return c
}

func TestWorkloadsWithAccountsPassOnARightStore(t *testing.T) {
	for _, name := range workloadsWithAccounts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report := must(workload.Run(t.Context(), briefly(t, name))).Report()
			if err := report.Err(); err != nil || report.Overall.Failed > 0 || report.Audit.Keys == 0 || report.Audit.Leeway != 0 {
				t.Errorf("%v, with the failures %v and the audit %+v", err, report.Failures, report.Audit)
			}
		})
	}
}

// The audit is told of shorter lives than the store was.
func TestHoldsThatDoNotLapseAreCaught(t *testing.T) {
	t.Parallel()
	c := briefly(t, "lapsing")
	short := c.Spec
	c.Spec, c.RunID, c.Steps = small("lapsing").Spec, "r", workload.StepLoad|workload.StepSend
	for i := range c.Spec.Streams {
		if s := &c.Spec.Streams[i]; len(s.Tiers) > 0 {
			s.Tiers[0]["lease"] = 600_000
		} else {
			s.TTLMs = 600_000
		}
	}
	result := must(workload.Run(t.Context(), c))
	c.Spec, c.Steps = short, workload.StepAudit
	result.Closing = must(workload.Run(t.Context(), c)).Closing
	mismatches := strings.Join(result.Report().Audit.Mismatch, "\n")
	for _, want := range []string{"still has", "of job: moved", "of api: moved"} {
		if !strings.Contains(mismatches, want) {
			t.Errorf("%q is not among %s", want, mismatches)
		}
	}
}
