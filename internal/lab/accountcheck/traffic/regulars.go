package traffic

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/accountcheck"
)

// A regular is a customer whose terms are fixed, and whose calls end within their holds. So it may pass no limit.
// Its periods last a second, and most of its requests fit.
type regular struct {
	*Config
	name  string
	audit *accountcheck.Audit

	unset    [][]string // what must be acknowledged before the first request
	waiting  []*try
	reports  []*try // the ends that are due through Envoy
	ids      int
	payments int
	reading  bool // the audit needs the readings in order, so there is one at a time
	readings []reading
}

// A try is a command that is sent again until it is answered, for as long as that is safe.
type try struct {
	words []string
	began time.Time
	// then is the END of a BEGIN, until it is due.
	then []string
}

// A reading is how many requests a customer had been charged for at some moment of a span.
type reading struct {
	accountcheck.Span
	requests int64
}

// maxTopUps are all that a regular ever gets, since their ids last.
const maxTopUps = 40

func newRegular(name string, config *Config) *regular {
	keep := config.keep().Milliseconds()
	return &regular{Config: config, name: name, audit: accountcheck.NewAudit(true), unset: [][]string{
		words("TH.ACCOUNT SET %s every 1000 keep %d lease %d allowance 150 overdraft 50 calls 200", name, keep, 2*keep),
		words("TH.ACCOUNT SET %s/a tokens/period 30 cost/day 1000000", name),
		words("TH.ACCOUNT SET %s/a/x calls 20 requests/period 2", name),
	}}
}

func (r *regular) next() errand {
	r.waiting = slices.DeleteFunc(r.waiting, func(t *try) bool { return time.Since(t.began) > repeatsWithin })
	switch {
	case len(r.unset) > 0:
		return r.set(r.unset[0])
	case !r.reading && rand.N(8) == 0:
		return r.read(r.name + pick("", "", "/a", "/a/x"))
	case len(r.waiting) == 0 || len(r.waiting) < 4 && rand.N(4) == 0:
		return r.send(r.draw())
	}
	next := r.waiting[0]
	r.waiting = r.waiting[1:]
	return r.send(next)
}

func (r *regular) set(command []string) errand {
	return errand{[][]string{command}, func(ops []accountcheck.Op) {
		if reply := ops[0].Reply; reply == "OK" {
			r.unset = slices.DeleteFunc(r.unset, func(c []string) bool { return slices.Equal(c, command) })
		} else if isAnswer(reply) {
			r.Check(Linearizable, fmt.Errorf("a correct command fails: %v", ops[0]))
		}
	}}
}

func (r *regular) draw() *try {
	if rand.N(50) > 0 || r.payments == maxTopUps {
		return r.drawRequest()
	}
	r.payments++
	return &try{words: words("%s %s p%d %d", pick("TH.GRANT", "TH.GRANT", "TH.REFUND"), r.name, r.payments, 1+rand.N(300)), began: time.Now()}
}

func (r *regular) drawRequest() *try {
	r.ids++
	t, path, cost, tokens := &try{began: time.Now()}, r.name+pick("", "/a", "/a/x", "/b"), 1+rand.N(20), rand.N(20)
	if rand.N(5) == 0 {
		t.words = words("TH.CHARGE %s ID c%d cost %d units 1", path, r.ids, cost)
	} else {
		t.words = words("TH.BEGIN %s c%d cost %d tokens %d", path, r.ids, cost, tokens)
		t.then = words("TH.END %s c%d cost %d tokens %d", path, r.ids, 1+rand.N(cost), rand.N(1+tokens))
	}
	return t
}

// send leaves a copy for another client now and then, which races this one.
func (r *regular) send(t *try) errand {
	if rand.N(8) == 0 {
		r.waiting = append(r.waiting, t)
	}
	return errand{[][]string{t.words}, func(ops []accountcheck.Op) {
		op := ops[0]
		r.audit.Sent(op.Words, op.Reply)
		if op.Words[0] == "TH.END" && time.Since(t.began) < r.keep() { // so the call is open, or has its receipt
			r.Check(EndsAreTaken, failIf(op.Reply == errFull, "%v", op))
			r.Check(Linearizable, failIf(op.Reply == int64(2), "a call that was granted is not open: %v", op))
		}
		switch {
		case !isAnswer(op.Reply) && op.Reply != errFull:
			r.waiting = append(r.waiting, t)
		case isGrant(op.Reply) && t.then != nil:
			r.waiting, t.then = append(r.waiting, &try{words: t.then, began: t.began}), nil
		}
	}}
}

// nextForEnvoy repeats nothing, since an edge may keep an end for longer than its receipt would last.
func (r *regular) nextForEnvoy() errand {
	r.reports = slices.DeleteFunc(r.reports, func(t *try) bool { return time.Since(t.began) > repeatsWithin })
	var t *try
	if len(r.reports) > 0 {
		t, r.reports = r.reports[0], r.reports[1:]
	} else if len(r.unset) == 0 {
		t = r.drawRequest()
	} else {
		return errand{}
	}
	return errand{[][]string{t.words}, func(ops []accountcheck.Op) {
		if r.audit.Sent(t.words, ops[0].Reply); isGrant(ops[0].Reply) && t.then != nil {
			r.reports = append(r.reports, &try{words: t.then, began: t.began})
		}
	}}
}

func isGrant(reply any) bool {
	verdict, _ := reply.([]any)
	return len(verdict) > 0 && verdict[0] == int64(1)
}

func failIf(failed bool, format string, args ...any) error {
	if failed {
		return fmt.Errorf(format, args...)
	}
	return nil
}

func (r *regular) read(path string) errand {
	r.reading = true
	return errand{[][]string{get(path)}, func(ops []accountcheck.Op) {
		if r.reading = false; isAnswer(ops[0].Reply) {
			r.judge(ops[0], r.audit.Saw)
		}
	}}
}

// settle reports whether the customer exists. One that was never set whole has had no requests.
func (r *regular) settle(op accountcheck.Op) (exists bool) {
	if isAnswer(op.Reply) && len(r.unset) == 0 {
		r.judge(op, r.audit.Settle)
	}
	return op.Reply != nil
}

// judge files what the audit finds under the rule that its invariant belongs to.
func (r *regular) judge(op accountcheck.Op, audit func(path string, reply any) error) {
	var money, limits error
	if err := audit(op.Words[2], op.Reply); err != nil {
		for line := range strings.Lines(err.Error()) {
			if strings.HasPrefix(line, "invariant 4") || strings.HasPrefix(line, "invariant 5") {
				limits = errors.Join(limits, errors.New(line))
			} else {
				money = errors.Join(money, errors.New(line))
			}
		}
	}
	r.Check(MoneyAddsUp, money)
	r.Check(LimitsHold, limits)
	if op.Words[2] == r.name {
		r.readings = append(r.readings, reading{accountcheck.Span{From: op.Call, To: op.Return}, requestsOf(op.Reply)})
	}
}

func requestsOf(reply any) int64 {
	report, _ := reply.(map[string]any)
	totals, _ := report["totals"].(map[string]any)
	requests, _ := totals["requests"].(int64)
	return requests
}

// compareCopy wants a copy to lie between the readings before it and those after it, and to agree with itself.
func (r *regular) compareCopy(reply any, taken accountcheck.Span) {
	if !isAnswer(reply) {
		return
	}
	requests := requestsOf(reply)
	i := slices.IndexFunc(r.readings, func(seen reading) bool {
		return seen.To < taken.From && seen.requests > requests || seen.From > taken.To && seen.requests < requests
	})
	var err error
	if i >= 0 {
		err = fmt.Errorf("%s has %d requests in a backup of %v, and had %v", r.name, requests, taken, r.readings[i])
	} else if reply != nil {
		err = accountcheck.NewAudit(true).Saw(r.name, reply)
	}
	r.Check(BackedUp, err)
}
