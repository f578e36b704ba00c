package check

import (
	"fmt"
	"slices"
)

// quietMs is how long a key that goes on refusing is not reported again.
const quietMs = 60_000

// cause is an action that an event may come from.
type cause struct {
	*action
	joint *joint
	when  span
	op    *Op
}

// firstRoom is no real command. It has the words of a SPEND, and answers what the first key could give.
const firstRoom = "\x00FIRST ROOM"

// Feed judges a reply to TH.EVENTS 0 that has the whole feed, against all the commands that came before it.
// Each event needs a command that can have caused it. Unless some were dropped, what replies showed must be among them.
func Feed(ops []Op, page string, options Options) error {
	causes, r := causesByKey(ops, float64(options.Tolerance)/1e6+1), parseReply(page)
	feed := r.field("events").items
	for i := range feed {
		if e := &feed[i]; !slices.ContainsFunc(causes[e.field("key").text], func(c cause) bool { return c.explains(e) }) {
			return fmt.Errorf("%w: nothing explains the event %s, that %s was %s", ErrWrong, e.field("id").text, e.field("key").text, e.field("kind").text)
		}
	}
	if err := judgeWhatWasLeft(ops, feed, causes, options); err != nil {
		return fmt.Errorf("with what the events say was left: %w", err)
	}
	if r.field("dropped").n == 1 {
		return nil
	}
	for key, own := range causes {
		for _, c := range own {
			kind, since := c.shows(own)
			tells := func(e reply) bool {
				return e.field("key").text == key && e.field("kind").text == kind && float64(e.field("time_ms").n) >= since &&
					(kind != "lapsed" || e.field("hold").text == c.joint.name)
			}
			if kind != "" && !slices.ContainsFunc(feed, tells) {
				return fmt.Errorf("%w: no event says that %s was %s, as a reply showed at %.0f", ErrWrong, key, kind, c.when.hi)
			}
		}
	}
	return nil
}

// judgeWhatWasLeft first takes a lost command to have run by the time of its event, which only leaves orders out.
// A look that may come at any later time is never due, so the search would find out only at the very end that it has passed it.
func judgeWhatWasLeft(ops []Op, feed []reply, causes map[string][]cause, options Options) (err error) {
	byItsTime := func(event *reply) int64 { return (event.field("time_ms").n+1)*1e6 + int64(options.Tolerance) }
	for _, lostUntil := range []func(*reply) int64{byItsTime, func(*reply) int64 { return never - 1 }} {
		looks := looksAtFirstKeys(feed, causes, lostUntil)
		if len(looks) == 0 {
			return nil
		}
		report := Recording(slices.Concat(ops, looks), options)
		if err = report.Err(); err == nil {
			return nil
		}
	}
	return err
}

// looksAtFirstKeys is for the refusals of SPENDs on several keys. No reply shows what their events
// say the first key had left. So each becomes a look at that key, at the time of a command that may have caused it.
func looksAtFirstKeys(feed []reply, causes map[string][]cause, lostUntil func(event *reply) int64) (looks []Op) {
	for i := range feed {
		e := &feed[i]
		possible := slices.DeleteFunc(slices.Clone(causes[e.field("key").text]), func(c cause) bool { return !c.explains(e) })
		if e.field("kind").text != "refused" || slices.ContainsFunc(possible, func(c cause) bool { return !c.showsFirstKey() || c.op.Format8 }) {
			continue
		}
		look := Op{Args: append([]string{firstRoom}, possible[0].spend.words...), Reply: Int(e.field("left").n), Call: never}
		for _, c := range possible {
			look.Call, look.Return = min(look.Call, c.op.Call), max(look.Return, c.op.Return, lostUntil(e)*bit(c.reply.lost()))
		}
		looks = append(looks, look)
	}
	return looks
}

func (c cause) showsFirstKey() bool { return c.spend != nil && len(c.spend.sources) > 1 }

func causesByKey(ops []Op, toleranceMs float64) map[string][]cause {
	causes := map[string][]cause{}
	for i := range ops {
		c, err := parseCommand(&ops[i], parseReply(ops[i].Reply), nil)
		if err != nil {
			continue // Recording reports it
		}
		for _, clause := range c.clauses {
			for j := range clause.actions {
				a := &clause.actions[j]
				causes[c.keys[a.key]] = append(causes[c.keys[a.key]], cause{a, clause.joint, span{float64(c.call)/1e6 - toleranceMs, float64(c.ret)/1e6 + toleranceMs}, c.op})
			}
		}
	}
	return causes
}

func (c cause) refusal() (kind string) {
	switch {
	case c.refusesARate():
		return "limited"
	case (c.verb == verbDebit || c.verb == verbReserve || c.spend != nil) && c.reply.refused():
		return "refused"
	}
	return ""
}

// holds returns the name and the life of a hold that the action may have opened or extended.
func (c cause) holds() (name string, lifeMs float64) {
	switch {
	case c.reply.refused() || c.has(flagUncharged):
	case c.verb == verbReserve:
		return c.hold, c.ms
	case (c.verb == verbDebit || c.verb == verbSpend) && c.joint != nil && !c.joint.closes:
		return c.joint.name, c.joint.lifeMs
	}
	return "", 0
}

func (c cause) explains(event *reply) bool {
	at, amount, left := float64(event.field("time_ms").n), event.field("amount").n, event.field("left").n
	during := func(s span) bool { return s.lo <= at && at <= s.hi }
	switch kind := event.field("kind").text; kind {
	case "refused", "limited":
		asked := amount == c.n || c.joint != nil && amount < c.n                  // a raise asks only for what it adds
		ofFirstKey := c.showsFirstKey() && 0 <= left && left <= c.reply.item(1).n // see looksAtFirstKeys
		return asked && during(c.when) && (c.reply.lost() || c.refusal() == kind && (kind == "limited" || ofFirstKey || c.reply.item(1).n == left))
	case "lapsed":
		name, lifeMs := c.holds()
		return name != "" && name == event.field("hold").text && during(c.when.plus(lifeMs))
	case "exhausted":
		return left <= 0 && !c.inert()
	case "threshold":
		return c.verb == verbSpend && !c.inert() && during(c.when) && 100*left <= event.field("limit").n*(100-event.field("percent").n)
	}
	return false
}

// shows returns the kind of event that the action's reply calls for, if any, and how early that can be.
func (c cause) shows(others []cause) (kind string, since float64) {
	wasHeld := func(o cause) bool {
		name, _ := o.holds()
		return name == c.joint.name && o.n > 0 && o.verb != verbSpend && o.when.hi < c.when.lo
	}
	switch {
	case c.reply.lost() || c.n == 0:
	case c.refusal() != "":
		return c.refusal(), c.when.lo - quietMs
	case c.joint != nil && c.joint.closes && c.joint.reply.refused() && slices.ContainsFunc(others, wasHeld):
		return "lapsed", 0
	case c.verb == verbDebit && c.joint == nil && !c.inert() && c.reply.item(1).n == 0 &&
		!slices.ContainsFunc(others, func(o cause) bool { name, _ := o.holds(); return name != "" }):
		return "exhausted", 0
	}
	return "", 0
}
