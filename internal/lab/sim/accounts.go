package sim

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/accountcheck"
	"github.com/tallyhouse/tallyhouse/internal/state/account/accounttest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// RunAccounts is one of the other runs, by turns, with most of its commands on accounts: a storm, one in a full
// store, changes of voters, or splits. Package accountcheck requires that their money and their usage add up.
func RunAccounts(seed uint64, trace io.Writer) Result {
	switch seed % 5 {
	case 0:
		return runMembers(seed, trace, true)
	case 1:
		return runSplits(seed, trace, seed%3 == 0, true)
	}
	rng := rand.New(rand.NewPCG(seed, 0))
	s, isFull := randomShape(rng).withRoomForAccounts(), seed%5 == 2
	if isFull {
		s = s.crowd()
		s.replicas = min(s.replicas, 5)
	}
	w := newWorld(s, rng, trace)
	return w.run(seed, func() {
		if w.chance(0.3) {
			w.configureTenants("other", "r")
		}
		dial := func() *conn { return w.dial(pick(rng, w.machines...)) }
		w.healAll()
		w.openAccounts(dial)
		if isFull {
			w.billing.fillStore()
		}
		w.meterInAStorm(w.randomCommand, func() { w.billing.settle(dial) })
	})
}

// withRoomForAccounts lets a proposer have a few of their commands in flight.
func (s shape) withRoomForAccounts() shape {
	s.keysBytes, s.stateBytes, s.changesBytes = max(s.keysBytes, 256<<10), max(s.stateBytes, 416<<10), max(s.changesBytes, 16<<10)
	s.cleanupPace *= 8
	s.hasLanes = true
	return s
}

// billing sends the commands of a few calls at a time, in any order and any number of times. Each customer is in a slot that a split may move.
type billing struct {
	*world
	// calls counts those that have begun. Each belongs to one customer, and costs as much as its number.
	calls, tierChanges int
}

// The first customer's terms are fixed and tight. The others' periods turn within a run, and their tier changes.
var customers = []string{"{p0}fixed", "{p1}acme", "r:beta"}

const (
	lastingIDs = " lease 86400000 keep 604800000"
	// tierSerial is a limit that nothing uses. Each change of the tier raises it.
	tierSerial = "units/day"
)

func isOnAccounts(args []string) bool {
	return slices.Contains([]string{"TH.CHARGE", "TH.BEGIN", "TH.END", "TH.GRANT", "TH.REFUND", "TH.ACCOUNT", "TH.TIER"}, args[0])
}

// openAccounts has the clients send commands on accounts from then on.
func (w *world) openAccounts(dial func() *conn) {
	b := &billing{world: w}
	for _, s := range []spoken{
		typed("TH.TIER SET key requests/second 20 calls 3"),
		typed("TH.TIER SET pro members key allowance 100 %s 0", tierSerial),
		typed("TH.ACCOUNT SET %s overdraft 30 calls 2 tokens/period 60 every 31622400000"+lastingIDs, customers[0]),
		typed("TH.ACCOUNT SET %s tier pro every 1000"+lastingIDs, customers[1]),
		typed("TH.ACCOUNT SET %s tier pro overdraft 1000"+lastingIDs, customers[2]),
		typed("TH.GRANT %s opening 100", customers[0]),
	} {
		if r := b.insistThrough(dial, s); r.Code() != 0 {
			w.failf("%v gets %v", s.args, r)
		}
	}
	w.billing = b
}

// insistThrough sends a command until it has run, or has found no room.
func (b *billing) insistThrough(dial func() *conn, s spoken) command.Reply {
	return b.insistUnless(nil, dial, s)
}

// insistUnless also gives up at one refusal, if that is not nil.
func (b *billing) insistUnless(refusal command.Reply, dial func() *conn, s spoken) command.Reply {
	var r *request
	if !b.runUntil(recoveryLimit, func() bool {
		if r != nil && (r.ran() || r.reply.Code() == command.CodeOOM || refusal != nil && bytes.Equal(r.reply, refusal)) {
			return true
		}
		if r == nil || r.conn.broken || r.reply != nil && b.now > r.answeredAt+heartbeat {
			if c := dial(); c != nil {
				r = c.send(s.args, s.command)
			}
		}
		return false
	}) {
		b.failf("nobody serves %v", s.args)
		return nil
	}
	return r.reply
}

// fillStore leaves room for no new record, and some calls open.
func (b *billing) fillStore() {
	for range 6 {
		b.calls++
		b.insistThrough(func() *conn { return b.dial(b.machines[0]) }, b.begin(b.calls))
	}
	b.idleMergesTake = 2 * time.Duration(b.stateBytes/b.cleanupPace) * time.Second // as in a crowded cluster
	ballast := &crowd{world: b.world}
	for batch := 0; b.err == nil && !b.runRaw(ballast.command(batch)); batch++ {
	}
}

func customerOf(call int) string { return customers[call%len(customers)] }

func pathOf(call int) string { return customerOf(call) + []string{"", "/a", "/b", "/a/k"}[call%4] }

func (b *billing) begin(call int) spoken {
	return typed("TH.BEGIN %s call%d cost %d tokens %d", pathOf(call), call, call+b.rand.IntN(9), 5+b.rand.IntN(9))
}

// end keeps within the holds of the customer with fixed terms.
func end(call int) spoken {
	if customerOf(call) == customers[0] {
		return typed("TH.END %s call%d IFOPEN cost %d tokens 5", pathOf(call), call, call)
	}
	return typed("TH.END %s call%d cost %d tokens 9", pathOf(call), call, call)
}

func (b *billing) next() spoken {
	if b.calls == 0 || b.chance(0.3) {
		b.calls++
	}
	switch call, draw := max(b.calls-b.rand.IntN(4), 1), b.rand.IntN(20); {
	case draw < 7:
		return b.begin(call)
	case draw < 12:
		return end(call)
	case draw < 13:
		return typed("TH.CHARGE %s cost 1", pathOf(call))
	case draw < 15:
		return typed("TH.CHARGE %s ID charge%d cost %d", pathOf(call), call, call)
	case draw < 16 && call%2 == 0 && customerOf(call) != customers[0]:
		return typed("TH.GRANT %s pay%d %d EXPIRES %d", customerOf(call), call, call, int64(epoch/command.Millisecond)+int64(call)*300)
	case draw < 17:
		return typed("TH.%s %s pay-%d %d", []string{"GRANT", "GRANT", "REFUND", "GRANT"}[call%4], customerOf(call), call, call)
	case draw < 19:
		return typed("TH.ACCOUNT GET %s", customerOf(call))
	}
	return b.changeTier()
}

func (b *billing) changeTier() spoken {
	b.tierChanges++
	return typed("TH.TIER SET pro allowance %d %s %d", b.rand.IntN(200), tierSerial, b.tierChanges)
}

// settle ends every call, whether or not it has been ended, and judges all that was said of accounts.
func (b *billing) settle(dial func() *conn) {
	b.settleOr(dial, func(string) *conn { return dial() })
}

// settleOr is settle through an edge. The sessions of dead clients may fill a tiny store for an hour.
// A call is then ended at a replica's own port, which needs no session.
func (b *billing) settleOr(dial func() *conn, dialOwnerOf func(customer string) *conn) {
	if b == nil {
		return
	}
	b.billing = nil
	b.insistUnless(command.SessionsCrowded, dial, b.changeTier()) // which makes up for any that reached only some groups
	for call := range b.calls {
		if bytes.Equal(b.insistUnless(command.SessionsCrowded, dial, end(call+1)), command.SessionsCrowded) {
			b.reach("ended a call without a session")
			b.insistThrough(func() *conn { return dialOwnerOf(customerOf(call + 1)) }, end(call+1))
		}
	}
	for i, customer := range customers {
		report, audit := b.insistThrough(dial, typed("TH.ACCOUNT GET %s", customer)), accountcheck.NewAudit(i == 0)
		if b.err != nil {
			return
		}
		for _, r := range b.requests {
			if isOnAccounts(r.args) && strings.HasPrefix(accountcheck.Customer(r.args), customer) {
				audit.Sent(r.args, answerOf(r))
				b.judgeAlone(r, i == 0)
			}
		}
		if err := audit.Settle(customer, plain(report)); err != nil {
			b.failf("%w", err)
		}
	}
	b.reach("audited accounts")
}

func plain(r command.Reply) any {
	return accounttest.Plain(r, func(code string) any { return accountcheck.Error(code) })
}

func answerOf(r *request) any {
	if r.lost() {
		return accountcheck.Lost
	}
	return plain(r.reply)
}

// judgeAlone checks what needs no totals.
func (b *billing) judgeAlone(r *request, isFixed bool) {
	report, isReport := answerOf(r).(map[string]any)
	switch {
	case r.lost():
		b.reach("lost the reply to a command on an account")
	case r.reply.Code() == command.CodeOOM:
		if b.reach("had no room for an account"); r.args[0] == "TH.END" && slices.ContainsFunc(b.requests, func(begin *request) bool {
			return begin.args[0] == "TH.BEGIN" && begin.args[2] == r.args[2] && strings.HasPrefix(begin.reply.String(), "[1") && begin.answeredAt < r.sentAt
		}) {
			b.failf("%v has no room, though its call was open", r.args)
		}
	case isReport:
		if err := accountcheck.NewAudit(isFixed).Saw(r.args[2], report); err != nil {
			b.failf("%w", err)
		}
		if serial := report["left"].(map[string]any)[tierSerial]; !isFixed && b.wasReplaced(fmt.Sprint(serial), r) {
			b.failf("%v, sent at %v, goes by change %v of its tier, which had been replaced", r.args, r.sentAt, serial)
		}
	}
}

// wasReplaced reports that a change of the tier had ended before another began, and that one before a request was sent.
func (b *billing) wasReplaced(serial string, by *request) bool {
	changes := slices.DeleteFunc(slices.Clone(b.requests), func(r *request) bool { return r.args[0] != "TH.TIER" || r.args[2] != "pro" })
	isOK := func(r *request) bool { return r.reply != nil && r.reply.Code() == 0 }
	return !slices.ContainsFunc(changes, func(seen *request) bool {
		return seen.args[len(seen.args)-1] == serial && (!isOK(seen) || !slices.ContainsFunc(changes, func(later *request) bool {
			return isOK(later) && seen.answeredAt < later.sentAt && later.answeredAt < by.sentAt
		}))
	})
}
