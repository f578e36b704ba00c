package check

import (
	"slices"
	"strings"
)

// The rules of TH.HOLD and TH.CLOSE. The name is an id, whose entry lists what the hold has
// drawn from each key, or else is the receipt of its close. On a counter it has a hold, under a name that TH.SETTLE does not find.

// How long a receipt lasts without KEEP, and the least for which a lapsed hold is remembered.
const receiptMs, lapsedMs = 30_000, 30_000

// standing is whether a hold is open, and whether it goes by the rules of format 8.
type standing struct{ open, format8 bool }

// joint is what such a clause has besides its checks.
type joint struct {
	name string
	// holdName is what its counters know it by.
	holdName string
	// id indexes the command's keys.
	id     int32
	closes bool
	lifeMs float64
	// keys has the key of each check, and words all that follows the name and the life.
	keys, words []string
	reply       reply
	// advances has the entry of each check, or zero. A SPEND may be raised or closed as a DEBIT.
	advances []int32
}

// joint parses what follows TH.HOLD or TH.CLOSE.
func (p *parser) joint(r reply, closes bool) clause {
	j := &joint{name: p.word(), closes: closes, lifeMs: receiptMs, reply: r}
	if !closes || p.accept("KEEP") {
		j.lifeMs = float64(p.int())
	}
	if j.words = p.args; closes && r.refused() { // it is found that is 0, and all is charged
		r.items = append([]reply{{kind: replyInt, n: 1}}, r.items[1:]...)
	}
	c := p.all(r)
	for i := range c.actions {
		a := &c.actions[i]
		a.flags |= flagJoint
		j.keys, j.advances = append(j.keys, p.keys[a.key]), append(j.advances, 0)
		if a.needs() == counter && p.plans != nil && len(p.plans.calendars) > 0 {
			j.advances[i] = p.keyNamed(advancesKey(p.keys[a.key]))
		}
		p.failed = p.failed || !r.rejected() && (a.has(flagVerdictOnly) || a.verb != verbDebit && a.verb != verbSpend && a.verb != verbTake && a.verb != verbWindow && a.verb != verbSlide)
	}
	c.joint, j.id = j, p.keyNamed(onceKey(j.name))
	j.holdName = "\x00joint " + j.name
	return c
}

// runJoint is run for a TH.HOLD or a TH.CLOSE that has not failed. Its errors do not reach the model.
func (c *clause) runJoint(before state, now span) (after []state) {
	j, id := c.joint, before[c.joint.id]
	if j.reply.lost() {
		after = append(after, c.afterRefusal(before, now))
	}
	switch {
	case id.kind == receipt:
		if j.closes && slices.Equal(j.words, id.joint.words) && id.joint.reply.mayBe(j.reply) {
			after = append(after, before)
		}
		return after
	case id.kind == onceID, id.kind == jointHold && !c.hasKeysOf(id):
		return after
	}
	for _, at := range [...]standing{{true, false}, {false, false}, {true, true}, {false, true}} {
		if !c.mayGoBy(at.format8, id) || !c.mayFind(at.open, before, now) {
			continue
		}
		step := c.raise
		if j.closes {
			step = c.close
		}
		if s, ok := step(before, at, now); ok {
			after = append(after, s)
		}
	}
	return after
}

// mayBe reports whether a reply, which may be lost, can have been the other.
func (r reply) mayBe(o reply) bool {
	return r.lost() || r.kind == o.kind && r.n == o.n && r.text == o.text && slices.EqualFunc(r.items, o.items, reply.mayBe)
}

func (c *clause) hasKeysOf(id entry) bool {
	for i, key := range c.joint.keys {
		if id.drawOn(key).kind != c.actions[i].needs() {
			return false
		}
	}
	return len(id.draws) == len(c.actions)
}

// mayFind reports whether the hold can be open now, or can be not open. It lapses on all its keys at once.
func (c *clause) mayFind(open bool, s state, now span) bool {
	id := s[c.joint.id]
	if id.kind == missing {
		return !open
	}
	for _, e := range s {
		_, held := e.findHold(c.joint.holdName)
		if _, lapsed := e.findClosing(lapseMark(c.joint.holdName)); open && lapsed || !open && held {
			return false
		}
	}
	return open && now.lo <= id.lapses.hi || !open && now.hi >= id.lapses.lo
}

// A counter notes a joint hold's lapse among its closings, to tell it from a hold that went with a deleted counter.
func lapseMark(name string) string { return "\x00lapsed " + name }

// lapse is release for a hold whose time is up.
func (e entry) lapse(h hold) entry {
	if at, marked := e.findClosing(lapseMark(h.name)); h.joint && !marked {
		e.closed = slices.Insert(slices.Clone(e.closed), at, closing{name: lapseMark(h.name)})
	}
	return e.release(h)
}

// splitsJointHold reports that a joint hold has just lapsed on one of two counters, and not on the other.
func splitsJointHold(before, aged state, one, other int) bool {
	if len(aged[one].holds) == len(before[one].holds) && len(aged[other].holds) == len(before[other].holds) {
		return false // and a hot key's holds need not be searched
	}
	return aged[one].kind == counter && aged[other].kind == counter && slices.ContainsFunc(before[one].holds, func(h hold) bool {
		at, shared := before[other].findHold(h.name)
		_, onOne := aged[one].findHold(h.name)
		_, onOther := aged[other].findHold(h.name)
		return h.joint && shared && before[other].holds[at].deadline == h.deadline && onOne != onOther
	})
}

// withoutJoint gives back what a counter holds under the name, and forgets that it may have lapsed.
func (e entry) withoutJoint(name string) (_ entry, held int64) {
	if at, marked := e.findClosing(lapseMark(name)); marked {
		e.closed = slices.Delete(slices.Clone(e.closed), at, at+1)
	}
	if at, open := e.findHold(name); open {
		return e.release(e.holds[at]), e.holds[at].amount
	}
	return e, 0
}

// drawOf is what the hold has drawn for one check. A lapse has given a counter's back.
func (c *clause) drawOf(check int, s state, open bool) draw {
	d := s[c.joint.id].drawOn(c.joint.keys[check])
	if d.kind = c.actions[check].needs(); d.kind == counter && !open {
		d.amount = 0
	}
	return d
}

// raise runs a TH.HOLD, taking a lost verdict to be a grant.
func (c *clause) raise(before state, at standing, now span) (state, bool) {
	j, s, open := c.joint, slices.Clone(before), at.open
	end := now.plus(j.lifeMs)
	if open {
		end = end.later(before[j.id].lapses)
	}
	id := entry{fields: fields{kind: jointHold, mortal: true, deadline: end.plus(lapsedMs), lapses: end, format8: at.format8}}
	for i, a := range c.actions {
		if a.spend != nil {
			draws, ok := c.raiseSpend(i, s, at, end, now)
			if id.draws = append(id.draws, draws...); !ok {
				return nil, false
			}
		}
		if a.verb == verbSpend {
			continue
		}
		d := c.drawOf(i, before, open)
		a.n = max(a.n-d.amount, 0)
		e, ok := a.apply(s[a.key], now)
		if a.n == 0 && (open || d.amount > 0) {
			ok = a.showsAsGranted(e, now)
		}
		if !ok {
			return nil, false
		}
		if d.kind == counter {
			e = a.holdingMore(e, hold{j.holdName, a.n, end, true}, at.format8, now)
		} else if !at.format8 {
			roundingMs := 1000.0
			if e.deadline.hi-end.lo > 97*86_400_000 { // from where the store counts hours
				roundingMs *= 3600
			}
			id.deadline = id.deadline.later(span{e.deadline.lo, e.deadline.hi + roundingMs})
		}
		s[a.key] = d.add(&a, e, j, now)
		id.draws = append(id.draws, d)
	}
	for _, advances := range j.advances {
		if advances != 0 {
			s[advances] = c.actions[0].holdingMore(s[advances], hold{j.holdName, 0, end, true}, false, now)
		}
	}
	if c.reply.refused() {
		return c.afterRefusal(before, now), true
	}
	slices.SortFunc(id.draws, func(a, b draw) int { return strings.Compare(a.key, b.key) })
	s[j.id] = id
	return s, true
}

// holdingMore adds an amount that has just been debited to the counter's hold of that name.
func (a *action) holdingMore(e entry, more hold, format8 bool, now span) entry {
	longHold := a.aboutToHold(e, more.deadline, now).longHold
	borrowed := e.borrowed || format8 && more.amount > 0 && e.value.hi < 0
	e, held := e.withoutJoint(more.name)
	e.borrowed = borrowed
	if more.amount += held; more.amount > 0 {
		at, _ := e.findHold(more.name)
		e.value, e.holds = e.value.plus(-held), slices.Insert(slices.Clone(e.holds), at, more)
		e.longHold = longHold
		e = a.keepingDebt(e, now)
	}
	return e
}

// close runs a TH.CLOSE that is no repeat.
func (c *clause) close(before state, at standing, now span) (state, bool) {
	j, s, open := c.joint, slices.Clone(before), at.open
	advanced := make([]int64, len(c.actions))
	for i, advances := range j.advances {
		if advances != 0 {
			s[advances], advanced[i] = s[advances].withoutJoint(j.holdName)
		}
	}
	for i, a := range c.actions {
		if !a.suits(s[a.key].kind) || a.spend != nil && !c.closeSpend(i, s, at, advanced[i:], now) {
			return nil, false
		}
		if a.verb == verbSpend {
			continue
		}
		switch d := c.drawOf(i, before, open); d.kind {
		case counter:
			d.amount -= advanced[i]
			s[a.key] = d.settleCounter(&a, a.n, s[a.key], j.holdName, now)
		case window:
			s[a.key] = d.settleWindow(&a, s[a.key], now)
		case sliding:
			s[a.key] = d.settleSliding(&a, s[a.key], at.format8, now)
		default:
			s[a.key] = d.settleBucket(&a, s[a.key], at.format8, now)
		}
		if !a.showsAsGranted(s[a.key], now) {
			return nil, false
		}
	}
	s[j.id] = entry{fields: fields{kind: receipt, mortal: true, deadline: now.plus(j.lifeMs), joint: j}}
	found := j.reply.item(0)
	return s, found.isInt(bit(open))
}
