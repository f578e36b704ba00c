package check

import (
	"cmp"
	"math"
	"strconv"
	"strings"
	"time"
)

// A plan is an entry like any key, which every SPEND that names it reads. That would join all its customers in one
// group. So a plan that was set before its first use, and never to anything else, is a constant instead.
//
// The model does not follow a change of calendar, whether of a plan or of a key.

// terms are what a plan says. A command that its PREFIX refuses never reaches the model.
type terms struct {
	allowance, overdraft int64
	calendar
}

type calendar struct {
	// every is DAY, WEEK, MONTH or a number of milliseconds.
	every string
	from  int64
	zone  string
}

func planKey(name string) string    { return planKeyPrefix + name }
func booksKey(key string) string    { return "\x00books " + key }
func advancesKey(key string) string { return "\x00advances " + key }

const planKeyPrefix = "\x00TH.PLAN "

// planIndex is what a whole recording says of its plans. A nil one knows nothing, which is enough to find a command's keys.
type planIndex struct {
	constant map[string]*terms
	// calendars has those of plans, and of the books that have been met so far.
	calendars map[string]calendar
	zones     map[string]*time.Location
}

func indexPlans(ops []Op) *planIndex {
	index := &planIndex{map[string]*terms{}, map[string]calendar{}, map[string]*time.Location{}}
	setBy, varies := map[string]int64{}, map[string]bool{}
	for c := range parsed(ops, func(op *Op) bool { return len(op.Args) > 0 && strings.EqualFold(op.Args[0], "TH.PLAN") }) {
		name, t := c.keys[0], c.clauses[0].actions[0].terms
		if first := index.constant[name]; t == nil || first != nil && *first != *t {
			varies[name] = true
		} else {
			index.constant[name], index.calendars[name], setBy[name] = t, t.calendar, min(cmp.Or(setBy[name], never), c.ret)
		}
	}
	var lastSet int64
	for _, at := range setBy {
		lastSet = max(lastSet, at)
	}
	for c := range parsed(ops, func(op *Op) bool { return len(setBy) > 0 && op.Call <= lastSet }) {
		for _, key := range c.keys[1:] {
			varies[key] = varies[key] || c.call <= setBy[key]
		}
	}
	for name := range index.constant {
		if varies[name] {
			delete(index.constant, name)
		}
	}
	return index
}

// parsed yields those of the chosen ops that may have run.
func parsed(ops []Op, chosen func(*Op) bool) func(func(*command) bool) {
	return func(yield func(*command) bool) {
		for i := range ops {
			if !chosen(&ops[i]) {
				continue
			}
			r := parseReply(ops[i].Reply)
			if c, err := parseCommand(&ops[i], r, nil); err == nil && !r.rejected() && !yield(c) {
				return
			}
		}
	}
}

// keeps reports whether a plan or some books have had no other calendar.
func (x *planIndex) keeps(key string, c calendar) bool {
	if x == nil {
		return true
	}
	if _, met := x.calendars[key]; !met {
		x.calendars[key] = c
	}
	if x.zones[c.zone] == nil {
		x.zones[c.zone], _ = time.LoadLocation(c.zone)
	}
	return x.calendars[key] == c && x.zones[c.zone] != nil
}

// plan parses what follows TH.PLAN.
func (p *parser) plan() action {
	if p.accept("DEL") {
		return action{verb: verbPlan, key: p.keyNamed(planKey(p.word()))}
	}
	p.failed = p.failed || !p.accept("SET")
	name, t := planKey(p.word()), &terms{calendar: calendar{every: "MONTH", from: 1, zone: "UTC"}}
	for p.more() {
		switch strings.ToUpper(p.word()) {
		case "ALLOWANCE":
			t.allowance = p.int()
		case "OVERDRAFT":
			t.overdraft = p.int()
		case "EVERY":
			t.every = strings.ToUpper(p.word())
		case "FROM":
			t.from = p.int()
		case "ZONE":
			t.zone = p.word()
		default:
			p.word()
		}
	}
	p.failed = p.failed || !p.plans.keeps(name, t.calendar)
	return action{verb: verbPlan, key: p.keyNamed(name), terms: t}
}

func (a *action) setPlan(e entry) (entry, bool) {
	if a.terms == nil {
		return entry{}, a.reply.isInt(bit(e.kind == plan))
	}
	return entry{fields: fields{kind: plan, terms: a.terms}}, a.reply.isText("OK")
}

// periodEnd is that of the period which has a time.
func (c calendar) periodEnd(ms float64, zone *time.Location) float64 {
	if length, err := strconv.ParseFloat(c.every, 64); err == nil {
		return (math.Floor(ms/length) + 1) * length
	}
	const step = 15 * time.Minute // every local midnight is on a quarter of an hour
	for at := time.UnixMilli(int64(ms)).In(zone).Truncate(step); ; at = at.Add(step) {
		if at.Hour() < 18 {
			at = at.Add(time.Duration(18-at.Hour()) * time.Hour)
		}
		if next := at.Add(step); next.Day() != at.Day() && c.beginsOn(next) {
			return float64(next.UnixMilli())
		}
	}
}

func (c calendar) beginsOn(day time.Time) bool {
	switch c.every {
	case "WEEK":
		return int64(day.Weekday()) == c.from%7
	case "MONTH":
		isLast := day.Add(36*time.Hour).Day() == 1
		return int64(day.Day()) == c.from || isLast && int64(day.Day()) < c.from
	}
	return true
}
