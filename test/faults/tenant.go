package faults

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/tallyhouse/tallyhouse/client"
	"github.com/tallyhouse/tallyhouse/internal/lab/hostile"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// The polite tenant owns a few budgets, and only ever spends from them. Whatever
// others do, it may be told to try again, but it must not be refused for good, nor
// be put off for longer than the timeout.
const (
	tenantKeys = 250
	// tenantBurst is far less than a sound edge answers within the timeout on a busy
	// machine, and more than one does that is held to a command at a time.
	tenantBurst = 20 * tenantKeys
)

var passingError = regexp.MustCompile(`^-((TRYAGAIN|LOADING|CLUSTERDOWN):?|UNKNOWN) `)

func tenantKey(i int) string { return fmt.Sprint("tenant:", i%tenantKeys) }

// settleIn makes the tenant's keys, and the hostile users', while there is room.
func (r *round) settleIn() {
	create := []string{"MSET"}
	for i := range tenantKeys {
		create = append(create, tenantKey(i), "1000000000000")
	}
	r.insist(r.processes[0], [][]string{create})
	r.runNative(r.admin, r.processes[0], []command.Command{hostile.Foothold()})
}

// expectTenantServed asks at every process, and through a new Go client.
func (r *round) expectTenantServed() {
	commands := [][]string{
		{"TH.ADD", tenantKey(0), "-1"},
		{"TH.ALL", "DEBIT", tenantKey(1), "1", "DEBIT", tenantKey(2), "1"},
		{"MGET", tenantKey(3), tenantKey(4)},
		{"INCR", tenantKey(5)},
	}
	r.together(allReplicas|setOf(edge), func(_ int, p *local.Process) { r.insist(p, slices.Concat(commands, debits(20))) })
	r.expectNewClientServed()
	r.expectRunning()
}

func debits(n int) (commands [][]string) {
	for i := range n {
		commands = append(commands, []string{"TH.DEBIT", tenantKey(i), "1"})
	}
	return commands
}

// expectEdgeAtSpeed tells an edge that works from one that only trickles.
func (r *round) expectEdgeAtSpeed() { r.insist(r.processes[edge], debits(tenantBurst)) }

// insist sends the tenant's commands until each has succeeded.
func (r *round) insist(p *local.Process, commands [][]string) {
	var last string
	total := len(commands)
	if !r.await(func() bool {
		var again [][]string
		some := commands[:min(len(commands), tenantKeys)]
		for i, reply := range r.ask(p, some) {
			switch {
			case passingError.MatchString(reply):
				again, last = append(again, some[i]), reply
			case reply[0] == '-':
				r.broken("a polite tenant's commands on existing keys succeed: at %s, %.60q got %q", p.Name, some[i], reply)
				return true
			}
		}
		commands = append(again, commands[len(some):]...)
		return len(commands) == 0
	}) {
		r.describeReplicas()
		r.broken("a polite tenant's commands on existing keys succeed: at %s, %d of %d had not after %v; the last refusal was %q",
			p.Name, len(commands), total, timeout, last)
	}
}

// ask gives the tenant's commands one try. A broken connection reads as UNKNOWN.
func (r *round) ask(p *local.Process, commands [][]string) (replies []string) {
	conn, err := r.tenant.dial(r.ctx, p.Addr)
	if err == nil {
		defer conn.Close()
		replies, err = exchange(conn, timeout, commands)
	}
	for len(replies) < len(commands) {
		replies = append(replies, fmt.Sprint("-UNKNOWN ", err))
	}
	return replies
}

// expectNewClientServed needs room for a new session.
func (r *round) expectNewClientServed() {
	ctx, cancel := context.WithTimeout(r.ctx, timeout)
	defer cancel()
	c, err := client.Dial(ctx, r.cluster.Addrs(), client.WithPassword(r.tenant.name, r.tenant.secret), client.WithTLS(r.tls))
	if err == nil {
		defer c.Close()
		r.await(func() bool {
			_, err = c.Debit(ctx, tenantKey(0), 1)
			return !errors.Is(err, client.ErrUnavailable) && !errors.Is(err, client.ErrUnknown)
		})
	}
	if err != nil && r.going() {
		r.broken("a polite tenant's commands on existing keys succeed: a new Go client got %q", err)
	}
}
