package accountcheck

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"maps"
	"math"
	"reflect"
	"slices"
	"sort"
	"strings"
)

// timing finds the times at which a command can have run.
//
// Time changes a customer only at moments that its state shows: when a period, a day, a lease or a promotion ends.
// Between two of those, the earliest time leaves the most choices to the commands that follow, and the fullest
// buckets. So only one time is tried in each stretch.
type timing struct {
	customer string
	buckets  bool
	service  service
	// No reply can show whether an end after the horizon was postponed.
	horizon int64
	// exact is false if some other time could explain more.
	exact bool
	asked int // how often the model has been
}

func timingOf(steps []*step) timing {
	t := timing{exact: true}
	keep, firstRequest, lastChange := int64(math.MaxInt64), int64(math.MaxInt64), int64(0)
	for _, st := range steps {
		t.customer = cmp.Or(t.customer, Customer(st.Words))
		t.buckets = t.buckets || slices.ContainsFunc(slices.Collect(maps.Keys(st.options)), isBucket)
		if st.verb == "ACCOUNT SET" && placeOf(st.path) == ofCustomer {
			keep = min(keep, st.options.number("keep", 30*second))
		}
		if st.Reply != Lost {
			t.horizon = max(t.horizon, st.latest)
		}
		if st.isRelease() {
			keep = min(keep, keepOfRelease)
		}
		if st.amounts != nil && st.Copy == nil {
			firstRequest = min(firstRequest, st.Call)
		} else if st.options != nil || st.verb == "ACCOUNT DEL" {
			lastChange = max(lastChange, st.Return)
		}
	}
	if lastChange > firstRequest || slices.ContainsFunc(steps, (*step).mayChangeTermsLate) {
		t.horizon = math.MaxInt64 // with a shorter lease, a later call's end may be nearer, and depend on theirs
	}
	// An earlier charge need not leave a fuller bucket if the rate changes.
	t.exact = !(t.buckets && lastChange > firstRequest) && !meetsTheEndOfAReceipt(steps, keep)
	return t
}

func (st *step) mayChangeTermsLate() bool {
	return st.Copy != nil || st.Reply == Lost && st.amounts == nil
}

// meetsTheEndOfAReceipt is true if an id comes again when the time of its first use decides whether it is still known.
func meetsTheEndOfAReceipt(steps []*step, keep int64) bool {
	firstUse := map[key]int64{}
	for _, st := range steps {
		if id := (key{st.path, st.id}); st.id != "" && (st.verb == "END" || st.verb == "CHARGE") && (firstUse[id] == 0 || st.earliest < firstUse[id]) {
			firstUse[id] = st.earliest
		}
	}
	return slices.ContainsFunc(steps, func(st *step) bool {
		first := firstUse[key{st.path, st.id}]
		return first != 0 && st.Reply != Lost && st.latest-first >= keep
	})
}

func isBucket(limit string) bool {
	_, per, _ := strings.Cut(limit, "/")
	return bucketSpans[per] != 0
}

// nextChange returns the first moment at which time alone changes a customer, or the end that a call would get.
func (c *customer) nextChange() int64 {
	next := (c.now/day + 1) * day
	if lease := c.term("lease", minute); c.exists() {
		next = min(next, c.wallet.end, (c.now/lease+1)*lease)
	}
	for _, open := range c.calls {
		next = min(next, open.end)
	}
	for _, p := range c.wallet.promotions {
		next = min(next, p.expires)
	}
	return next
}

// A window is the time that the command which is due leaves to the next step.
type window struct {
	latest, busyFrom int64
	skipIdleTime     bool
	stops            []int64 // are not skipped
}

func (w window) latestFor(st *step) int64 {
	if st.Copy != nil {
		return st.latest
	}
	return w.latest
}

// skipFrom returns the next time that is tried, if now is idle.
func (w window) skipFrom(now int64) int64 {
	if i, _ := slices.BinarySearch(w.stops, now); i < len(w.stops) {
		return min(w.stops[i], w.busyFrom-idleMargin)
	}
	return w.busyFrom - idleMargin
}

// idleMargin is longer than a call lasts under the shortest lease.
const idleMargin = 2500

// outcomes returns the states that a step can leave while it gives its reply, and whether some times were skipped.
// It returns m itself where the step changes nothing. A lost step must change something.
func (t *timing) outcomes(m *Model, st *step, within window) (states []*Model, skipped bool) {
	if strings.HasPrefix(st.verb, "TIER") {
		return t.outcomesOfTier(m, st), false
	}
	first, latest, unchangedUntil := st.earliest, within.latestFor(st), int64(math.MaxInt64)
	if c := m.customers[t.customer]; c != nil {
		first, unchangedUntil = max(first, c.now), c.nextChange()
	}
	for now := first; now <= latest; {
		end, next := unchangedUntil, m.fork()
		if now >= unchangedUntil || m.customers[t.customer] == nil {
			end = m.copyAt(t.customer, now).nextChange()
		}
		if st.expires > now {
			end = min(end, st.expires)
		}
		want := t.ask(next, now, st)
		if c := next.customers[t.customer]; c != m.customers[t.customer] {
			end = min(end, c.nextChange())
		}
		switch next, fits := t.fit(m, next, st, want, now, min(end-1, latest)); {
		case !fits:
		case st.Copy != nil || st.Reply == Err || changesNothing(st.order, st.Reply) && now < unchangedUntil:
			return []*Model{m}, false
		default:
			states = append(states, next)
		}
		if now = end; st.Reply == Lost && within.skipIdleTime && now > first+idleMargin && now < within.busyFrom-idleMargin {
			now, skipped = within.skipFrom(now), true
		}
	}
	return states, skipped
}

func (t *timing) outcomesOfTier(m *Model, st *step) []*Model {
	next := m.fork()
	want := t.ask(next, 0, st)
	switch changed := !reflect.DeepEqual(m.tiers, next.tiers); {
	case st.Reply != Lost && !reflect.DeepEqual(want, st.Reply), st.Reply == Lost && !changed:
		return nil
	case !changed:
		return []*Model{m}
	}
	if c := next.customers[t.customer]; c != nil { // so that nextChange goes by the new lease
		next.customers[t.customer] = next.copyAt(t.customer, c.now)
	}
	return []*Model{next}
}

func (t *timing) ask(m *Model, now int64, st *step) any {
	t.asked++
	return m.do(now, st.order)
}

// changesNothing is true of a reply which shows that its command has left all but the time as it was.
func changesNothing(o order, reply any) bool {
	return o.onlyReads() || reply == Err || reply == int64(0) || isRefusal(reply)
}

func isRefusal(reply any) bool {
	verdict, _ := reply.([]any)
	return len(verdict) >= 5 && verdict[0] == int64(0)
}

// fit says whether a step can have given its reply from now to last, between which time changes only the buckets
// and the waits. At now, it takes the model from before to after, and answers want.
func (t *timing) fit(before, after *Model, st *step, want any, now, last int64) (*Model, bool) {
	if t.buckets && isRefusal(want) && !changesNothing(st.order, st.Reply) {
		wait := int64(sort.Search(int(last-now+1), func(wait int) bool { return !isRefusal(t.ask(before.fork(), now+int64(wait), st)) }))
		if now += wait; now > last {
			return nil, false
		}
		after = before.fork()
		want = t.ask(after, now, st)
	}
	switch {
	case st.Reply == Lost:
		return after, !changesNothing(st.order, want) && t.signature(after) != t.signature(before.at(t.customer, now))
	case !isRefusal(st.Reply):
		return after, reflect.DeepEqual(t.blur(want), t.blur(st.Reply))
	case t.buckets && st.amounts != nil && (namesBucket(st.Reply) || namesBucket(want)):
		return before.at(t.customer, now), mayRefuse(before.copyAt(t.customer, now), st)
	}
	// The longest wait can be another at the end of the stretch, since that for holds is always the same.
	return after, t.refusesAlike(st, want, now) || isRefusal(want) && t.refusesAlike(st, t.ask(before.fork(), last, st), last)
}

// at returns the model with one customer's time moved on.
func (m *Model) at(name string, now int64) *Model {
	next := m.fork()
	if c := m.copyAt(name, now); c.exists() {
		next.customers[name] = c
	}
	return next
}

func namesBucket(reply any) bool {
	if !isRefusal(reply) {
		return false
	}
	limit, _ := reply.([]any)[1].(string)
	return isBucket(limit)
}

// mayRefuse asks of a refusal only that its limit is in force, and that it has the money right.
func mayRefuse(c *customer, st *step) bool {
	got, all := st.Reply.([]any), levels(st.path)
	limit, _ := got[1].(string)
	level, _ := got[2].(int64)
	inForce := limit == "money" || level >= 1 && level <= int64(len(all)) && c.terms(all[level-1])[limit] != ""
	return inForce && got[4] == c.available()
}

// refusesAlike compares a refusal with the model's at one time. The waits must end together.
func (t *timing) refusesAlike(st *step, want any, now int64) bool {
	if !isRefusal(want) || !reflect.DeepEqual(t.blur(want), t.blur(st.Reply)) {
		return false
	}
	wanted := want.([]any)[3].(int64)
	wait, _ := st.Reply.([]any)[3].(int64)
	ranAt := now + wanted - wait
	return wait == wanted || wait > 0 && wanted > 0 && st.earliest <= ranAt && ranAt <= st.latest
}

// blur returns a reply without what depends on the very millisecond.
func (t *timing) blur(reply any) any {
	switch reply := reply.(type) {
	case []any:
		if reply = slices.Clone(reply); isRefusal(reply) {
			reply[3] = nil
		}
		if len(reply) == 6 {
			left, _ := reply[5].([]any)
			reply[5] = left[:min(len(left), 2*int(flag(!t.buckets)))]
		}
		return reply
	case map[string]any:
		return blurReport(reply)
	}
	return reply
}

func blurReport(report map[string]any) any {
	report = without(report, "start", "refusals")
	if left, ok := report["left"].(map[string]any); ok {
		report["left"] = without(left, slices.DeleteFunc(slices.Collect(maps.Keys(left)), func(limit string) bool { return !isBucket(limit) })...)
	}
	if statements, ok := report["statements"].([]any); ok {
		report["statements"] = plainList(statements, blurStatement)
	}
	return report
}

func blurStatement(statement any) any {
	fields, _ := statement.(map[string]any)
	return without(fields, "start", "end")
}

func without(fields map[string]any, names ...string) map[string]any {
	fields = maps.Clone(fields)
	for _, name := range names {
		delete(fields, name)
	}
	return fields
}

// signature is the same for two states that no judged reply can tell apart.
func (t *timing) signature(m *Model) uint64 {
	var h maphash.Hash
	h.SetSeed(hashSeed)
	fmt.Fprint(&h, m.tiers)
	c := m.customers[t.customer]
	if c == nil {
		return h.Sum64()
	}
	w, payments := c.wallet, map[string]paymentTerms{}
	for id, p := range c.payments {
		payments[id] = p.terms
	}
	fmt.Fprint(&h, c.now, c.set, c.usage.today, c.usage.period, c.recorded(), c.calls, payments,
		w.totals, w.atStart, w.promotions, w.end, w.changed, plainList(lastOf(w.statements, 4), blurStatement))
	if t.buckets {
		fmt.Fprint(&h, c.usage.lacks, c.usage.refilled)
	}
	sum := h.Sum64()
	for id := range c.receipts {
		sum ^= maphash.Comparable(hashSeed, id)
	}
	return sum
}
