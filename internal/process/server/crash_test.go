package server_test

import (
	"slices"
	"sync"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

func TestDebitsThroughAllFiveNeverOverspend(t *testing.T) {
	t.Parallel()
	const budget, cost = 3002, 3
	c := startCluster(t, 5, 0)
	set(t, connect(t, c.Replicas[0]), "budget", budget)

	balances := make(chan int64, budget)
	var spenders sync.WaitGroup
	for i := range 40 {
		client := connect(t, c.Replicas[i%5])
		spenders.Go(func() {
			for ctx := localtest.Context(t); len(balances) < budget/2; {
				switch reply, err := client.Do(ctx, "TH.DEBIT", "budget", cost).Int64Slice(); {
				case err != nil && certainlyDidNotRun(err):
				case err != nil:
					t.Error(err)
					return
				case reply[0] == 0:
					return
				default:
					balances <- reply[1]
				}
			}
		})
	}
	spenders.Wait()

	// In one order, the debits leave each of 2999, 2996, .., 2 exactly once.
	var got, want []int64
	for len(balances) > 0 {
		got = append(got, <-balances)
	}
	for left := int64(budget % cost); left < budget; left += cost {
		want = append(want, left)
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		t.Errorf("%d debits were granted, want %d; they left %v", len(got), len(want), got)
	}
	for _, p := range c.Replicas {
		if left := get(t, connect(t, p), "budget"); left != budget%cost {
			t.Errorf("%s says that %d is left", p.Name, left)
		}
	}
}

// All ten pairs take their turn, so the coordinator is among the dead at least
// once, and so are replicas that have only just come back.
func TestAnyTwoMayBeKilled(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := startCluster(t, 5, 0)
	l := startLedger(t, c.Replicas...)
	for i, first := range c.Replicas {
		for _, second := range c.Replicas[:i] {
			l.awaitAnswers()
			t.Logf("killing %s and %s", first.Name, second.Name)
			first.Kill()
			second.Kill()
			l.awaitAnswers()
			must(t, c.Start(localtest.Context(t)))
		}
	}
	l.audit(c.Replicas...)
}

func TestWithThreeGoneNothingIsAcknowledged(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := startCluster(t, 5, 0)
	l := startLedger(t, c.Replicas...)
	l.awaitAnswers()

	// The coordinator survives, as it is the likeliest to believe in itself.
	coordinator, err := c.Coordinator(localtest.Context(t))
	must(t, err)
	others := slices.DeleteFunc(slices.Clone(c.Replicas), func(p *local.Process) bool { return p == coordinator })
	for _, p := range others[1:] {
		p.Kill()
	}

	// First at once, then after the survivors have had a deadline to notice.
	for range 2 {
		var asking sync.WaitGroup
		for _, p := range []*local.Process{coordinator, others[0]} {
			for _, command := range [][]any{{"TH.ADD", "late", 1}, {"TH.DEBIT", "late:" + p.Name, 1}, {"GET", "budget"}} {
				asking.Go(func() {
					if reply, err := connect(t, p).Do(t.Context(), command...).Result(); err == nil {
						t.Errorf("%s answered %v with %v, in a minority", p.Name, command, reply)
					}
				})
			}
		}
		asking.Wait()
	}

	must(t, others[1].Start())
	l.awaitAnswers()
	l.audit(coordinator, others[0], others[1])
}

// A killed process leaves its unsynced writes with the kernel. Losing those
// too is the simulator's job.
func TestKillingAllFiveLosesNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, 0)
	l := startLedger(t, c.Replicas...)
	for range 3 {
		l.awaitAnswers()
		c.Kill()
		must(t, c.Start(localtest.Context(t)))
	}
	l.awaitAnswers()

	// The last time only a bare majority returns: what was acknowledged must be
	// on every majority's disks.
	c.Kill()
	for _, p := range c.Replicas[2:] {
		must(t, p.Start())
	}
	l.awaitAnswers()
	l.audit(c.Replicas[2:]...)
}

func TestARollingRestartIsUnseenBehindAnEdge(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := startCluster(t, 5, 1)
	l := startLedger(t, c.Edges...)
	for _, p := range c.Replicas {
		l.awaitAnswers()
		must(t, p.Stop())
		l.awaitAnswers()
		must(t, c.Start(localtest.Context(t)))
	}
	l.audit(c.Processes()...)
	if len(l.failures) > 0 {
		t.Errorf("%d commands failed, first %v", len(l.failures), l.failures[0])
	}
}
