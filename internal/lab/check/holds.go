package check

import (
	"math"
	"slices"
	"strings"
)

// The rules for a hold's name that is reserved more than once. While the hold is open, a reserve is a
// repeat, and so is a TH.ALL whose reserves all are. Once it is settled, even unopened, a reserve is an error.

// closedMs is the least time for which a settled hold's name opens nothing. There is no
// most, since that goes by a clock which stands still while the cluster has no majority.
const closedMs = 10_000

// closing is a settled hold. It stays with its key's entry whatever becomes of the value.
type closing struct {
	name string
	// until is the earliest time at which the name can open a hold again.
	until float64
}

func (r *reply) closedHold() bool {
	return r.kind == replyError && strings.HasPrefix(r.text, "ERR the hold was settled already")
}

// markReusedHolds flags what these rules can apply to. A hot key has too many other names to remember.
func markReusedHolds(commands []*command) {
	type name struct{ key, hold string }
	reserves := map[name]int{}
	answered := map[name]int64{}
	for _, c := range commands {
		for _, a := range c.actions {
			if n := (name{c.keys[a.key], a.hold}); a.verb == verbReserve {
				reserves[n]++
				answered[n] = max(answered[n], c.ret)
			}
		}
	}
	for _, c := range commands {
		for _, a := range c.actions {
			if n := (name{c.keys[a.key], a.hold}); a.verb == verbSettle && c.call <= answered[n] && (a.reply.lost() || a.reply.refused()) {
				reserves[n]++ // it may have come before the only one
			}
		}
	}
	for _, c := range commands {
		for whole, a := range c.actions {
			if a.hold == "" || reserves[name{c.keys[a.key], a.hold}] < 2 {
				continue
			}
			a.flags |= flagReused | format7Flag(c.op)
			for i := range whole.actions {
				if whole.form == formAll {
					whole.actions[i].flags |= flagMayRepeat
				}
			}
		}
	}
}

// actions yields each action of the command, with its clause.
func (c *command) actions(yield func(*clause, *action) bool) {
	for i := range c.clauses {
		for j := range c.clauses[i].actions {
			if !yield(&c.clauses[i], &c.clauses[i].actions[j]) {
				return
			}
		}
	}
}

func (e entry) findClosing(name string) (int, bool) {
	return slices.BinarySearchFunc(e.closed, name, func(c closing, name string) int { return strings.Compare(c.name, name) })
}

// closedAfter lists the key's settled holds after an action that has taken it from one entry to another.
func (a *action) closedAfter(before, after entry, now span) []closing {
	if !a.has(flagReused) {
		return before.closed
	}
	at, wasClosed := before.findClosing(a.hold)
	switch {
	case len(after.holds) > len(before.holds) && wasClosed:
		return slices.Delete(slices.Clone(before.closed), at, at+1)
	case a.verb == verbSettle && !wasClosed:
		until := now.lo + closedMs
		if a.has(flagFormat7) || a.has(flagFormat8) && len(after.holds) == len(before.holds) {
			until = math.Inf(-1)
		}
		return slices.Insert(slices.Clone(before.closed), at, closing{a.hold, until})
	}
	return before.closed
}

// meetsClosedHold reports whether the action reserves under a name that may be closed, and whether that is certain.
func (a *action) meetsClosedHold(e entry, now span) (may, must bool) {
	at, closed := e.findClosing(a.hold)
	may = closed && a.verb == verbReserve
	return may, may && now.hi < e.closed[at].until
}

func (c *clause) mayMeetClosedHold(s state, now span) bool {
	return slices.ContainsFunc(c.actions, func(a action) bool {
		may, _ := a.meetsClosedHold(s[a.key], now)
		return may
	})
}

// repeats reports whether the clause may be a TH.ALL that is a repeat as a whole, and whether that is certain.
func (c *clause) repeats(s state) (may, must bool) {
	if len(c.actions) == 0 || !c.actions[0].has(flagMayRepeat) {
		return false, false
	}
	must = !c.reservesElsewhere
	for _, a := range c.actions {
		if a.verb != verbReserve {
			continue
		}
		if at, open := s[a.key].findHold(a.hold); !open || s[a.key].holds[at].amount < a.n {
			return false, false
		}
		must = must && !a.has(flagFormat7)
	}
	return true, must
}

func (r *reply) partialRepeat() bool {
	return r.kind == replyError && strings.HasPrefix(r.text, "ERR only some reserves repeat")
}

// repeatsInPart reports a TH.ALL that has a repeat of an open hold, a reserve that is none, and another charge.
func (c *clause) repeatsInPart(s state) bool {
	var repeat, other, charge bool
	for _, a := range c.actions {
		if a.verb != verbReserve {
			charge = charge || a.n != 0
		} else if at, open := s[a.key].findHold(a.hold); open && a.n <= s[a.key].holds[at].amount {
			repeat = true
		} else {
			other = true
		}
	}
	return repeat && other && charge
}

// answersAsRepeat checks that every check was granted, and shows its key as a look would.
func (c *clause) answersAsRepeat(s state, now span) bool {
	return !c.reply.refused() && !slices.ContainsFunc(c.actions, func(a action) bool { return !a.showsAsGranted(s[a.key], now) })
}

// showsAsGranted checks the same of one check.
func (a action) showsAsGranted(e entry, now span) bool {
	if a.n = 0; a.needs() == counter {
		return a.suits(e.kind) && a.reports(true, e)
	}
	_, fits := a.apply(e, now)
	return fits && !a.reply.refused()
}
