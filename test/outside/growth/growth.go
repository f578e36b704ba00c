// Package growth is the round with groups. A cluster is split twice and changes its voters, while its edges
// stall and restart, and replicas are killed. Clients use counters, plans, ids, listings and accounts through both edges.
package growth

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/accountcheck/traffic"
	"github.com/tallyhouse/tallyhouse/test/outside/cluster"
	"github.com/tallyhouse/tallyhouse/test/outside/customers"
	"github.com/tallyhouse/tallyhouse/test/outside/ledger"
	"github.com/tallyhouse/tallyhouse/test/outside/talk"
)

// The second child is a retired voter, so the edges' list leads to two groups in the end.
var (
	firstChild  = []int{3, 4, 8}
	laterVoters = []int{0, 1, 9}
	secondChild = []int{2}
)

// tags are in the slots 3300, 7365 and 15495, of which each group ends with one.
var tags = []string{"{b}", "{c}", "{a}"}

// A client does one step after another, and judges each reply. In the end it reads back what it has been promised.
type client interface {
	step()
	audit()
}

type round struct {
	*cluster.Cluster
	ledger *ledger.Ledger
	dice   *rand.Rand
}

// Play writes its findings in the ledger.
func Play(config cluster.Config, onAccounts traffic.Config, dir string, l *ledger.Ledger, seed uint64) {
	r := &round{cluster.FoundToGrow(config, dir, l), l, rand.New(rand.NewPCG(seed, 0))}
	defer r.Close()
	plan := &plan{round: r}
	clients := []client{plan, plan, &forgetter{round: r}, &lister{round: r, keys: map[string]bool{}}}
	for _, tag := range tags {
		clients = append(clients, &counter{round: r, key: tag + "count"})
	}
	working, stop := context.WithCancel(context.Background())
	var all sync.WaitGroup
	for _, c := range clients {
		all.Go(func() {
			for ; working.Err() == nil; time.Sleep(10 * time.Millisecond) {
				c.step()
			}
		})
	}
	accounts := customers.Traffic(onAccounts, l)
	for _, edge := range slices.Repeat(cluster.Edges, 3) {
		all.Go(func() { r.meter(working, accounts, edge) })
	}
	grown := r.grow()
	stop()
	if all.Wait(); !grown {
		return
	}
	l.Begin("audit")
	r.Kill(cluster.Edges...)
	r.Reboot(cluster.Machines...)
	r.StartAsFounded(slices.Concat(cluster.Machines, cluster.Edges)...)
	for _, c := range clients {
		c.audit()
	}
	port, hangUp := customers.OverRESP(r.Cluster, false, cluster.Edges...)
	defer hangUp()
	accounts.ReadBack(port, 2*r.Patience)
	accounts.Judge(dir)
}

func (r *round) meter(ctx context.Context, accounts *traffic.Traffic, edge int) {
	resp, hangUp := customers.OverRESP(r.Cluster, true, edge)
	defer hangUp()
	for ports := []traffic.Port{resp, resp, customers.OverHTTP(r.Cluster, edge)}; ctx.Err() == nil; time.Sleep(customers.Pause(10 * time.Millisecond)) {
		accounts.Step(pick(ports))
	}
}

func (r *round) grow() bool {
	return r.operate(141, cluster.Founders, firstChild, "split", "--unpinned", "--watch=200ms", "--slots=8192-16383", "--to", r.Peers(firstChild)) &&
		r.operate(130, cluster.Founders, laterVoters, "members", "set", r.Peers(laterVoters)) &&
		r.operate(141, laterVoters, secondChild, "split", "--watch=200ms", "--slots=4096-8191", "--to", r.Peers(secondChild))
}

// operate runs a command while the edges are disturbed, and then kills one of the voters that it has made.
// A command may rightly refuse beside an edge that is frozen, so it is run again as an operator would.
func (r *round) operate(promise int, at, voters []int, command ...string) (done bool) {
	r.ledger.Begin(command[0], voters)
	r.ledger.Count("episodes", 1)
	disturbing, stop := context.WithCancel(context.Background())
	var faults sync.WaitGroup
	faults.Go(func() {
		for disturbing.Err() == nil {
			r.disturbAnEdge()
		}
	})
	var out string
	done = cluster.Eventually(6*r.Patience, func() bool {
		var err error
		out, err = r.ToolAt(at, command...)
		return err == nil
	})
	stop()
	faults.Wait()
	victim := voters[r.dice.IntN(len(voters))]
	r.Kill(victim)
	r.disturbAnEdge()
	r.StartAsFounded(victim)
	return r.ledger.Of(promise).Expect(done, "%s keeps failing: %s", command[0], out) && r.allServe()
}

func (r *round) disturbAnEdge() {
	edge := cluster.Edges[r.dice.IntN(len(cluster.Edges))]
	if r.dice.IntN(3) == 0 {
		r.Kill(edge)
	} else {
		r.Freeze(edge)
	}
	time.Sleep(time.Duration(r.dice.IntN(700)) * time.Millisecond)
	r.Thaw(edge)
	r.StartAsFounded(edge)
	time.Sleep(time.Duration(r.dice.IntN(700)) * time.Millisecond)
}

// allServe wants every group through each edge, with no restart and no other list.
func (r *round) allServe() bool {
	for _, edge := range cluster.Edges {
		for _, tag := range tags {
			var reply string
			served := cluster.Eventually(r.Patience, func() bool {
				reply = r.RESP(edge).Ask("GET", tag)
				return reply == "nil"
			})
			if !r.ledger.Of(141).Expect(served, "edge %d answers %s for %s", edge, reply, tag) {
				return false
			}
		}
	}
	return true
}

func pick[T any](among []T) T { return among[rand.N(len(among))] }

func (r *round) dial() *talk.Conn { return r.RESP(pick(cluster.Edges)).Dial() }

// ask sends a command once, through either edge.
func (r *round) ask(command string) string {
	return r.RESP(pick(cluster.Edges)).Ask(strings.Fields(command)...)
}

// insist is for a read.
func (r *round) insist(command string) (reply string) {
	cluster.Eventually(2*r.Patience, func() bool {
		reply = r.ask(command)
		return talk.Answered(reply)
	})
	return reply
}
