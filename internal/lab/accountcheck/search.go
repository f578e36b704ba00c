package accountcheck

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"math"
	"slices"
	"strings"
	"time"
)

// A Verdict is what the search makes of a history.
type Verdict string

const (
	Held      Verdict = "held"      // an order explains it
	Wrong     Verdict = "wrong"     // none does
	Undecided Verdict = "undecided" // the search gave up
)

// A Finding is a verdict. Unless that is Held, it says where the search got stuck.
type Finding struct {
	Verdict Verdict
	Why     string
	// Ops are the last ones that were placed, and those that could have come next.
	Ops []string
}

// Options tune the search.
type Options struct {
	// Tolerance is how far the store's clock may be from the record's. It never loosens the order.
	Tolerance time.Duration
	// Patience is how often a search may ask the model without getting further.
	Patience int
	// Stop ends the search once it is closed.
	Stop <-chan struct{}
}

const (
	// maxRetreat is how many commands the search can take back. It keeps a state for each.
	maxRetreat = 2000
	// maxOpenCalls is where the model becomes too slow.
	maxOpenCalls = 2000
)

// Judge looks for an order of one customer's history, from an empty store on, and for a time of each
// command, at which the model gives every reply. A command that was answered before another was sent comes first.
//
// The store does not say when it ran a command. So some things are not judged: the dates at which periods start,
// the spells of refusals, whether a silence was an outage that postponed a lapse, and all about a bucket but that it grants no more than it can have had.
func Judge(history []Op, options Options) Finding {
	s, err := newSearch(history, options)
	if err != nil {
		return Finding{Verdict: Undecided, Why: err.Error()}
	}
	ahead, blind := foresightOf(s.answered), foresight{}
	var best Finding
	mostExplained := -1
	for _, cuts := range []shortCuts{
		// Nearly every history needs few lost commands in a row, and the long runs are where the time goes.
		{1, true, ahead, 0, 0}, {2, true, ahead, 0, 0},
		// Most outages show as a silence. To suppose one elsewhere too makes every retreat far longer.
		{2, true, ahead, math.MaxInt, second}, {1, true, ahead, 1, 0}, {2, true, ahead, 4, 0}, {math.MaxInt, true, ahead, 0, 0},
		// A bound makes the search turn back sooner, which helps if it went wrong long before it got stuck.
		{4, true, ahead, 0, 0},
		// Foresight is misled by a lost command that has deleted the customer.
		{2, true, blind, 0, 0}, {math.MaxInt, false, blind, 0, 0},
		// Few outages meet an open call and many lost commands too.
		{4, true, ahead, math.MaxInt, second}, {3, true, ahead, 1, 0}, {4, true, ahead, 2, 0}, {math.MaxInt, true, ahead, 1, 0}, {math.MaxInt, true, ahead, math.MaxInt, 0},
		{2, true, blind, math.MaxInt, 0}, {math.MaxInt, false, blind, math.MaxInt, 0},
	} {
		if cuts.outages > 0 && !s.outageMayMatter {
			continue
		}
		if s.run(cuts) {
			return Finding{Verdict: Held}
		}
		if !s.leftOut && s.exact {
			s.stuck.Verdict, s.stuck.Why = Wrong, "no order explains "+s.stuck.Why
			return s.stuck
		}
		if s.furthest >= mostExplained {
			best = s.stuck
			mostExplained = s.furthest
		}
	}
	best.Verdict, best.Why = Undecided, "the search gave up, having got as far as "+best.Why
	return best
}

// A step is an op that ran, or may have.
type step struct {
	Op
	order
	// earliest and latest are what the store's clock can have read, in milliseconds.
	earliest, latest int64
	// before was sent earlier on its connection.
	before *step
	mark   uint64 // the exclusive or of these stands for a set of steps
	placed bool
}

// shortCuts leave orders out, to find a likely one sooner.
type shortCuts struct {
	lostInARow int
	// skipIdleTime tries a lost command only soon after the command before it, or shortly before the next.
	skipIdleTime bool
	// ahead leaves out what later reads rule out, and names idle periods that are tried all the same.
	ahead foresight
	// outages is before how many steps an order may suppose one.
	outages int
	// leastSilence is for how long the customer must have been left alone before such a step, in milliseconds.
	leastSilence int64
}

// A search goes depth first, and remembers where it has failed.
type search struct {
	Options
	timing
	answered, lost []*step // by call
	// uses counts the steps that are not placed, by the ids and the lower levels that they name.
	uses map[key]int

	shortCuts
	// path has the steps that are placed, and states the model before each of them and after the last.
	path   []*step
	states []*Model
	// deadEnds has the signatures of states, by the set of steps that was placed.
	deadEnds map[uint64][]uint64
	// leftOut means that some order was not tried, so that a failure proves nothing.
	leftOut, gaveUp bool
	// outageMayMatter means that some search has come to calls that one could have postponed.
	outageMayMatter bool

	furthest int // the most answered steps that any order has explained
	stuck    Finding
}

var hashSeed = maphash.MakeSeed()

func newSearch(history []Op, options Options) (*search, error) {
	s := &search{Options: options, uses: map[key]int{}}
	last := map[uint64]*step{} // by connection
	for i, op := range slices.SortedStableFunc(slices.Values(history), func(a, b Op) int { return cmp.Compare(a.Call, b.Call) }) {
		o, wellFormed := parse(op.Words)
		switch {
		case DidNotRun(op.Reply), op.Reply == Lost && (!wellFormed || o.onlyReads() || op.Copy != nil), op.Reply == Err && !wellFormed:
			continue
		case !wellFormed || strings.HasSuffix(o.verb, "LIST"):
			return nil, fmt.Errorf("the search does not know this command: %v", op)
		}
		span := *cmp.Or(op.Copy, &Span{op.Call, op.Return})
		st := &step{Op: op, order: o, mark: maphash.Comparable(hashSeed, i),
			earliest: (span.From - int64(s.Tolerance)) / 1e6, latest: (span.To + int64(s.Tolerance)) / 1e6}
		if op.Reply == Lost {
			s.lost = append(s.lost, st)
		} else if s.answered = append(s.answered, st); op.Conn != 0 {
			st.before, last[op.Conn] = last[op.Conn], st
		}
		for _, name := range o.names() {
			s.uses[name]++
		}
	}
	s.timing = timingOf(slices.Concat(s.answered, s.lost))
	s.service = serviceOf(history)
	return s, nil
}

func (o order) onlyReads() bool {
	return strings.HasSuffix(o.verb, "GET") || strings.HasSuffix(o.verb, "LIST")
}

// names returns the id of a request, and the lower levels of a path.
func (o order) names() (names []key) {
	for _, level := range levels(o.path)[1:] {
		names = append(names, key{path: level})
	}
	if o.id != "" {
		names = append(names, key{o.path, o.id})
	}
	return names
}

func (s *search) run(cuts shortCuts) bool {
	s.shortCuts, s.states, s.deadEnds = cuts, []*Model{NewModel()}, map[uint64][]uint64{}
	s.leftOut, s.gaveUp, s.furthest, s.asked = false, false, -1, 0
	return s.extend(position{rest: s.answered})
}

// A position is how far an order has got.
type position struct {
	rest      []*step // has all answered steps that are not placed
	explained int
	set       uint64
	lostRun   int
	outages   int
}

func (s *search) state() *Model { return s.states[len(s.states)-1] }

// extend says whether the steps that are placed begin a whole order.
func (s *search) extend(at position) bool {
	for len(at.rest) > 0 && at.rest[0].placed {
		at.rest = at.rest[1:]
	}
	if len(at.rest) == 0 {
		return true
	}
	if known := s.deadEnds[at.set]; len(known) > 0 && slices.Contains(known, s.signature(s.state())) {
		return false
	}
	candidates := s.candidates(at.rest)
	isFurthest := at.explained > s.furthest
	if isFurthest {
		s.furthest, s.asked, s.stuck = at.explained, 0, Finding{}
	}
	if isFurthest && s.state().openCalls(s.customer) > maxOpenCalls {
		s.leftOut, s.gaveUp, s.stuck.Why = true, true, fmt.Sprint("over ", maxOpenCalls, " open calls")
		return false
	}
	if s.tryEach(candidates, at) {
		return true
	}
	if s.state() != nil && s.stuck.Why == "" {
		s.stuck = s.explain(candidates, at.rest)
	}
	if !s.givesUp() {
		s.deadEnds[at.set] = append(s.deadEnds[at.set], s.signature(s.state()))
	}
	return false
}

func (s *search) givesUp() bool {
	select {
	case <-s.Stop:
		s.gaveUp = true
	default:
		s.gaveUp = s.gaveUp || s.asked > s.Patience || s.state() == nil
	}
	s.leftOut = s.leftOut || s.gaveUp
	return s.gaveUp
}

// candidates returns the steps that can come next, the likeliest first.
func (s *search) candidates(rest []*step) (candidates []*step) {
	due := dueOf(rest)
	for _, st := range rest {
		if st.Call > due.Return {
			break
		}
		if !st.placed && (st.before == nil || st.before.placed) {
			candidates = append(candidates, st)
		}
	}
	slices.SortStableFunc(candidates, func(a, b *step) int { return cmp.Compare(a.Return, b.Return) })
	for _, st := range slices.Backward(s.lost) { // a lost command most likely ran soon after it was sent, or never
		if !st.placed && st.Call <= due.Return {
			candidates = append(candidates, st)
		}
	}
	return candidates
}

// dueOf returns the first to be answered of the steps that are not placed.
func dueOf(rest []*step) *step {
	due := rest[0]
	for i := 1; i < len(rest) && rest[i].Call <= due.Return; i++ {
		if !rest[i].placed && rest[i].Return < due.Return {
			due = rest[i]
		}
	}
	return due
}

func (s *search) tryEach(candidates []*step, at position) bool {
	due := dueOf(at.rest)
	within := window{latest: (due.Return + int64(s.Tolerance)) / 1e6, busyFrom: (due.Call - int64(s.Tolerance)) / 1e6, skipIdleTime: s.skipIdleTime, stops: s.ahead.starts}
	if due.Copy != nil { // it may have been taken at any moment of minutes
		within.busyFrom = within.latest
	}
	for _, st := range candidates {
		// What has changed nothing gains nothing by waiting, once its reply fits.
		if st.Copy != nil || st.Reply != Lost && changesNothing(st.order, st.Reply) {
			if outcomes, _ := s.outcomes(s.state(), st, within); slices.Contains(outcomes, s.state()) {
				return s.place(st, s.state(), at)
			}
		}
	}
	for _, st := range candidates {
		if st.Reply == Lost && at.lostRun >= s.lostInARow {
			s.leftOut = true
			break
		}
		if s.givesUp() {
			break
		}
		outcomes, skipped := s.outcomes(s.state(), st, within)
		s.leftOut = s.leftOut || skipped
		if s.tryOutcomes(st, outcomes, at) {
			return true
		}
	}
	return s.tryAfterOutage(candidates, within, at)
}

func (s *search) tryOutcomes(st *step, outcomes []*Model, at position) bool {
	due := dueOf(at.rest)
	for i, next := range outcomes {
		if outcomes[i] = nil; s.ahead.rulesOut(next.customers[s.customer], due) {
			s.leftOut = true // a lost command may delete the customer, and dates are not judged
		} else if !s.gaveUp && s.place(st, next, at) {
			return true
		}
	}
	return false
}

func (s *search) tryAfterOutage(candidates []*step, within window, at position) bool {
	at.outages++
	for _, st := range candidates {
		if s.state() == nil || len(s.delays(s.state(), st, within)) == 0 {
			continue
		}
		s.outageMayMatter = true
		isTooSoon := s.leastSilence > 0 && within.latestFor(st)-s.state().customers[s.customer].now < s.leastSilence
		if s.givesUp() || isTooSoon || at.outages > s.outages || st.Reply == Lost && at.lostRun >= s.lostInARow {
			s.leftOut = true
			continue
		}
		outcomes, skipped := s.outcomesAfterOutage(s.state(), st, within)
		s.leftOut = s.leftOut || skipped
		if s.tryOutcomes(st, outcomes, at) {
			return true
		}
	}
	return false
}

// place goes on with one more step, and takes it back if that leads nowhere.
func (s *search) place(st *step, next *Model, at position) bool {
	if at.set ^= st.mark; st.Reply == Lost {
		at.lostRun++
	} else {
		at.explained, at.lostRun = at.explained+1, 0
	}
	for _, name := range st.names() {
		if s.uses[name]--; s.uses[name] == 0 && next.customers[s.customer] != s.state().customers[s.customer] {
			next.customers[s.customer].forget(name)
		}
	}
	st.placed, s.path, s.states = true, append(s.path, st), append(s.states, next)
	if len(s.states) > maxRetreat {
		s.states[len(s.states)-1-maxRetreat] = nil
	}
	found := s.extend(at)
	st.placed, s.path, s.states = false, s.path[:len(s.path)-1], s.states[:len(s.states)-1]
	for _, name := range st.names() {
		s.uses[name]++
	}
	return found
}

// forget drops a receipt, or the usage of a lower level. That keeps the states small, once no command is left to ask for them.
func (c *customer) forget(name key) {
	if delete(c.receipts, name); name.name == "" {
		c.usage.forget(name.path)
		delete(c.usage.refilled, name.path)
	}
}

func (m *Model) openCalls(name string) int {
	if c := m.customers[name]; c != nil {
		return len(c.calls)
	}
	return 0
}

func (s *search) explain(candidates, rest []*step) Finding {
	due := dueOf(rest)
	f := Finding{Why: fmt.Sprintf("%v, for which the model has %v", due.Op, s.state().fork().do(due.earliest, due.order))}
	for _, st := range lastOf(s.path, 6) {
		f.Ops = append(f.Ops, "placed: "+st.Op.String())
	}
	for _, st := range candidates[:min(len(candidates), 12)] {
		f.Ops = append(f.Ops, "open:   "+st.Op.String())
	}
	return f
}
