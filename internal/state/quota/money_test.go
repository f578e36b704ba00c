package quota

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// auditor keeps a customer's own record of its money, from nothing but commands and their replies.
// The customer spends from b, which has a plan, and then from c, which may be overdrawn.
type auditor struct {
	t   *testing.T
	w   *world
	m   *Machine
	log []string

	balance, expiresMs [2]int64
	calls              map[string]*auditedCall
	charged            int64
	// periods has the latest figures that the books have shown for each.
	periods map[int64][]int64
}

// auditedCall is what an open hold has of each key: in all, of a balance that is still there, and of one that has gone.
type auditedCall struct {
	endMs               int64
	share, own, forfeit [2]int64
}

const auditedAllowance, auditedOverdraft, auditedPeriodMs = 20, 6, 100

var auditedKeys = [2]string{"b", "c"}

func (a *auditor) require(ok bool, format string, args ...any) {
	a.t.Helper()
	if !ok {
		a.t.Fatalf("%s\n%s", fmt.Sprintf(format, args...), strings.Join(a.log, "\n"))
	}
}

// do sends a command by itself, or as a script would.
func (a *auditor) do(words ...any) (reply command.Reply) {
	line, now := strings.TrimSpace(fmt.Sprintln(words...)), at(a.w.nowMs)
	if c := parse(line); a.w.IntN(4) > 0 {
		reply = apply(a.m, c.Strict(), now)
	} else {
		var commit command.Command
		commit, reply = drafted(draftOf(a.m, now, c), c)
		a.require(!apply(a.m, commit, now).NeedsRunner(), "the commit of %s has failed", line)
	}
	a.log = append(a.log, fmt.Sprintf("at %d, %s: %v", a.w.nowMs, line, reply))
	return reply
}

// spend sends a command whose last check is a SPEND of n.
func (a *auditor) spend(n int64, before ...any) (spent command.Spent) {
	reply := a.do(append(before, "spend", n, "b=p c")...)
	for element := range reply.Elements() {
		if len(before) > 0 {
			reply = element
		}
	}
	spent, ok := reply.Spent()
	a.require(ok, "that is not the reply of a SPEND")
	return spent
}

// books returns what they have of every period, and of the open one's allowance.
func (a *auditor) books() (used int64, paidBy [2]int64, drawn int64) {
	for start, figures := range listedPeriods(a.m) {
		a.periods[start] = figures
	}
	for _, p := range a.periods {
		a.require(p[4] <= auditedAllowance, "a period has given more than its allowance: %v", p)
		used, paidBy[0], paidBy[1] = used+p[3], paidBy[0]+p[5], paidBy[1]+p[6]
		drawn += p[4] * record.OneIf(command.Time(0).PlusMs(p[1]) > at(a.w.nowMs))
	}
	return used, paidBy, drawn
}

// unclaimed is what is neither used nor held of the allowance, and of the overdraft.
func (a *auditor) unclaimed() (left [2]int64) {
	_, _, drawn := a.books()
	left = [2]int64{auditedAllowance - drawn, auditedOverdraft + min(a.balance[1], 0)}
	for i := range left {
		for _, call := range a.calls {
			left[i] -= call.share[i] - call.own[i] - call.forfeit[i]
		}
		left[i] = max(left[i], 0)
	}
	return left
}

func (a *auditor) available() int64 {
	left := a.unclaimed()
	return left[0] + left[1] + max(a.balance[0], 0) + max(a.balance[1], 0)
}

func (a *auditor) hold(name string, n, lifeMs int64) {
	call, isOpen := a.calls[name]
	if !isOpen {
		call = new(auditedCall)
	}
	left, fits := a.unclaimed(), n-call.share[0]-call.share[1] <= a.available()
	spent := a.spend(n, "hold", name, lifeMs)
	if a.require(spent.Granted == fits, "whether it fits is %v", fits); !fits {
		return
	}
	for i, share := range spent.Shares {
		// An allowance comes before the balance, and an overdraft after it.
		own := min(max(share-call.share[i]-left[i]*record.OneIf(i == 0), 0), max(a.balance[i], 0))
		call.share[i], call.own[i], a.balance[i] = share, call.own[i]+own, a.balance[i]-own
	}
	call.endMs, a.calls[name] = max(call.endMs, a.w.nowMs+lifeMs), call
}

// pay runs a charge, and takes from each balance what the books then say that it has paid.
func (a *auditor) pay(call auditedCall, charge func() command.Spent) {
	_, before, _ := a.books()
	a.charged += charge().Amount
	_, after, _ := a.books()
	for i := range a.balance {
		a.balance[i] += call.own[i] - max(after[i]-before[i]-call.forfeit[i], 0)
		if after[i] > before[i] && a.balance[i] < 0 {
			a.expiresMs[i] = 0 // or is put off for longer than any history lasts
		}
	}
}

func (a *auditor) close(name string, n int64) {
	var call auditedCall
	if open := a.calls[name]; open != nil {
		call = *open
	}
	delete(a.calls, name)
	a.pay(call, func() command.Spent {
		spent := a.spend(n, "close", name, 30000)
		a.require(spent.Amount == n, "the close should charge %d", n)
		return spent
	})
}

func (a *auditor) remove(i int) {
	a.balance[i], a.expiresMs[i] = 0, 0
	for _, call := range a.calls {
		call.own[i], call.forfeit[i] = 0, call.forfeit[i]+call.own[i]
	}
}

func (a *auditor) wait(ms int64) {
	for range ms {
		a.w.nowMs++
		for name, call := range a.calls {
			if call.endMs == a.w.nowMs {
				a.balance[0], a.balance[1] = a.balance[0]+call.own[0], a.balance[1]+call.own[1]
				delete(a.calls, name)
			}
		}
		for i, ms := range a.expiresMs {
			if ms == a.w.nowMs {
				a.remove(i)
			}
		}
	}
}

// manage sends a command that knows nothing of plans. No life ends at a time at which commands are sent.
func (a *auditor) manage(i int, n, lifeMs int64) {
	key := auditedKeys[i]
	switch a.w.IntN(8) {
	case 0:
		a.do(pick(a.w, "add", "incrby"), key, n)
		a.balance[i] += n
	case 1, 2:
		a.do(pick(a.w, "set", "mset"), key, n)
		a.balance[i], a.expiresMs[i] = n, 0
	case 3:
		a.do(pick(a.w, "del", "getdel"), key)
		a.remove(i)
	case 4:
		if a.do("expire", key, lifeMs).String() == "1" {
			a.expiresMs[i] = a.w.nowMs + lifeMs
		}
	case 5:
		a.do("debit", key, n)
		a.balance[i] -= n * record.OneIf(n <= a.balance[i])
	case 6:
		name := fmt.Sprint("r", len(a.log))
		if a.do("reserve", key, name, n, lifeMs); n <= a.balance[i] {
			call := &auditedCall{endMs: a.w.nowMs + lifeMs}
			call.share[i], call.own[i], a.balance[i], a.calls[name] = n, n, a.balance[i]-n, call
		}
	case 7:
		name := fmt.Sprint("r", len(a.log)-4)
		if a.do("settle", key, name, n).String()[1] == '1' {
			a.balance[i] += a.calls[name].own[i] - n
			delete(a.calls, name)
		}
	}
}

func (a *auditor) compare() {
	for i, key := range auditedKeys {
		shown := strings.Replace(strings.Trim(a.do("get", key).String(), `"`), "nil", "0", 1)
		a.require(number(shown) == a.balance[i], "%s should have %d", key, a.balance[i])
	}
	a.require(a.spend(0).Available == a.available(), "%d should be available", a.available())
	used, _, _ := a.books()
	a.require(used == a.charged, "%d were charged, and the books have %d", a.charged, used)
}

func TestMoneyAddsUp(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seeds / 60) {
		w := newWorld(seed)
		a := auditor{t: t, w: w, m: NewMachine(worldConfig), calls: map[string]*auditedCall{}, periods: map[int64][]int64{}}
		apply(a.m, parse(fmt.Sprint("plan set p ", auditedAllowance, auditedOverdraft, auditedPeriodMs)), epoch)
		var closed [3]int
		for range 50 {
			caller, n, lifeMs := w.IntN(len(closed)), w.Int64N(25), pick[int64](w, 15, 35, 995)
			switch name := fmt.Sprint("x", caller, "-", closed[caller]); w.IntN(12) {
			case 0, 1, 2:
				a.hold(name, n, lifeMs)
			case 3, 4:
				a.close(name, n/pick[int64](w, 1, 4))
				closed[caller]++
			case 5:
				fits := n <= a.available()
				a.pay(auditedCall{}, func() command.Spent {
					spent := a.spend(n)
					a.require(spent.Granted == fits, "whether it fits is %v", fits)
					return spent
				})
			case 6:
				a.wait(pick[int64](w, 10, 10, 50))
			case 7:
				a.m.Barrier(at(w.nowMs - 10))
				a.m = restore(t, worldConfig, stateOf(a.m))
			default:
				a.manage(w.IntN(2), n, lifeMs)
			}
			a.compare()
		}
	}
}
