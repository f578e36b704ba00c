// Package traffic sends commands on accounts to real processes while they fail, and has package accountcheck judge
// the replies. Whoever runs the cluster supplies the ports, and calls [Traffic.Step] from as many clients as it likes.
//
//   - Racers are customers that all clients send every kind of command to at once, a few customers at a time.
//     Their tiers change meanwhile. The search must explain every reply.
//   - Regulars are customers that are metered all along as a gateway would do it, with retries.
//     Their terms are fixed, and they are audited.
package traffic

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/accountcheck"
)

// A Port is one client's way to the store.
type Port struct {
	Name string
	// Pipelines says that it takes several commands at once, and keeps their order. Otherwise it gets one.
	Pipelines bool
	// Envoy says that it is Envoy's service. It gets only the regulars' calls, and nothing twice.
	Envoy bool
	// Send returns a reply for each command, as an [accountcheck.Op] has it. It sends nothing twice.
	Send func(commands ...[]string) []any
}

// A Rule is one of the promises about accounts.
type Rule string

const (
	Linearizable Rule = "each customer is linearizable"
	MoneyAddsUp  Rule = "money adds up"
	LimitsHold   Rule = "limits hold, and statements never change"
	EndsAreTaken Rule = "a full store takes the end of an open call"
	BackedUp     Rule = "a backup has each customer at one moment"
	Readable     Rule = "accounts can be read back"
)

// Config says what is sent, and how it is judged.
type Config struct {
	// Prefix begins the names of customers. Those of a few begin with Crowded, if that is set: it is for a small share.
	Prefix, Crowded string
	// Timed also has calls lapse, promotions expire and periods turn, under the racers. It trusts
	// the clients to be held up for no more than 20 seconds, and needs a Tolerance of under a second.
	Timed bool
	// Tolerance is how far the store's clock may be from ours.
	Tolerance time.Duration
	// MayBeInFormat10 leaves out what that format answers otherwise: the deletion of a customer,
	// a promotion that has expired, another date for the same periods, and a raise that can be refused.
	MayBeInFormat10 bool
	// Steady leaves out the racers, so that the records in the store do not grow in number.
	Steady bool
	// Check hears of each check that is made, with nil if it has passed. Count hears of what has been tried.
	Check func(Rule, error)
	Count func(what string, n int)
}

// repeatsWithin is how long after its first use an id may be sent again.
const repeatsWithin = 8 * time.Second

// keep outlasts any repeat.
func (c *Config) keep() time.Duration {
	if c.Timed {
		return 30 * time.Second
	}
	return 10 * time.Minute
}

// Traffic is safe for concurrent use.
type Traffic struct {
	Config
	mu       sync.Mutex // guards all that the clients share, but is not held while they wait
	racers   racers
	tiers    tiers
	regulars []*regular
}

// New returns traffic for a store that has none of its customers, nor a tier that is named after its prefix.
func New(config Config) *Traffic {
	t := &Traffic{Config: config}
	for i, prefix := range []string{config.Prefix, config.Prefix, config.Prefix, config.Crowded} {
		if prefix != "" {
			t.regulars = append(t.regulars, newRegular(fmt.Sprint(prefix, "regular", i), &t.Config))
		}
	}
	return t
}

// An errand is what one client sends next, and what takes the replies.
type errand struct {
	commands [][]string
	file     func([]accountcheck.Op)
}

// Step sends one command or one pipeline, and waits for its replies.
func (t *Traffic) Step(port Port) {
	depth := 1
	if port.Pipelines {
		depth = pick(1, 1, 2, 4)
	}
	if e := t.next(depth, port.Envoy); len(e.commands) > 0 {
		t.run(port, e)
	}
}

func (t *Traffic) next(depth int, forEnvoy bool) errand {
	t.mu.Lock()
	defer t.mu.Unlock()
	if forEnvoy {
		return pick(t.regulars...).nextForEnvoy()
	}
	if !t.Steady && t.tiers.isDue() {
		return t.tiers.change(t.Prefix)
	}
	if !t.Steady && rand.N(3) > 0 {
		if r := t.racers.choose(&t.Config); r != nil {
			return r.next(depth, &t.tiers)
		}
	}
	return pick(t.regulars...).next()
}

// run reports whether every command was answered.
func (t *Traffic) run(port Port, e errand) (answered bool) {
	ops, conn, call := make([]accountcheck.Op, len(e.commands)), rand.Uint64(), now()
	replies := port.Send(e.commands...)
	for i, words := range e.commands {
		ops[i] = accountcheck.Op{Words: words, Reply: replies[i], Call: call, Return: now(), Conn: conn, Via: port.Name}
		t.Count(fmt.Sprint("commands on accounts, ", outcomeOf(replies[i]), ": ", strings.Fields(port.Name)[0]), 1)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, op := range ops {
		if accountcheck.DidNotRun(op.Reply) && !slices.Contains(passing, op.Reply) {
			t.Check(Linearizable, fmt.Errorf("a correct command gets a lasting error: %v", op))
		}
	}
	e.file(ops)
	return !slices.ContainsFunc(replies, func(reply any) bool { return !isAnswer(reply) })
}

func isAnswer(reply any) bool { return reply != accountcheck.Lost && !accountcheck.DidNotRun(reply) }

func outcomeOf(reply any) string {
	switch {
	case isAnswer(reply):
		return "answered"
	case reply == accountcheck.Lost:
		return "unknown"
	case reply == errFull:
		return "without room"
	}
	return "refused"
}

const errFull accountcheck.Error = "OOM"

// insist runs errands until one is answered.
func (t *Traffic) insist(port Port, patience time.Duration, e errand) bool {
	for began := time.Now(); !t.run(port, e); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > patience {
			t.Check(Readable, fmt.Errorf("%v is not answered in %v", e.commands, patience))
			return false
		}
	}
	return true
}

// ReadBack reads every customer, once the clients have stopped. The port must take pipelines.
func (t *Traffic) ReadBack(port Port, patience time.Duration) {
	exists := map[string]bool{}
	for _, r := range t.racers.all {
		if !t.insist(port, patience, errand{slices.Concat(r.reads(), r.payments), func(ops []accountcheck.Op) {
			r.ops, exists[r.name] = append(r.ops, ops...), ops[0].Reply != nil
		}}) {
			return
		}
	}
	for _, r := range t.regulars {
		if !t.insist(port, patience, errand{[][]string{get(r.name)}, func(ops []accountcheck.Op) { exists[r.name] = r.settle(ops[0]) }}) {
			return
		}
	}
	t.Check(Readable, nil)
	for _, prefix := range slices.Compact([]string{t.Prefix, t.Crowded}) {
		if prefix != "" {
			t.compareListing(port, patience, prefix, exists)
		}
	}
}

// compareListing wants just the customers that have been read.
func (t *Traffic) compareListing(port Port, patience time.Duration, prefix string, exists map[string]bool) {
	listed := map[string]bool{}
	for cursor, more := "0", true; more; more = cursor != "0" {
		var page []any
		if !t.insist(port, patience, errand{[][]string{{"TH.ACCOUNT", "LIST", prefix, cursor, "CUSTOMERS"}}, func(ops []accountcheck.Op) { page, _ = ops[0].Reply.([]any) }}) {
			return
		}
		if len(page) != 2 {
			t.Check(Readable, fmt.Errorf("a page of the customers under %s is %v", prefix, page))
			return
		}
		names, _ := page[1].([]any)
		for _, name := range names {
			listed[fmt.Sprint(name)] = true
		}
		cursor = fmt.Sprint(page[0])
	}
	var errs []error
	for _, name := range slices.Sorted(maps.Keys(exists)) {
		if strings.HasPrefix(name, prefix) && exists[name] != listed[name] {
			errs = append(errs, fmt.Errorf("%s: exists %v, listed %v", name, exists[name], listed[name]))
		}
	}
	t.Check(Linearizable, errors.Join(errs...))
}

// ReadCopy reads every customer from a store that was restored from a backup, after [Traffic.ReadBack].
// The backup was taken between the two times.
func (t *Traffic) ReadCopy(port Port, patience time.Duration, from, to time.Time) {
	taken := accountcheck.Span{From: date(from), To: date(to)}
	for _, r := range t.racers.all {
		file := func(ops []accountcheck.Op) {
			for _, op := range ops {
				op.Copy, op.Call, op.Return, op.Conn = &accountcheck.Span{From: op.Call, To: op.Return}, taken.From, taken.To, 0
				r.ops = append(r.ops, op)
			}
		}
		if !t.insist(port, patience, errand{r.reads(), file}) {
			return
		}
		if len(r.payments) > 0 { // it may change the copy, so it goes last, and once
			t.run(port, errand{[][]string{pick(r.payments...)}, file})
		}
	}
	for _, r := range t.regulars {
		t.insist(port, patience, errand{[][]string{get(r.name)}, func(ops []accountcheck.Op) { r.compareCopy(ops[0].Reply, taken) }})
	}
}

// Judge searches each racer's history, and saves those that it cannot explain in a folder.
func (t *Traffic) Judge(dir string) {
	var ops []accountcheck.Op
	for _, r := range t.racers.all {
		ops = append(ops, r.ops...)
	}
	const maxUnexplained = 5 // in a wrecked cluster, each takes long
	unexplained, options := 0, accountcheck.Options{Tolerance: t.Tolerance, Patience: 100_000}
	for customer, history := range accountcheck.Histories(ops, t.tiers.ops) {
		finding := accountcheck.Judge(history, options)
		t.Count(fmt.Sprint("customers ", finding.Verdict), 1)
		rule, live := Linearizable, slices.DeleteFunc(slices.Clone(history), func(op accountcheck.Op) bool { return op.Copy != nil })
		if finding.Verdict == accountcheck.Held {
			if t.Check(Linearizable, nil); len(live) < len(history) {
				t.Check(BackedUp, nil)
			}
			continue
		}
		if len(live) < len(history) && accountcheck.Judge(live, options).Verdict == accountcheck.Held {
			rule = BackedUp
		}
		t.Check(rule, fmt.Errorf("%s is %s (%s): %s", customer, finding.Verdict, save(dir, customer, history), strings.Join(append([]string{finding.Why}, finding.Ops...), "\n    ")))
		if unexplained++; unexplained == maxUnexplained {
			return
		}
	}
}

// save returns the name of the file.
func save(dir, customer string, history []accountcheck.Op) string {
	var text bytes.Buffer
	for _, op := range slices.SortedStableFunc(slices.Values(history), func(a, b accountcheck.Op) int { return cmp.Compare(a.Call, b.Call) }) {
		if fmt.Fprint(&text, op); op.Copy != nil {
			fmt.Fprint(&text, " in a copy, at ", *op.Copy)
		}
		text.WriteByte('\n')
	}
	file := filepath.Join(dir, url.PathEscape(customer)+".txt")
	if err := os.WriteFile(file, text.Bytes(), 0o600); err != nil {
		return err.Error()
	}
	return file
}

var origin = time.Now()

// date goes by a clock that is never stepped.
func date(at time.Time) int64 { return origin.UnixNano() + int64(at.Sub(origin)) }

func now() int64 { return date(time.Now()) }

func get(path string) []string { return []string{"TH.ACCOUNT", "GET", path} }

func pick[T any](among ...T) T { return among[rand.N(len(among))] }

// words splits what it prints at spaces.
func words(format string, args ...any) []string { return strings.Fields(fmt.Sprintf(format, args...)) }
