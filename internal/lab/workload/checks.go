package workload

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Check is one part of a stream's "request" or "call". Such a stream's Keys are its users, and each check has keys of its own.
type Check struct {
	// Op is debit, take, window, slide, spend, then or, in a request, reserve.
	Op string `json:"op"`
	// SharedBy is how many users have one key, as a team does. Zero means one, and Everybody all.
	SharedBy  int  `json:"shared_by,omitempty"`
	Everybody bool `json:"everybody,omitempty"`
	// Amount, if it is not zero, takes the place of the stream's, as for a limit on requests.
	Amount   int64 `json:"amount,omitempty"`
	Limit    int64 `json:"limit,omitempty"`
	PeriodMs int64 `json:"period_ms,omitempty"`
	// Allowance puts the key of a spend or a then under a plan. That renews each PeriodMs, or else each month.
	Allowance int64 `json:"allowance,omitempty"`
}

// maxChecks replies of five numbers fit in a frame.
const maxChecks, maxRaises = maxAllKeys / 2, 100

// A tagged key has a digit more than another, and no generation, to spell its customer with.
const customerDigits = generationDigits + 1
const maxUsers = 1 << (5 * customerDigits)

func (c Check) onCounter() bool {
	return c.Op == "debit" || c.reserves() || c.isSource() && c.Allowance == 0
}
func (c Check) reserves() bool { return c.Op == "reserve" }

func (s *Stream) validateChecks() error {
	if len(s.Checks) == 0 && !s.has("request") && !s.has("call") && s.Raises == 0 {
		return nil
	}
	switch {
	case len(s.Ops) > 1 || !s.has("request") && !s.has("call") || s.FreshEveryS > 0:
		return errors.New("checks need a stream of only request or only call, without fresh_every_s")
	case len(s.Checks) < 1 || len(s.Checks) > maxChecks || s.Keys > maxUsers:
		return fmt.Errorf("request and call need 1 to %d checks, and at most %d keys", maxChecks, maxUsers)
	case s.Raises < 0 || s.Raises > maxRaises || s.Raises > 0 && !s.has("call"):
		return fmt.Errorf("raises is for a call, and must be from 0 to %d", maxRaises)
	}
	for i, c := range s.Checks {
		if err := c.validateSource(s.Checks[:i]); err != nil {
			return err
		}
		switch {
		case c.reserves() && (s.has("call") || slices.ContainsFunc(s.Checks[:i], Check.reserves)):
			return fmt.Errorf("check %d: a request may have one reserve, and a call none", i+1)
		case !c.onCounter() && !c.isSource() && (c.Op != "take" && c.Op != "window" && c.Op != "slide" || c.Limit < 1 || c.PeriodMs < 1):
			return fmt.Errorf("check %d: op must be debit, spend, then or reserve, or else take, window or slide with a limit and a period_ms", i+1)
		case slices.ContainsFunc(s.Checks, func(wider Check) bool {
			return c.SharedBy > 0 && wider.SharedBy > c.SharedBy && wider.SharedBy%c.SharedBy != 0
		}):
			return fmt.Errorf("check %d: shared_by must divide every larger one, as a team belongs to one organisation", i+1)
		case c.SharedBy < 0 || c.Amount < 0 || c.Amount > 1<<30:
			return fmt.Errorf("check %d: shared_by must not be negative, and amount must be from 0 to 2^30", i+1)
		}
	}
	return nil
}

// usersOfKey is how many users share each of a check's keys.
func (s *Stream) usersOfKey(c Check) int {
	if c.Everybody {
		return s.Keys
	}
	return min(max(c.SharedBy, 1), s.Keys)
}

func (s *Stream) keysOf(c Check) int { return (s.Keys-1)/s.usersOfKey(c) + 1 }

// loadedKeys is how many keys are loaded and audited. Of a stream with checks those are the counters, which have the lowest indexes.
func (s *Stream) loadedKeys() (keys int) {
	if len(s.Checks) == 0 {
		return s.Keys
	}
	for _, c := range s.Checks {
		keys += s.keysOf(c) * int(bit(c.onCounter()))
	}
	return keys
}

// checkPlan is a Check, made ready to send.
type checkPlan struct {
	Check
	index                int
	firstKey, usersOfKey uint32
	// verb comes before its key, and rest after its amount. It has so many words in all.
	verb  string
	rest  []byte
	words int64
}

func newCheckPlans(s *Stream) (plans []checkPlan) {
	nextKey := map[bool]int{true: 0, false: s.loadedKeys()}
	for _, c := range s.Checks {
		p := checkPlan{Check: c, index: len(plans), firstKey: uint32(nextKey[c.onCounter()]), usersOfKey: uint32(s.usersOfKey(c)), words: 3}
		p.verb = "$" + strconv.Itoa(len(c.Op)) + "\r\n" + strings.ToUpper(c.Op) + "\r\n"
		if c.reserves() {
			p.rest, p.words = appendNumber(nil, s.ttlMs()), 5
		} else if c.isSource() {
			p.prepareSource()
		} else if !c.onCounter() {
			p.rest, p.words = appendNumber(appendNumber(nil, c.Limit), c.PeriodMs), 5
		}
		nextKey[c.onCounter()] += s.keysOf(c)
		plans = append(plans, p)
	}
	return plans
}

// amount is what the check asks for, in a request for n.
func (c *checkPlan) amount(n int64) int64 { return cmp.Or(c.Amount, n) }

// chooseKeys replaces a request's user with the key of each check.
func (p *plan) chooseKeys(r *Request) {
	user := r.keys[0]
	for i := range p.checks {
		r.keys[i] = p.checks[i].firstKey + user/p.checks[i].usersOfKey
	}
}

// encodeChecks is encode for the ops that have checks.
func (p *plan) encodeChecks(out []byte, r *Request) []byte {
	words := int64(0)
	for i := range p.checks {
		words += p.checks[i].words
	}
	start := func(headWords int64, name string) []byte {
		return appendID(append(strconv.AppendInt(append(out, '*'), headWords+words, 10), name...), r.id)
	}
	switch r.Op {
	case WholeRequest:
		out = append(append(start(4, "\r\n$7\r\nTH.ONCE\r\n"), p.wire.ttl...), "$6\r\nTH.ALL\r\n"...)
	case Hold:
		out = append(start(3, "\r\n$7\r\nTH.HOLD\r\n"), p.wire.ttl...)
	default:
		out = start(2, "\r\n$8\r\nTH.CLOSE\r\n")
	}
	for i := range p.checks {
		c := &p.checks[i]
		if out = p.start(out, c.verb, r, i); c.reserves() {
			out = appendID(out, r.id)
		}
		if c.Op != "then" {
			out = appendNumber(out, r.amountFor(c))
		}
		out = append(out, c.rest...)
	}
	return out
}

// appendCheckTagged is appendTagged for a stream with checks. A customer is all the users who share any
// key, so with one that everybody shares there is only one.
func (p *plan) appendCheckTagged(out []byte, index uint32) []byte {
	var own *checkPlan
	var usersOfCustomer uint32
	for i := range p.checks {
		c := &p.checks[i]
		if usersOfCustomer = max(usersOfCustomer, c.usersOfKey); c.firstKey <= index && (own == nil || c.firstKey > own.firstKey) {
			own = c
		}
	}
	customer := (index - own.firstKey) * own.usersOfKey / usersOfCustomer
	out = appendBase32(append(out, '{'), uint64(customer), customerDigits)
	return appendBase32(append(out, '}'), uint64(index), indexDigits)
}
