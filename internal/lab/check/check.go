// Package check judges what clients sent and were told. It shares no code with
// the store: its model is written from the public interface alone, so a
// mistake in the state machine is not repeated here.
//
// A recording passes if its commands can be put in one order in which
//
//   - a command answered before another was sent comes first;
//   - commands of one connection that share a key keep their order;
//   - a command whose reply was lost, or was UNKNOWN, runs once at any time
//     after it was sent, or never, and one that got another error never runs;
//   - the model, run in that order from empty keys, gives every reply.
//
// Keys are judged apart, unless a command joins them into a group. Finding the
// order is NP-complete, so there are three outcomes: an order was found, none
// exists, or the search gave up. Only the first is a pass.
//
// The model is in entry.go, counter.go, holds.go, joint.go, draw.go, plans.go, spend.go, limiter.go and model.go. once.go and
// receipts.go read the replies of lost commands off their repeats. search.go looks
// for an order of any commands, and reach.go spares it the sets of lost adds and
// debits that cannot add up. dates.go has it first try the times that replies show. If it gives up on joined keys, view.go has it look
// ahead on each key alone. It drowns on a hot counter with thousands in flight,
// where ledger.go and chain.go read the order off the balances instead, and
// gaps.go fits in the commands that saw none. rail.go lends that order to the
// search when the counter is joined to others. schedule.go guides the search
// through a hot bucket. record.go and files.go keep recordings that do not fit in
// memory. accounts.go hands customers to package accountcheck.
package check

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/accountcheck"
)

// Op is one command as its client saw it.
type Op struct {
	// Conn names the connection. Zero promises no order. Ops of a connection
	// that have the same Call must be listed in the order they were sent.
	Conn uint64
	// Args is the command's name and arguments. See also Transaction.
	Args []string
	// Reply is the reply in RESP2 or RESP3, or empty if none came.
	Reply string
	// Call and Return are in nanoseconds since the epoch of the store's clock.
	Call, Return int64
	// Format7 says that format 7 may still have been in force when it ran. Record files do not keep it.
	Format7 bool
	// Format8 says the same of format 8 or an earlier one.
	Format8 bool
	// Format10 says the same of format 10 or an earlier one.
	Format10 bool
}

func (o Op) String() string {
	reply := strings.TrimSpace(strings.ReplaceAll(o.Reply, "\r\n", " "))
	return fmt.Sprintf("[%d, %d] conn %d: %s -> %s", o.Call, o.Return, o.Conn, strings.Join(o.Args, " "), cmp.Or(reply, "(lost)"))
}

// Options tune the judge. The zero value suits a store with perfect clocks.
type Options struct {
	// Tolerance is how far the store's clock may be from the recording's. It
	// loosens expiry, buckets and windows, never the order of commands.
	Tolerance time.Duration
	// Patience is how many steps a search may take without getting further.
	// Zero means DefaultPatience.
	Patience int
	// stop is closed once nobody waits for the report, which is then worthless.
	stop <-chan struct{}
	// tierChanges, if set, are those of a whole recording, of which only a part is being judged.
	tierChanges []accountcheck.Op
}

func (o *Options) stopped() bool {
	select {
	case <-o.stop:
		return true
	default:
		return false
	}
}

// DefaultPatience is about a second of searching in vain.
const DefaultPatience = 2_000_000

// Recording judges a recording that starts from an empty store. It is
// deterministic and starts no goroutine.
func Recording(ops []Op, options Options) Report {
	options.Patience = cmp.Or(options.Patience, DefaultPatience)
	// The store may round its clock to milliseconds.
	options.Tolerance += time.Millisecond

	report := Report{Commands: int64(len(ops))}
	for name, commands := range partition(judgeAccounts(ops, options, &report), &report) {
		if options.stopped() {
			break
		}
		g := newGroup(name, commands, options, &report)
		if g != nil {
			g.judge(&report)
		}
	}
	return report
}

// smallGroup is the size up to which searching is as quick as anything.
const smallGroup = 8

func (g *group) judge(report *Report) {
	report.Keys += int64(len(g.keys))
	report.Unread += g.unreadKeys()
	if len(g.commands) > smallGroup {
		proved, violation := g.judgeLedgers()
		if violation != nil {
			report.violate(*violation)
		}
		if proved || violation != nil {
			return
		}
	}
	switch result, finding := g.search(report); result {
	case impossible:
		report.violate(finding)
	case gaveUp:
		report.doubt(finding)
	}
}
