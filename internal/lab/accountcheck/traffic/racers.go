package traffic

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/accountcheck"
)

// A flavour is what time does to a racer.
type flavour int

const (
	timeless flavour = iota // nothing: its periods turn only when they are changed
	lapsing                 // its calls, periods and promotions end within seconds
	bucketed                // it has buckets, and its terms never change
)

const (
	dayMs = 86_400_000
	// These keep a history within what the search can decide, and the records within a small store.
	maxInFlight, maxDoubts, maxOps = 8, 5, 600
	maxRacers, maxCrowded          = 1000, 6
	maxPayments, maxTiersOfARacer  = 12, 3
)

// lowerLevels has one that is never set.
var lowerLevels = []string{"/a", "/a/x", "/b"}

// A racer is a customer that every client sends to at once.
type racer struct {
	*Config
	name string
	flavour
	ops []accountcheck.Op

	calls    []call     // whose ids may still be sent again
	payments [][]string // as they were first sent
	tiers    []string   // that it has been given
	ids      int

	exists           bool // as far as the replies show
	left             int  // commands until the clients move on
	inFlight, doubts int
}

type call struct {
	path, id string
	began    time.Time
	// limited are the amounts with which it began, of the meters that may have limits.
	limited string
}

// racers has the clients race for the same few, and come back to old ones later.
type racers struct {
	all     []*racer
	active  [2]*racer
	crowded int
}

func (r *racer) isOpen() bool {
	return r.doubts <= maxDoubts && len(r.ops) < maxOps && r.inFlight+r.doubts < maxInFlight
}

// choose returns nil when there is no room for another, and none is open.
func (rs *racers) choose(config *Config) *racer {
	place := &rs.active[rand.N(len(rs.active))]
	if r := *place; r != nil && r.left > 0 && r.isOpen() {
		return r
	}
	open := slices.DeleteFunc(slices.Clone(rs.all), func(r *racer) bool { return !r.isOpen() })
	if len(rs.all) < maxRacers && rand.N(12) >= len(open) {
		open = []*racer{rs.create(config)}
	}
	if len(open) == 0 {
		return nil
	}
	*place = pick(open...)
	(*place).left = 20 + rand.N(100)
	return *place
}

func (rs *racers) create(config *Config) *racer {
	r, prefix := &racer{Config: config}, config.Prefix
	if config.Crowded != "" && rs.crowded < maxCrowded && rand.N(6) == 0 {
		rs.crowded, prefix = rs.crowded+1, config.Crowded
	}
	if r.name = fmt.Sprint(prefix, "racer", len(rs.all)); config.Timed {
		r.flavour = pick(timeless, timeless, lapsing, lapsing, bucketed)
	}
	rs.all = append(rs.all, r)
	return r
}

func (r *racer) next(depth int, tiers *tiers) errand {
	r.calls = slices.DeleteFunc(r.calls, func(c call) bool { return time.Since(c.began) > repeatsWithin })
	e := errand{file: r.file}
	for range depth {
		e.commands = append(e.commands, r.draw(tiers))
	}
	r.left, r.inFlight = r.left-depth, r.inFlight+depth
	return e
}

func (r *racer) file(ops []accountcheck.Op) {
	r.ops, r.inFlight = append(r.ops, ops...), r.inFlight-len(ops)
	for _, op := range ops {
		switch isRead := op.Words[1] == "GET"; {
		case op.Reply == accountcheck.Lost && !isRead:
			r.doubts++
		case isRead && isAnswer(op.Reply):
			r.exists = op.Reply != nil
		case op.Reply == "OK":
			r.exists = true
		}
	}
}

func (r *racer) reads() [][]string {
	reads := [][]string{get(r.name)}
	for _, level := range lowerLevels {
		reads = append(reads, get(r.name+level))
	}
	return reads
}

func (r *racer) path() string { return r.name + pick("", pick(lowerLevels...), pick(lowerLevels...)) }

func (r *racer) draw(tiers *tiers) []string {
	switch n := rand.N(100); {
	case n < 3 || !r.exists && n < 70:
		return r.setCustomer(tiers)
	case n < 18:
		return get(r.path())
	case n < 26 && r.flavour != bucketed:
		return r.administer()
	case n < 34:
		return r.payment()
	case n < 70 && len(r.calls) > 0:
		return r.followUp()
	case n < 76:
		return words("TH.CHARGE %s %s %s", r.path(), amounts(), pick("", "LEFT"))
	}
	r.ids++
	c := call{r.path(), fmt.Sprint("c", r.ids), time.Now(), limitedAmounts()}
	r.calls = append(r.calls[max(0, len(r.calls)-3):], c)
	return words(pick("TH.BEGIN %s %s %s", "TH.BEGIN %s %s %s", "TH.BEGIN %s %s %s LEFT", "TH.CHARGE %s ID %s %s"), c.path, c.id, c.limited+someUnits())
}

// followUp mostly ends a recent call, and otherwise raises or repeats it.
func (r *racer) followUp() []string {
	c := pick(r.calls...)
	const raise = "TH.BEGIN %s %s %s"
	form := pick("TH.END %s %s %s", "TH.END %s %s %s", "TH.END %s %s %s", "TH.END %s %s IFOPEN %s", raise, "TH.CHARGE %s ID %s %s")
	if form == raise && r.MayBeInFormat10 {
		return words("TH.BEGIN %s %s %s units %d", c.path, c.id, c.limited, rand.N(4))
	}
	return words(form, c.path, c.id, amounts())
}

func amounts() string { return limitedAmounts() + someUnits() }

func limitedAmounts() string {
	return fmt.Sprint("cost ", 1+rand.N(12), pick("", fmt.Sprint(" tokens ", rand.N(20))))
}

func someUnits() string { return pick("", "", " units 1") }

// setCustomer names all the terms that the search rests on, since any of these commands may be the one that makes the customer.
func (r *racer) setCustomer(tiers *tiers) []string {
	set := words("TH.ACCOUNT SET %s keep %d", r.name, r.keep().Milliseconds())
	switch r.flavour {
	case bucketed:
		return append(set, words("lease %d every %d allowance 100000 requests/second 30 tokens/minute 900", dayMs, 366*dayMs)...)
	case lapsing:
		set = append(set, words("lease 1000 every 2000 from %d", pick[int64](0, 0, 4e12-1000))...)
	default: // a new date starts a period
		set = append(set, words("lease %d every %d from %d", dayMs, 366*dayMs, (time.Now().UnixMilli()/dayMs-1-rand.Int64N(3))*dayMs)...)
	}
	if tiers.current != "" && len(r.tiers) < maxTiersOfARacer && !slices.Contains(r.tiers, tiers.current) {
		r.tiers = append(r.tiers, tiers.current)
	}
	if len(r.tiers) > 0 {
		set = append(set, "tier", r.tiers[len(r.tiers)-1])
	}
	return append(set, words("suspended - overdraft %d", pick(0, 20, 400))...)
}

func (r *racer) administer() []string {
	level := r.name + pick(lowerLevels[:2]...)
	draw := rand.N(8)
	if r.MayBeInFormat10 && 2 <= draw && draw <= 4 {
		return words("TH.ACCOUNT DEL %s", r.name+pick(lowerLevels...))
	}
	switch draw {
	case 0:
		return words("TH.ACCOUNT SET %s suspended %s", level, pick("yes", "-", "-"))
	case 1: // this makes a customer that has been deleted, so it names the same terms
		return words("TH.ACCOUNT SET %s keep %d lease %d suspended %s", r.name, r.keep().Milliseconds(), dayMs, pick("yes", "-", "-"))
	case 2: // a new period, without which a customer that has been used cannot be deleted
		return words("TH.ACCOUNT SET %s keep %d lease %d suspended yes from %d", r.name, r.keep().Milliseconds(), dayMs, (time.Now().UnixMilli()/dayMs-4-rand.Int64N(3))*dayMs+1000*rand.Int64N(2))
	case 3, 4:
		return words("TH.ACCOUNT DEL %s", pick(r.path(), level))
	}
	return words("TH.ACCOUNT SET %s %s %s", level, pick("tokens/period", "cost/day", "requests/period", "calls"), pick("-", fmt.Sprint(rand.N(300))))
}

// payment is mostly a repeat, once the ids are used up.
func (r *racer) payment() []string {
	i := rand.N(maxPayments)
	if i < len(r.payments) && rand.N(5) > 0 {
		return r.payments[i]
	}
	i = min(i, len(r.payments))
	second, expires := time.Now().Unix(), pick[int64](1000, 4e12, 4e12)
	if r.flavour == lapsing {
		expires = 1000 * (second + rand.Int64N(4))
	}
	if r.MayBeInFormat10 {
		expires = 4e12
	}
	payment := pick(words("TH.GRANT %s p%d %d", r.name, i, rand.N(200)-20), words("TH.GRANT %s p%d %d EXPIRES %d", r.name, i, rand.N(60), expires),
		words("TH.REFUND %s p%d %d", r.name, i, rand.N(30)))
	if i == len(r.payments) {
		r.payments = append(r.payments, payment)
	}
	return payment
}

// tiers are changed one after another, since a change that is in doubt stays so for every customer of its tier.
type tiers struct {
	ops []accountcheck.Op
	// current exists. It is empty until the first does.
	current string
	// changing is the name that changes go to, and changes is how many more it takes.
	changing       string
	changes, count int
	changedAt      time.Time
}

const (
	// A change is a barrier, and frequent ones would hide the faults of commands that pass none.
	changeEvery      = time.Second
	changesOfOneTier = 12
	maxTiers         = 900
)

func (ts *tiers) isDue() bool {
	return time.Since(ts.changedAt) > changeEvery && (ts.changes > 0 || ts.count < maxTiers)
}

func (ts *tiers) change(prefix string) errand {
	if ts.changes <= 0 {
		ts.count++
		ts.changing, ts.changes = fmt.Sprint(prefix, "tier", ts.count), changesOfOneTier
	}
	name := ts.changing
	if ts.changes--; rand.N(4) > 0 { // or else another client races it
		ts.changedAt = time.Now()
	}
	set := words("TH.TIER SET %s allowance %d", name, 100+rand.N(1000))
	if name == ts.current {
		set = append(set, pick(nil, words("members %s", pick(name, "-")), words("tokens/period %d", rand.N(3000)), words("calls %d", 3+rand.N(60)))...)
	}
	return errand{[][]string{set}, func(ops []accountcheck.Op) {
		switch ts.ops = append(ts.ops, ops...); {
		case name != ts.changing:
		case ops[0].Reply == "OK":
			ts.current = name
		case ops[0].Reply == accountcheck.Lost:
			ts.changes -= changesOfOneTier / 2
		}
	}}
}
