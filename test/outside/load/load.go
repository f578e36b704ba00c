// Package load is the clients. They work at every replica and edge through all faults, and judge what they are told.
//
//   - Groups of a few keys get every kind of request, and go to package history.
//   - Tallies are many counters that only rise, so arithmetic can judge them.
//   - Long logs are one large collection of each kind, which all clients move on together.
//   - Pipeliners send deep pipelines to keys of their own, so each reply has only one right value.
//   - Probes ask each process for the same hot keys, and so also show who is answering.
//   - Trials are requests that are aimed at one weak spot each.
//   - Customers get every command on accounts, and go to package accountcheck.
//   - A filler makes keys until the store is full. With users, others keep two tenants at their limits.
package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/accountcheck/traffic"
	"github.com/tallyhouse/tallyhouse/test/outside/cluster"
	"github.com/tallyhouse/tallyhouse/test/outside/history"
	"github.com/tallyhouse/tallyhouse/test/outside/ledger"
	"github.com/tallyhouse/tallyhouse/test/outside/talk"
)

// Config is what the load does, and how strictly it is judged.
type Config struct {
	// Timed also judges when things happen: short lives, rates, and errors that a slow machine would excuse.
	Timed bool
	// Tolerance is how far the cluster's time may be from true.
	Tolerance time.Duration
	// Thorough spends minutes on a group, if that may be all that keeps the round from passing.
	Thorough bool
	// Full is how long the store is kept full in each minute.
	Full time.Duration
	// Rest is how long a client of the groups waits between requests.
	Rest time.Duration
}

// A Load is all the clients of one cluster.
type Load struct {
	Config
	Probes Probes

	cluster  *cluster.Cluster
	ledger   *ledger.Ledger
	fronts   *fronts
	groups   groups
	tallies  tallies
	logs     [len(logKinds)]logSteps
	backups  backups
	accounts *traffic.Traffic
	serial   atomic.Int64
	lull     atomic.Bool
	hush     atomic.Bool
	format10 atomic.Bool // it may still be in force

	stop    context.CancelFunc
	clients sync.WaitGroup
}

// Start begins the load, and the measuring of the replicas.
func Start(config Config, c *cluster.Cluster, l *ledger.Ledger) (*Load, error) {
	ld := &Load{Config: config, cluster: c, ledger: l}
	if err := ld.createTallies(); err != nil {
		return nil, err
	}
	ld.format10.Store(slices.ContainsFunc(cluster.Replicas, func(id int) bool { return c.Info(id)["format"] == "10" }))
	var err error
	if ld.fronts, err = openFronts(c); err != nil {
		return nil, err
	}
	ld.accounts = ld.newAccounts()
	ctx, stop := context.WithCancel(context.Background())
	ld.stop = stop
	for _, id := range cluster.Everybody {
		ld.clients.Go(func() { ld.visitGroups(ctx, id) })
		ld.clients.Go(func() { ld.repeat(ctx, id, 20*time.Millisecond, ld.probe) })
		ld.clients.Go(func() { ld.repeat(ctx, id, 5*config.Rest, ld.raiseTallies) })
		ld.clients.Go(func() { ld.repeat(ctx, id, 150*time.Millisecond, ld.moveALog) })
		ld.clients.Go(func() { ld.repeat(ctx, id, time.Second, ld.readLongReplies) })
		ld.clients.Go(func() { ld.repeat(ctx, id, 40*time.Millisecond, ld.fill) })
		ld.clients.Go(func() { ld.sendPipelines(ctx, id, 150*config.Rest, ld.lull.Load) })
		ld.clients.Go(func() { ld.meterAccounts(ctx, id) })
		if c.Secure {
			ld.clients.Go(func() { ld.repeat(ctx, id, 40*time.Millisecond, ld.floodShare) })
			ld.clients.Go(func() { ld.repeat(ctx, id, 10*time.Millisecond, ld.crowdShare) })
		}
	}
	for _, t := range ld.trials() {
		ld.clients.Go(func() { ld.repeatTrial(ctx, t) })
	}
	ld.clients.Go(func() { ld.takeBackups(ctx) })
	ld.clients.Go(func() { c.Watch(ctx) })
	return ld, nil
}

// Stop waits until every client has its last reply, or has given up.
func (ld *Load) Stop() {
	ld.stop()
	ld.clients.Wait()
	ld.fronts.close()
}

// InFormat10 is true of a cluster that may keep the meanings of version 0.4. What is new since then cannot be expected of it.
func (ld *Load) InFormat10() bool { return ld.format10.Load() }

// Activated says that every replica has left format 10.
func (ld *Load) Activated() { ld.format10.Store(false) }

// Lull has all clients but the probes rest, or go on again.
func (ld *Load) Lull(on bool) { ld.lull.Store(on) }

// Hush is a lull in which the readers of long replies rest too.
func (ld *Load) Hush() (end func()) {
	ld.Lull(true)
	ld.hush.Store(true)
	return func() { ld.hush.Store(false) }
}

// Key returns a name that was never used before.
func (ld *Load) Key(prefix string) string { return fmt.Sprint(prefix, ":", ld.serial.Add(1)) }

// repeat does some work again and again on a connection to one process, which it renews when that breaks.
func (ld *Load) repeat(ctx context.Context, id int, rest time.Duration, work func(*talk.Conn)) {
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		conn := ld.cluster.RESP(id).Dial()
		for ; ctx.Err() == nil && !conn.Broken(); time.Sleep(rest) {
			work(conn)
		}
		conn.Close()
	}
}

// Insist sends a command that is safe to repeat, until one of these processes answers it.
func (ld *Load) Insist(at []int, command ...string) (reply string) {
	cluster.Eventually(2*ld.cluster.Patience+ld.Full, func() bool {
		reply = ld.cluster.RESP(Pick(at...)).Within(ld.cluster.Patience / 5).Ask(command...)
		return talk.Answered(reply)
	})
	return reply
}

// Pick chooses one at random.
func Pick[T any](from ...T) T { return from[rand.N(len(from))] }

// InParallel does so many jobs, with so many at a time.
func InParallel(workers, jobs int, do func(job int)) {
	var taken atomic.Int64
	var all sync.WaitGroup
	for range workers {
		all.Go(func() {
			for job := int(taken.Add(1)); job <= jobs; job = int(taken.Add(1)) {
				do(job - 1)
			}
		})
	}
	all.Wait()
}

// isUnavailable is true of the errors by which the store says that it cannot serve.
func isUnavailable(reply string) bool {
	return slices.Contains([]string{"-TRYAGAIN", "-LOADING", "-CLUSTERDOWN", "-UNKNOWN"}, reply)
}

func isAtLeast(reply string, least int64) bool {
	return history.IsInt(reply) && int64(history.Int(reply)) >= least
}
