package check

import "slices"

// state is the entries of one command's keys, in the order of command.keys.
type state []entry

func (s state) equal(o state) bool { return slices.EqualFunc(s, o, entry.equal) }

func (s state) with(key int32, e entry) state {
	s = slices.Clone(s)
	s[key] = e
	return s
}

// maxOutcomes caps the ways in which one command's keys may have aged.
const maxOutcomes = 1024

// step lists the states that the command can leave, given its reply. There are
// several when a deadline may or may not have passed, and none if the reply is
// wrong. complete is false if the list was cut short.
func (c *command) step(before state, now span) (after []state, complete bool) {
	if c.garbled {
		return nil, true
	}
	starts, complete := c.age(before, now)
	for _, s := range starts {
		after = append(after, c.runWhole(s.withDebtsReviewed(), now)...)
		complete = complete && c.listsAllRefunds(s)
	}
	if c.mayFindOldDebts {
		after = c.withOldDebtsFound(after)
	}
	if c.inFormat10 == nil {
		return after, complete
	}
	for _, s := range starts {
		for _, old := range c.inFormat10.runWhole(s, now) {
			if !slices.ContainsFunc(after, old.equal) {
				after = append(after, old)
			}
		}
	}
	return after, complete
}

func (c *command) runWhole(s state, now span) []state {
	if c.onceMs > 0 {
		return c.runOnce(s, now)
	}
	return c.run(s, now)
}

func (c *command) age(before state, now span) (states []state, complete bool) {
	states, complete = []state{before}, true
	for key, e := range before {
		if !e.mortal && len(e.holds) == 0 && e.parked != parkedAhead || e.kind == bucket && c.refills(int32(key), e, now) {
			continue
		}
		options, all := e.aged(now)
		var next []state
		for _, s := range states {
			for _, option := range options {
				if aged := s.with(int32(key), option); atOneMoment(before, aged, key) {
					next = append(next, aged)
				}
			}
		}
		complete = complete && all && len(next) <= maxOutcomes
		states = next[:min(len(next), maxOutcomes)]
	}
	return states, complete
}

// atOneMoment reports whether one time can have ended or spared both this key and each
// counter before it. None ends a counter and spares one that expires no later.
func atOneMoment(before, aged state, key int) bool {
	contradicts := func(ended, spared int) bool {
		return aged[ended].kind == missing && aged[spared].kind == counter && aged[spared].mortal &&
			before[ended].kind == counter && before[ended].deadline.lo >= before[spared].deadline.hi
	}
	for other := range key {
		if contradicts(key, other) || contradicts(other, key) || splitsJointHold(before, aged, key, other) {
			return false
		}
	}
	return true
}

// refills reports that the command only takes from this bucket, and so allows
// for refilling by itself. But a full bucket must be gone before its rate changes.
func (c *command) refills(key int32, e entry, now span) bool {
	full := now.lo > e.deadline.hi
	for i := range c.clauses {
		for j := range c.clauses[i].actions {
			if a := &c.clauses[i].actions[j]; a.key == key && (a.needs() != bucket || full && a.tokenMs() != e.shape) {
				return false
			}
		}
	}
	return true
}

func (c *command) runOnce(s state, now span) []state {
	id := int32(len(s) - 1)
	if first := s[id].first; first != nil {
		repeat := slices.Equal(first.op.Args[3:], c.op.Args[3:]) && (first.lost || first.op.Reply == c.op.Reply)
		if repeat || c.lost {
			return []state{s}
		}
		return nil
	}
	remembered := entry{fields: fields{kind: onceID, mortal: true, deadline: now.plus(c.onceMs), first: c}}
	after := c.run(s.with(id, remembered), now)
	if c.clauses[0].reply.failed() {
		// The interface does not say whether an error uses up the id.
		after = append(after, c.run(s, now)...)
	}
	return after
}

func (c *command) run(s state, now span) []state {
	states := c.clauses[0].run(s, now)
	for i := 1; i < len(c.clauses); i++ {
		var next []state
		if slices.ContainsFunc(c.clauses[i-1].actions, action.setsDate) {
			states = c.ageAll(states, now)
		}
		for _, s := range states {
			next = append(next, c.clauses[i].run(s, now)...)
		}
		states = next
	}
	return states
}

// setsDate reports an action whose deadline may have passed already, so that
// the key is gone for the rest of its transaction.
func (a action) setsDate() bool {
	return a.has(flagAbsolute) || a.verb == verbSlide && a.has(flagJoint)
}

func (c *command) ageAll(states []state, now span) (out []state) {
	for _, s := range states {
		aged, _ := c.age(s, now) // step has found out whether that is all.
		out = append(out, aged...)
	}
	return out
}

func (c *clause) run(before state, now span) []state {
	if c.reply.failed() {
		if c.reply.wrongType() && c.meetsWrongType(before) || c.reply.closedHold() && c.mayMeetClosedHold(before, now) ||
			c.reply.partialRepeat() && c.repeatsInPart(before) {
			return []state{before}
		}
		return nil
	}
	if c.joint != nil {
		return c.runJoint(before, now)
	}
	var out []state
	mayRepeat, mustRepeat := c.repeats(before)
	if mayRepeat && (c.reply.lost() || c.answersAsRepeat(before, now)) || c.reply.lost() && c.mayMeetClosedHold(before, now) {
		out = append(out, before)
	}
	if mustRepeat {
		return out
	}
	if c.isRefund(before) {
		return append(out, c.actions[0].refund(before, now)...)
	}
	ok := true
	for _, format8 := range [...]bool{false, true} {
		if format8 && (len(c.actions) == 0 || !c.actions[0].has(flagFormat8)) {
			break
		}
		after, fits := c.apply(before, format8, now)
		if fits && !slices.ContainsFunc(out, after.equal) {
			out = append(out, after)
		}
		ok = ok && fits
	}
	// With its reply lost, a clause that could not have been granted was
	// refused, and one that hangs on the exact time may have been.
	if c.reply.lost() && (!ok || slices.ContainsFunc(c.actions, action.hangsOnTime) || c.hangsOnFormat()) {
		out = append(out, c.afterRefusal(before, now))
	}
	return out
}

func (a action) hangsOnTime() bool {
	return a.verb == verbTake || a.verb == verbThrottle || a.verb == verbWindow || a.verb == verbSlide || a.has(flagGT|flagLT)
}

func (c *clause) meetsWrongType(s state) bool {
	for i := range c.actions {
		a := &c.actions[i]
		if !a.suits(s[a.key].kind) {
			return true
		}
		for j := range c.actions[:i] {
			if earlier := &c.actions[j]; earlier.key == a.key && !a.suits(earlier.needs()) {
				return true
			}
		}
	}
	return false
}

// apply runs the actions, taking a lost verdict to be a grant.
func (c *clause) apply(before state, format8 bool, now span) (state, bool) {
	if !format8 && c.repeatsInPart(before) {
		return nil, false
	}
	s, existed := before, int64(0)
	for i := range c.actions {
		a := &c.actions[i]
		if a.spend != nil {
			var ok bool
			if s, ok = a.spendNow(s, format8, now); !ok {
				return nil, false
			}
		}
		if s[a.key].kind != missing {
			existed++
		}
		e, ok := a.apply(s[a.key], now)
		if !ok {
			return nil, false
		}
		e.closed = a.closedAfter(s[a.key], e, now)
		s = s.with(a.key, e)
	}
	if c.form == formAll && c.reply.refused() || len(c.actions) == 1 && c.actions[0].refusesARate() {
		return c.afterRefusal(before, now), true
	}
	return s, c.form != formCount || c.reply.isInt(existed)
}

// needs is the kind of entry that the action works on, or missing for any.
func (a *action) needs() kind {
	switch a.verb {
	case verbTake, verbThrottle:
		return bucket
	case verbWindow:
		return window
	case verbSlide:
		return sliding
	case verbAdd, verbIncr, verbDebit, verbSpend, verbReserve, verbSettle, verbGet, verbGetDel, verbExpire, verbPersist:
		return counter
	}
	if a.has(flagGet) {
		return counter
	}
	return missing
}

func (a *action) suits(k kind) bool { return k == missing || a.needs() == missing || a.needs() == k }

// apply gives the entry that the action leaves, and whether its reply fits.
func (a *action) apply(e entry, now span) (entry, bool) {
	if !a.suits(e.kind) {
		return e, false
	}
	if a.has(flagGet) && (a.verb == verbExpire || a.verb == verbPersist) {
		return a.getEx(e, now)
	}
	switch a.verb {
	case verbAdd:
		return a.add(e), a.reply.isText("OK")
	case verbIncr:
		e = a.add(e)
		total, fits := e.value.int64()
		return e, fits && a.reply.isInt(total)
	case verbDebit, verbReserve:
		return a.debit(e, now)
	case verbSettle:
		return a.settle(e, now)
	case verbTake, verbThrottle:
		return a.take(e, now)
	case verbWindow:
		return a.window(e, now)
	case verbSlide:
		return a.slide(e, now)
	case verbGet, verbMGet:
		return e, e.readsAs(&a.reply)
	case verbGetDel:
		return entry{}, e.readsAs(&a.reply)
	case verbSet, verbSetNX:
		return a.set(e, now)
	case verbDel:
		return entry{}, true
	case verbType:
		return e, a.reply.lost() || a.reply.kind == replyText && (a.reply.text == "none") == (e.kind == missing)
	case verbExpire:
		return a.expire(e, now)
	case verbTTL:
		return e, a.ttl(e, now)
	case verbPersist:
		return a.persist(e)
	case verbPlan:
		return a.setPlan(e)
	case verbInspect:
		return e, a.describes(e, now)
	}
	return e, true
}
