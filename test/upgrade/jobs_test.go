package upgrade

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// A job sets up its keys, and returns its step and its audit. Steps are numbered from 1.
// All but debts use only what means the same in both formats, so every reply is known beforehand.
type job func(*worker) (step func(n int64), audit func())

var jobs = map[string]job{
	"counters": counters, "limits": limits, "holds": holds, "ids": ids, "expiry": expiry, "scripts": scripts, "shares": shares,
	"repeats": repeats, "names": names, "calls": calls, "debts": debts, "accounts": accounts,
}

// onlyOverRESP are the jobs whose commands the Go program has no calls for.
var onlyOverRESP = map[string]bool{"scripts": true, "calls": true, "debts": true, "accounts": true}

const (
	plenty = 100_000
	hourMs = 3_600_000
	// ageMs is the period of a window that ends in the year 2069.
	ageMs = 100 * 365 * 24 * hourMs
)

func is(numbers ...int64) []int64 { return numbers }

// counters has all routes meet on one key where commands conflict, and on one where they commute.
func counters(w *worker) (func(int64), func()) {
	step := func(int64) {
		reply := fmt.Sprint(w.run("INCRBY contended 1"))
		if _, twice := w.results.LoadOrStore(reply, true); twice {
			w.t.Errorf("two increments returned %s", reply)
		}
		w.run("TH.ADD usage 1")
		w.adds.Add(1)
	}
	return step, func() {
		w.expect(is(w.adds.Load()), "GET contended")
		w.expect(is(w.adds.Load()), "GET usage")
	}
}

// limits spends from a bucket, a window and two budgets, none of which refills during the test.
func limits(w *worker) (func(int64), func()) {
	k := w.name
	w.run("TH.ADD %s:team %d", k, plenty)
	w.run("TH.ADD %s:user %d", k, plenty)
	w.expect(is(1, 0), "TH.TAKE %s:empty 1 1 %d BURST 1", k, hourMs)
	spend := func(cost, spent int64) {
		left := plenty - spent
		w.expect(is(1, left), "TH.TAKE %s:bucket %d 1 %d BURST %d", k, cost, hourMs, plenty)
		w.expect(is(1, left), "TH.WINDOW %s:window %d %d %d", k, cost, plenty, ageMs)
		w.expect(is(1, 1, left, 1, left), "TH.ALL DEBIT %[1]s:team %[2]d DEBIT %[1]s:user %[2]d", k, cost)
		w.expect(is(0, 0), "TH.TAKE %s:empty 1 1 %d BURST 1", k, hourMs)
		w.expect(is(0, left), "TH.DEBIT %s:user %d", k, left+1)
	}
	return func(n int64) { spend(1, n) }, func() { spend(0, w.steps.Load()) }
}

// holds always has several open, one of them from the first step to the audit. On another key it lets holds lapse.
func holds(w *worker) (func(int64), func()) {
	const open, estimate, actual = 8, 10, 3
	k, balance, settled := w.name, int64(100*plenty), int64(0)
	w.run("TH.ADD %s %d", k, balance)
	w.run("TH.ADD %s:lapsing %d", k, plenty)
	reserve := func(name any) {
		balance -= estimate
		for range 2 { // the second is a retry
			w.expect(is(1, balance), "TH.RESERVE %s hold-%v %d %d", k, name, estimate, hourMs)
		}
	}
	settle := func(name any) {
		balance += estimate - actual
		w.expect(is(1, balance), "TH.SETTLE %s hold-%v %d", k, name, actual)
	}
	reserve("first")
	step := func(n int64) {
		if reserve(n); n > open {
			settled++
			settle(settled)
		}
		w.expect(is(1), "TH.RESERVE %s:lapsing hold-%d 1 300", k, n)
	}
	return step, func() {
		if firstAudit := settled < w.steps.Load(); firstAudit {
			settle("first")
		}
		for settled < w.steps.Load() {
			settled++
			settle(settled)
		}
		w.expect(is(balance), "GET %s", k)
		time.Sleep(300*time.Millisecond + clockSlack)
		w.expect(is(plenty), "GET %s:lapsing", k)
	}
}

// debts overdraws a key that expires, and refunds that. Format 10 leaves the key without its expiry, and format 11 gives that back.
// So the meaning must change during the activation, and a replica that disagreed would have another digest.
func debts(w *worker) (func(int64), func()) {
	w.run("TH.PLAN SET %s OVERDRAFT 1 EVERY %d", w.name, 100*365*24*hourMs)
	changed := false
	step := func(n int64) {
		mustExpire := changed || w.activated.Load()
		w.run("PSETEX %s:%d %d 0", w.name, n, hourMs)
		w.expect(is(1), "TH.SPEND %[1]s:%[2]d 1 PLAN %[1]s", w.name, n)
		w.expect(is(-1), "PTTL %s:%d", w.name, n)
		w.expect(is(1), "TH.SPEND %[1]s:%[2]d 1 PLAN %[1]s REFUND", w.name, n)
		changed = !slices.Equal(w.run("PTTL %s:%d", w.name, n), is(-1))
		if changed && !w.activating.Load() || !changed && mustExpire {
			w.t.Errorf("%s: key %d has its expiry back: %v; format 11 was in force: %v", w.name, n, changed, mustExpire)
		}
	}
	return step, func() { w.expect(is(1), "EXISTS %s:%d", w.name, w.steps.Load()) }
}

// accounts always has a call open, so that holds cross every restart and the activation. Each end is sent twice.
func accounts(w *worker) (func(int64), func()) {
	const paid, estimate, actual = 100 * plenty, 10, 3
	w.run("TH.ACCOUNT SET %s lease %d", w.name, hourMs)
	w.run("TH.GRANT %s payment %d", w.name, paid)
	begin := func(n int64) { w.expect(is(1), "TH.BEGIN %s/key call-%d cost %d", w.name, n, estimate) }
	// A charge of more than there is gets a refusal, which ends with what is available.
	expectLeft := func(ended int64) {
		reply := w.run("TH.CHARGE %s cost %d", w.name, 2*paid)
		if len(reply) == 0 || reply[0] != 0 || reply[len(reply)-1] != paid-ended*actual-estimate {
			w.t.Errorf("%s: after %d calls a charge of too much gave %v", w.name, ended, reply)
		}
	}
	begin(0)
	step := func(n int64) {
		begin(n)
		for _, charged := range is(1, 0) {
			w.expect(is(charged), "TH.END %s/key call-%d cost %d", w.name, n-1, actual)
		}
		expectLeft(n)
	}
	return step, func() { expectLeft(w.steps.Load()) }
}

// repeats repeats a reserve beside a debit, which must charge nothing.
func repeats(w *worker) (func(int64), func()) {
	w.run("TH.ADD %s %d", w.name, plenty+1)
	w.run("TH.ADD %s:held 1", w.name)
	repeat := func() {
		w.expect(is(1, 1, plenty, 1, 0), "TH.ALL DEBIT %[1]s 1 RESERVE %[1]s:held hold 1 %d", w.name, hourMs)
	}
	repeat()
	return func(int64) { repeat() }, repeat
}

// names reserves under a name that it has just settled without a hold, which must be refused.
func names(w *worker) (func(int64), func()) {
	w.run("TH.ADD %s %d", w.name, plenty)
	step := func(n int64) {
		w.expect(is(0, plenty), "TH.SETTLE %s hold-%d 0", w.name, n)
		if reply, err := w.try("TH.RESERVE %s hold-%d 1 %d", w.name, n, hourMs); !strings.Contains(fmt.Sprint(err), "settled") {
			w.t.Errorf("%s: a reserve under a settled name gave %v, %v", w.name, reply, err)
		}
	}
	return step, func() { w.expect(is(plenty), "GET %s", w.name) }
}

// calls meters as the guide says, under a plan. One call is always open, so that holds cross every restart and the activation.
func calls(w *worker) (func(int64), func()) {
	const allowance, estimate, raised, actual = 100 * plenty, 10, 20, 3
	const checks = "SPEND %[1]s %[3]d PLAN %[1]s WINDOW %[1]s:tokens %[3]d %[4]d %[5]d"
	w.run("TH.PLAN SET %s ALLOWANCE %d EVERY %d", w.name, allowance, ageMs)
	hold := func(n, amount int64) {
		w.expect(is(1), "TH.HOLD %[1]s:%[2]d %[6]d "+checks, w.name, n, amount, allowance, ageMs, hourMs)
	}
	hold(0, estimate)
	step := func(n int64) {
		hold(n, estimate)
		hold(n-1, raised)
		w.expect(is(1, 1, allowance-n*actual-estimate), "TH.CLOSE %[1]s:%[2]d "+checks, w.name, n-1, actual, allowance, ageMs)
	}
	return step, func() {
		left := allowance - w.steps.Load()*actual - estimate
		w.expect(is(1, left), "TH.SPEND %[1]s 0 PLAN %[1]s", w.name)
		w.expect(is(1, left), "TH.WINDOW %s:tokens 0 %d %d", w.name, allowance, ageMs)
	}
}

// ids repeats earlier commands, so that each release answers for what the other has run.
func ids(w *worker) (func(int64), func()) {
	once := func(n int64) { w.expect(is(n), "TH.ONCE %[1]s:%[2]d %[3]d INCRBY %[1]s 1", w.name, n, hourMs) }
	return func(n int64) { once(n); once(1 + rand.Int64N(n)) }, func() {
		for n := range w.steps.Load() {
			once(1 + n)
		}
		w.expect(is(w.steps.Load()), "GET %s", w.name)
	}
}

// clockSlack is how far the cluster's time may be from the test's on a crowded machine.
const clockSlack = time.Second

// expiry requires each key to last its life, and then to be gone.
func expiry(w *worker) (func(int64), func()) {
	const life = 2 * time.Second
	type lifetime struct{ earliestEnd, latestEnd time.Time }
	var lives []lifetime
	look := func(i int) {
		asked := time.Now()
		found := len(w.run("GET %s:%d", w.name, i)) > 0
		if found && asked.After(lives[i].latestEnd) || !found && time.Now().Before(lives[i].earliestEnd) {
			w.t.Errorf("%s: key %d ends within %+v, and at %v it was found: %v", w.name, i, lives[i], asked, found)
		}
	}
	w.run("PSETEX %s %d 7", w.name, hourMs)
	step := func(int64) {
		sent := time.Now()
		w.run("PSETEX %s:%d %d 1", w.name, len(lives), life.Milliseconds())
		lives = append(lives, lifetime{sent.Add(life - clockSlack), time.Now().Add(life + clockSlack)})
		look(len(lives) - 1)
		look(rand.IntN(len(lives)))
	}
	return step, func() { w.expect(is(7), "GET %s", w.name); look(0) }
}

// scripts keeps a counter, a hash, a list and a sorted set in step. The script has no spaces, since it is one word.
func scripts(w *worker) (func(int64), func()) {
	call := func(add, sum int64) {
		w.expect(is(sum, sum, min(sum, 5), sum), "EVAL %s 4 %[2]s %[2]s:hash %[2]s:list %[2]s:zset %[3]d", tally, w.name, add)
	}
	return func(n int64) { call(1, n) }, func() { call(0, w.steps.Load()) }
}

const tally = `redis.call('LPUSH',KEYS[3],'x');redis.call('LTRIM',KEYS[3],0,4);` +
	`return{redis.call('INCRBY',KEYS[1],ARGV[1]),redis.call('HINCRBY',KEYS[2],'f',ARGV[1]),` +
	`redis.call('LLEN',KEYS[3]),redis.call('ZINCRBY',KEYS[4],ARGV[1],'m')}`

// The tenant "roomy" never runs out. Each route has a tenant of its own with a tight share.
const (
	tightShareBytes = 1024
	// A key counts for over 60 bytes, and a tenant may pass its share by 4 KiB.
	mostTightKeys = (tightShareBytes + 4096) / 60
)

// shares makes new keys for a tenant that has room, and for one that has used its share up.
func shares(w *worker) (func(int64), func()) {
	var tried int64
	var granted []int64
	grow := func() error {
		tried++
		_, err := w.try("INCRBY %s:%d 1", w.name, tried)
		if err == nil {
			if granted = append(granted, tried); len(granted) > mostTightKeys {
				w.t.Errorf("%s has %d keys in a share of %d bytes", w.name, len(granted), tightShareBytes)
			}
		}
		return err
	}
	w.run("INCRBY %s:first 0", w.name)
	// A tenant that fills its share quickly is told to try again.
	for !isRefusal(grow(), "OOM") && w.going() {
		time.Sleep(pause)
	}
	w.running.Go(func() {
		for ; w.going(); time.Sleep(pause) {
			if err := grow(); err != nil && !isRefusal(err, "OOM") {
				w.t.Errorf("%s: a new key beyond the share gave %v", w.name, err)
			}
		}
	})
	step := func(n int64) {
		w.expect(is(1), "INCRBY roomy:%s:%d 1", w.name, n)
		w.expect(is(n), "INCRBY %s:first 1", w.name)
	}
	return step, func() {
		for n := range w.steps.Load() {
			w.expect(is(1), "GET roomy:%s:%d", w.name, 1+n)
		}
		for _, n := range granted {
			w.expect(is(1), "GET %s:%d", w.name, n)
		}
	}
}
