package check

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"
)

// The rules of SPEND. Each of its keys is an action, and the first has the whole. A key's books
// are an entry of their own, which counts the allowance that is gone, and vanishes when the period ends. What is held of its
// allowance and overdraft is another, which has only holds. So no rule for a balance knows of either.

type spend struct {
	n       int64
	upTo    bool
	refunds bool
	sources []source
	// words are all that follow SPEND.
	words []string
}

// source has indexes into the command's keys.
type source struct {
	key, books, plan int32
	planned, last    bool
	// advances is zero if the key can have neither allowance nor overdraft.
	advances int32
	// constant takes the place of plan, unless it is nil.
	constant *terms
	calendar calendar
	zone     *time.Location
}

// spend parses what follows SPEND.
func (p *parser) spend(r reply) (actions []action) {
	words := p.args
	sp := &spend{sources: []source{{key: p.key()}}, n: p.int()}
	for more := true; more; {
		switch {
		case p.accept("PLAN"):
			p.planOf(&sp.sources[len(sp.sources)-1], p.word())
		case p.accept("THEN"):
			sp.sources = append(sp.sources, source{key: p.key()})
		case p.accept("UPTO"):
			sp.upTo = true
		case p.accept("REFUND"):
			sp.refunds = sp.n > 0
		default:
			more = false
		}
	}
	sp.words = words[:len(words)-len(p.args)]
	sp.sources[len(sp.sources)-1].last = true
	hasPlan := false
	for i, src := range sp.sources {
		hasPlan = hasPlan || src.planned
		if src.planned || hasPlan && i == len(sp.sources)-1 {
			sp.sources[i].advances = p.keyNamed(advancesKey(p.keys[src.key]))
		}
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

func (src *source) advanced(s state) int64 { return s[src.advances].held() * bit(src.advances != 0) }

func (e entry) held() (amount int64) {
	for _, h := range e.holds {
		amount += h.amount
	}
	return amount
}

// rooms is what each source can give, and funds what it could without advances. They are nil if the SPEND is an error.
func (sp *spend) rooms(s state, format8 bool) (rooms, funds []int64) {
	var lastOverdraft int64
	for i, src := range sp.sources {
		e := s[src.key]
		if e.kind > counter || src.planned && src.terms(s) == nil {
			return nil, nil
		} else if src.planned {
			lastOverdraft = src.terms(s).overdraft
		}
		own, overdraft := e.value.amount(), lastOverdraft*bit(i == len(sp.sources)-1)
		credit := sum{}.plus(src.allowanceLeft(s)).plus(min(e.value.plus(overdraft).amount(), overdraft))
		most := credit.plus(own).amount()
		if format8 {
			credit, most = creditInFormat8(e, src.allowanceLeft(s), overdraft)
		} else if e.borrowed {
			credit, _ = creditInFormat8(e, src.allowanceLeft(s), overdraft)
			most = credit.plus(own).amount()
		}
		rooms, funds = append(rooms, sum{}.plus(credit.plus(-src.advanced(s)).amount()).plus(own).amount()), append(funds, most)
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

// divide cuts each room to what its source must give beyond what it holds, and returns what is then still short.
func (sp *spend) divide(rooms, held []int64) (short int64) {
	short = sp.n
	for _, amount := range held {
		short = max(short-amount, 0)
	}
	for i, room := range rooms {
		rooms[i] = min(room, short)
		short -= rooms[i]
	}
	return short
}

func (sp *spend) grants(short int64) bool { return short == 0 || sp.upTo && short < sp.n }

func (src *source) unheldAllowance(s state) int64 {
	return max(src.allowanceLeft(s)-src.advanced(s), 0)
}

// useAllowance changes the state in place, and returns what the balance must pay of a cost.
// The allowance that others hold pays only what is beyond payable.
func (src *source) useAllowance(s state, cost, payable int64, format8 bool, now span) (due int64) {
	covered := min(cost, src.allowanceLeft(s), max(src.unheldAllowance(s), cost-payable))
	if covered > 0 {
		old := s[src.books]
		lent := old.lent + max(covered-src.unheldAllowance(s), 0)*bit(src.last && !format8)
		s[src.books].fields = fields{kind: books, value: old.value.plus(covered), mortal: true, deadline: src.periodEnd(s, now), lent: lent, ofBalance: old.ofBalance, ofOthers: old.ofOthers}
	}
	return cost - covered
}

// repay changes the state in place. No more of an allowance stays lent than its open holds lack.
func (sp *spend) repay(s state) {
	for _, src := range sp.sources {
		if src.planned && src.terms(s) != nil {
			s[src.books].lent = min(s[src.books].lent, max(src.advanced(s)-src.allowanceLeft(s), 0))
		}
	}
}

// spendNow runs the first action of a SPEND that holds nothing, taking a lost verdict to be a grant.
func (a *action) spendNow(before state, format8 bool, now span) (state, bool) {
	sp := a.spend
	shares, _ := sp.rooms(before, format8)
	if a.has(flagFirstRoom) {
		return before, shares != nil && a.reply.isInt(shares[0])
	}
	short := sp.divide(shares, nil)
	if shares == nil {
		return nil, false
	}
	if !sp.grants(short) || a.has(flagUncharged) {
		clear(shares)
	}
	s := slices.Clone(before)
	for i, src := range sp.sources {
		if due := src.useAllowance(s, shares[i], s[src.key].value.amount()*bit(!format8), format8, now); due > 0 {
			a.book(s, i, due, 0, now)
			s[src.key] = a.havingPaid(s[src.key].credit(-due), s[src.key].kind == missing, format8, now)
		}
	}
	return s, a.showsSpent(s, sp.grants(short), shares, format8, now)
}

// showsSpent checks a reply against the state that its SPEND has left.
func (a *action) showsSpent(s state, granted bool, shares []int64, format8 bool, now span) bool {
	if a.reply.lost() || !a.reply.isVerdict(4+len(shares)) {
		return a.reply.lost() && granted
	}
	var available, amount sum
	end, got := span{math.Inf(1), math.Inf(1)}, a.reply.items
	rooms, _ := a.spend.rooms(s, format8)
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
func (c *clause) heldBy(first int, s state, at standing) (held []int64) {
	for i, src := range c.actions[first].spend.sources {
		if held = append(held, c.drawOf(first+i, s, at.open).amount); src.planned && at.format8 {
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
func (c *clause) raiseSpend(first int, s state, at standing, end, now span) (draws []draw, ok bool) {
	a, shares := &c.actions[first], c.heldBy(first, s, at)
	a.spend.repay(s)
	more, _ := a.spend.rooms(s, at.format8)
	short := a.spend.divide(more, shares)
	take := func(key int32, n int64) {
		if n > 0 {
			s[key] = s[key].credit(-n)
		}
		s[key] = a.holdingMore(s[key], hold{c.joint.holdName, n, end, true}, at.format8, now)
	}
	for i := 0; i < len(more) && a.spend.grants(short) && !a.has(flagUncharged); i++ {
		src, own := &a.spend.sources[i], more[i]
		if src.advances != 0 && !at.format8 {
			own = min(max(own-src.unheldAllowance(s), 0), s[src.key].value.amount())
			take(src.advances, more[i]-own)
		}
		take(src.key, own)
		shares[i] += more[i]
		draws = append(draws, draw{key: c.joint.keys[first+i], kind: counter, amount: shares[i]})
	}
	return draws, more != nil && a.showsSpent(s, a.spend.grants(short), shares, at.format8, now)
}

// closeSpend is the same in a TH.CLOSE.
func (c *clause) closeSpend(first int, s state, at standing, advanced []int64, now span) bool {
	a, drawn := &c.actions[first], c.heldBy(first, s, at)
	shares := slices.Clone(drawn)
	more, funds := a.spend.rooms(s, at.format8)
	if more == nil {
		return false
	}
	for i, most := range funds {
		if at.format8 && a.spend.sources[i].planned {
			shares[i] = min(shares[i], most)
		}
		backed := min(advanced[i], most) // the plan may have been cut
		shares[i], more[i] = shares[i]-advanced[i]+backed, max(more[i]-backed, 0)
	}
	short := a.spend.divide(more, shares)
	for i, src := range a.spend.sources {
		if src.planned { // a SPEND that ended there owes what it took of this hold
			owed := min(short, max(advanced[i]-funds[i], 0), s[src.books].lent)
			more[i], short, s[src.books].lent = more[i]+owed, short-owed, s[src.books].lent-owed
		}
	}
	more[len(more)-1] += short
	unpaid := a.n
	for i, src := range a.spend.sources {
		ofBalances, held := draw{amount: drawn[i] - advanced[i]}, s[src.key].heldUnder(c.joint.holdName)
		shares[i] = min(shares[i]+more[i], unpaid)
		paid := min(ofBalances.amount-held, max(shares[i]-advanced[i], 0)) // by a balance that has gone
		payable := min(s[src.key].value.plus(held).amount(), max(shares[i]-paid-advanced[i], 0))
		due := paid + src.useAllowance(s, shares[i]-paid, payable, at.format8, now)
		wasMissing := s[src.key].kind == missing
		a.book(s, i, due, ofBalances.amount-held, now)
		if s[src.key] = ofBalances.settleCounter(a, due, s[src.key], c.joint.holdName, now); due > 0 {
			s[src.key] = a.havingPaid(s[src.key], wasMissing, at.format8, now)
		}
		unpaid -= shares[i]
	}
	a.spend.repay(s)
	return a.showsSpent(s, true, shares, at.format8, now)
}
