package check

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"
)

// The rules of SPEND. Each of its keys is an action, and the first has the whole. A key's books
// are an entry of their own, which counts the allowance that is gone, and vanishes when the period ends.

type spend struct {
	n       int64
	upTo    bool
	sources []source
}

// source has indexes into the command's keys.
type source struct {
	key, books, plan int32
	planned          bool
	// constant takes the place of plan, unless it is nil.
	constant *terms
	calendar calendar
	zone     *time.Location
}

// spend parses what follows SPEND.
func (p *parser) spend(r reply) (actions []action) {
	sp := &spend{sources: []source{{key: p.key()}}, n: p.int()}
	for more := true; more; {
		switch {
		case p.accept("PLAN"):
			p.planOf(&sp.sources[len(sp.sources)-1], p.word())
		case p.accept("THEN"):
			sp.sources = append(sp.sources, source{key: p.key()})
		case p.accept("UPTO"):
			sp.upTo = true
		default:
			more = false
		}
	}
	for _, src := range sp.sources {
		actions = append(actions, action{verb: verbSpend, key: src.key, n: sp.n, reply: r})
	}
	actions[0].spend = sp
	return actions
}

func (p *parser) planOf(src *source, names string) {
	name, other, _ := strings.Cut(names, "@")
	books := booksKey(p.keys[src.key])
	if src.planned, src.books = true, p.keyNamed(books); p.plans != nil {
		src.constant, src.calendar = p.plans.constant[planKey(name)], p.plans.calendars[planKey(cmp.Or(other, name))]
		p.failed = p.failed || src.calendar != calendar{} && !p.plans.keeps(books, src.calendar)
		src.zone = p.plans.zones[src.calendar.zone]
	}
	if src.constant == nil {
		src.plan = p.keyNamed(planKey(name))
	}
}

// terms is for a source that is planned. It is nil if there is no such plan.
func (src *source) terms(s state) *terms {
	if src.calendar == (calendar{}) {
		return nil
	}
	return cmp.Or(src.constant, s[src.plan].terms)
}

func (src *source) allowanceLeft(s state) int64 {
	if !src.planned {
		return 0
	}
	gone, _ := s[src.books].value.int64()
	return max(src.terms(s).allowance-gone, 0)
}

func (src *source) periodEnd(s state, now span) span {
	if e := s[src.books]; e.kind == books {
		return e.deadline
	}
	return span{src.calendar.periodEnd(now.lo, src.zone), src.calendar.periodEnd(now.hi, src.zone)}
}

// rooms is what each source can give, and funds what it could if nothing were held. They are nil if the SPEND is an error.
func (sp *spend) rooms(s state) (rooms, funds []int64) {
	var overdraft int64
	for i, src := range sp.sources {
		e := s[src.key]
		if e.kind > counter || src.planned && src.terms(s) == nil {
			return nil, nil
		} else if src.planned {
			overdraft = src.terms(s).overdraft
		}
		var held int64
		for _, h := range e.holds {
			held += h.amount
		}
		credit := e.value.plus(held).plus(overdraft * bit(i == len(sp.sources)-1))
		if credit.hi < 0 {
			credit = sum{}
		}
		credit = credit.plus(src.allowanceLeft(s))
		rooms, funds = append(rooms, credit.plus(-held).amount()), append(funds, credit.amount())
	}
	return rooms, funds
}

// amount is the nearest number from 0 to the largest of 64 bits.
func (s sum) amount() int64 {
	if n, fits := s.int64(); fits || s.hi < 0 {
		return n * bit(s.hi == 0)
	}
	return math.MaxInt64
}

// divide returns what each source must give beyond what it holds, and what is then still short.
func (sp *spend) divide(s state, held []int64) (more []int64, short int64, ok bool) {
	more, _ = sp.rooms(s)
	short = sp.n
	for _, amount := range held {
		short = max(short-amount, 0)
	}
	for i, room := range more {
		more[i] = min(room, short)
		short -= more[i]
	}
	return more, short, more != nil
}

func (sp *spend) grants(short int64) bool { return short == 0 || sp.upTo && short < sp.n }

// useAllowance changes the state in place, and returns what the balance must pay of a cost.
func (src *source) useAllowance(s state, cost int64, now span) (due int64) {
	covered := min(cost, src.allowanceLeft(s))
	if covered > 0 {
		s[src.books].fields = fields{kind: books, value: s[src.books].value.plus(covered), mortal: true, deadline: src.periodEnd(s, now)}
	}
	return cost - covered
}

// spendNow runs the first action of a SPEND that holds nothing, taking a lost verdict to be a grant.
func (a *action) spendNow(before state, now span) (state, bool) {
	sp := a.spend
	shares, short, ok := sp.divide(before, nil)
	if !ok {
		return nil, false
	}
	if !sp.grants(short) || a.has(flagUncharged) {
		clear(shares)
	}
	s := slices.Clone(before)
	for i, src := range sp.sources {
		if due := src.useAllowance(s, shares[i], now); due > 0 {
			s[src.key] = s[src.key].credit(-due)
		}
	}
	return s, a.showsSpent(s, sp.grants(short), shares, now)
}

// showsSpent checks a reply against the state that its SPEND has left.
func (a *action) showsSpent(s state, granted bool, shares []int64, now span) bool {
	if a.reply.lost() || !a.reply.isVerdict(4+len(shares)) {
		return a.reply.lost() && granted
	}
	var available, amount sum
	end, got := span{math.Inf(1), math.Inf(1)}, a.reply.items
	rooms, _ := a.spend.rooms(s)
	for i, room := range rooms {
		if src := &a.spend.sources[i]; src.planned {
			own := src.periodEnd(s, now)
			end = span{min(end.lo, own.lo), min(end.hi, own.hi)}
		}
		if available, amount = available.plus(room), amount.plus(shares[i]); got[4+i].n != shares[i] {
			return false
		}
	}
	renews := got[3].n == -1
	if !math.IsInf(end.lo, 1) {
		renews = got[3].n > 0 && !rounded(got[3].n, 1).meet(span{end.lo - now.hi, end.hi - now.lo}).empty()
	}
	return renews && got[0].n == bit(granted) && got[1].n == available.amount() && got[2].n == amount.amount()
}

// heldBy is what the joint hold has drawn from each source of the SPEND that begins at a check.
func (c *clause) heldBy(first int, s state, open bool) (held []int64) {
	for i, src := range c.actions[first].spend.sources {
		if held = append(held, c.drawOf(first+i, s, open).amount); src.planned {
			held[i] = s[src.key].heldUnder(c.joint.holdName)
		}
	}
	return held
}

func (e entry) heldUnder(name string) int64 {
	if at, open := e.findHold(name); open {
		return e.holds[at].amount
	}
	return 0
}

// raiseSpend is that SPEND's part in a TH.HOLD. It changes the state in place.
func (c *clause) raiseSpend(first int, s state, open bool, end, now span) (draws []draw, ok bool) {
	a, shares := &c.actions[first], c.heldBy(first, s, open)
	more, short, ok := a.spend.divide(s, shares)
	for i := 0; i < len(more) && a.spend.grants(short) && !a.has(flagUncharged); i++ {
		key := a.spend.sources[i].key
		if shares[i] += more[i]; more[i] > 0 {
			s[key] = s[key].credit(-more[i])
		}
		s[key] = s[key].holdingMore(hold{c.joint.holdName, more[i], end, true})
		draws = append(draws, draw{key: c.joint.keys[first+i], kind: counter, amount: shares[i]})
	}
	return draws, ok && a.showsSpent(s, a.spend.grants(short), shares, now)
}

// closeSpend is the same in a TH.CLOSE.
func (c *clause) closeSpend(first int, s state, open bool, now span) bool {
	a, shares := &c.actions[first], c.heldBy(first, s, open)
	_, funds := a.spend.rooms(s)
	for i, most := range funds {
		if a.spend.sources[i].planned {
			shares[i] = min(shares[i], most)
		}
	}
	more, short, ok := a.spend.divide(s, shares)
	if !ok {
		return false
	}
	more[len(more)-1] += short
	unpaid := a.n
	for i, src := range a.spend.sources {
		d := draw{amount: shares[i]}
		shares[i] = min(shares[i]+more[i], unpaid)
		s[src.key] = d.settleCounter(src.useAllowance(s, shares[i], now), s[src.key], c.joint.holdName)
		unpaid -= shares[i]
	}
	return a.showsSpent(s, true, shares, now)
}
