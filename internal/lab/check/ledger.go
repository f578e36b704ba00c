package check

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strconv"
)

// ledger is the recording of a counter that is only added to, debited and read,
// after at most one SET. Such a recording is arithmetic, and needs no search.
type ledger struct {
	key     string
	opening *command
	start   int64
	// direction is -1 if anything lowers the balance, and otherwise 1.
	direction int64
	// postings are in the order of their calls.
	postings []posting
	// foreign marks a key with other commands. If those were all lost, the
	// ledger may still give an order, but its failure to proves nothing.
	foreign, foreignLost bool
}

// posting is one command's effect on the balance.
type posting struct {
	*command
	delta int64
	// A sighted posting's reply tells the balance just before it.
	sighted bool
	saw     int64
}

// maxPosting keeps every sum over a ledger within 64 bits.
const maxPosting = 1 << 32

// judgeLedgers tries to settle the group by arithmetic alone.
func (g *group) judgeLedgers() (proved bool, violation *Finding) {
	ledgers := make([]ledger, len(g.keys))
	g.actions(func(c *command, a *action, slot int32) { ledgers[slot].post(c, a) })
	for slot := range ledgers {
		l := &ledgers[slot]
		if l.key = g.keys[slot]; l.foreign {
			continue
		}
		var order []*command
		if violation = l.checkBounds(); violation == nil {
			order, violation = l.chain()
		}
		if violation != nil && !l.foreignLost {
			return false, violation
		}
		if len(ledgers) == 1 && order != nil && g.replays(order) {
			return true, nil
		}
	}
	g.layRails(ledgers)
	return false, nil
}

func (l *ledger) post(c *command, a *action) {
	repeated := len(l.postings) > 0 && l.postings[len(l.postings)-1].command == c
	if a.verb == verbSet && a.flags == 0 && !c.lost && c.onceMs == 0 && l.opening == nil && len(l.postings) == 0 && abs(a.n) < 1<<60 {
		l.opening, l.start = c, a.n
		return
	}
	p, ok := postingOf(c, a)
	ok = ok && !repeated && c.onceMs == 0 && (l.opening == nil || l.opening.ret < c.call)
	switch {
	case ok:
		l.postings = append(l.postings, p)
	case c.lost:
		l.foreignLost = true
	default:
		l.foreign = true
	}
}

func postingOf(c *command, a *action) (posting, bool) {
	p, r := posting{command: c, sighted: !c.lost}, &a.reply
	switch {
	case a.has(flagVerdictOnly|flagMayRepeat|flagJoint) || c.garbled || abs(a.n) > maxPosting:
		return p, false
	case a.verb == verbAdd && r.isText("OK"):
		p.delta, p.sighted = a.n, false
	case a.verb == verbIncr && (r.lost() || r.kind == replyInt):
		p.delta, p.saw = a.n, r.n-a.n
	case a.verb == verbDebit && r.isVerdict(2):
		if !a.inert() {
			p.delta = -a.n
		}
		p.saw = r.item(1).n - p.delta
	case (a.verb == verbGet || a.verb == verbMGet) && (r.isNull() || r.kind == replyText):
		var err error
		if p.saw, err = strconv.ParseInt(cmp.Or(r.text, "0"), 10, 64); err != nil {
			return p, false
		}
	default:
		return p, false
	}
	return p, abs(p.saw) < 1<<60
}

func abs(n int64) int64 { return max(n, -n, ^n) }

// checkBounds holds each balance seen to what was certainly charged before it
// and what can have been. For a read after all else that is the promise that
// every acknowledged charge counts exactly once.
func (l *ledger) checkBounds() *Finding {
	byReturn := slices.Clone(l.postings)
	slices.SortFunc(byReturn, func(a, b posting) int { return cmp.Compare(a.ret, b.ret) })
	calledUp, calledDown := runningSums(l.postings)
	returnedUp, returnedDown := runningSums(byReturn)
	for _, p := range l.postings {
		if !p.sighted {
			continue
		}
		certain := sort.Search(len(byReturn), func(i int) bool { return byReturn[i].ret >= p.call })
		possible := sort.Search(len(l.postings), func(i int) bool { return l.postings[i].call > p.ret })
		lo := l.start + returnedUp[certain] + calledDown[possible] - min(p.delta, 0)
		hi := l.start + calledUp[possible] + returnedDown[certain] - max(p.delta, 0)
		if p.saw < lo || p.saw > hi {
			why := fmt.Sprintf("a command met a balance of %d, but counting each acknowledged charge once gives %d to %d", p.saw, lo, hi)
			return l.violation(why, p.command)
		}
	}
	return nil
}

func runningSums(postings []posting) (up, down []int64) {
	up, down = make([]int64, len(postings)+1), make([]int64, len(postings)+1)
	for i, p := range postings {
		up[i+1], down[i+1] = up[i]+max(p.delta, 0), down[i]+min(p.delta, 0)
	}
	return up, down
}

func (l *ledger) violation(why string, commands ...*command) *Finding {
	return &Finding{Key: l.key, Why: why, Ops: describe(commands...)}
}

// replays checks a proposed order of a one-key group against the definition, so
// that a pass never rests on the cleverness that proposed it.
func (g *group) replays(order []*command) bool {
	done := make([]bool, len(g.commands))
	s, latestCall := state{{}}, g.commands[0].call
	for _, c := range order {
		latestCall = max(latestCall, c.call)
		early := slices.ContainsFunc(c.after, func(earlier *command) bool { return !done[earlier.index] })
		outcomes, _ := c.step(s, g.now(c, c.ret))
		if early || done[c.index] || c.ret < latestCall || len(outcomes) == 0 {
			return false
		}
		s, done[c.index] = outcomes[0], true
	}
	return !slices.ContainsFunc(g.commands, func(c *command) bool { return !c.lost && !done[c.index] })
}
