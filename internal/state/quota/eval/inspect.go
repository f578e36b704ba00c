package eval

import (
	"cmp"

	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/books"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/deadlines"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/meter"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// inspectedHolds is how many of a counter's deadlines TH.INSPECT lists.
//
// Its reply is longer than any other op's, and a Draft does not copy a counter's holds. So
// it may only stand alone, where it is a read that is never stored and never meets a runner.
const inspectedHolds = 10

// lookForInspection is what a read must do before inspect. It reports false if the answer
// moves with time, so that only a write can keep later commands from contradicting it.
func (e *Evaluator) lookForInspection(op *command.Op, c *record.Cell) (steady bool) {
	if c.Kind == record.KindBucket {
		return op.Limit == 0
	}
	if c.Kind == record.KindSliding {
		return !e.store.MeetsEndOfCount(c)
	}
	if e.meetsLapseOfAdvance(c) {
		return false
	}
	// A hold of nothing changes no balance when it lapses, but it leaves the list.
	return !e.store.Holds.MeetsEnd(c) && e.store.Holds.LookAt(c)
}

func (e *Evaluator) meetsLapseOfAdvance(c *record.Cell) bool {
	return !e.store.Rules.InspectsLapsedAdvances && c.Is(record.KindCounter) && e.store.Advances.MeetsEnd(c)
}

// inspect answers TH.INSPECT with a map, whose fields depend on the kind of value.
func (e *Evaluator) inspect(op *command.Op, c *record.Cell) {
	if e.meetsLapseOfAdvance(c) { // it is a write, then. A missing key takes less room for that than the lapsed hold has paid for.
		c.Change()
	}
	reply := startMap(&e.txn.Out)
	kind, use := e.txn.ShownKind(c).InspectedName(), e.planUseOf(c)
	if !c.Exists() && use.isAny() {
		kind = "books"
	}
	reply.text("kind", kind)
	reply.number("ttl_ms", int128.Of(c.TTL(command.KindPTTL)))
	switch {
	case c.Kind == record.KindCounter:
		reply.number("balance", c.Balance)
		e.inspectHolds(reply, c)
	case c.Kind.IsOpaque():
		reply.number("bytes", int128.Of(int64(e.txn.ShownBytes(c))))
	case c.Kind == record.KindWindow:
		reply.use(meter.WindowUse(op, c), op.Limit)
	case c.Kind == record.KindSliding:
		reply.use(meter.SlidingUse(c), op.Limit)
	case op.Limit > 0: // A missing key is a full bucket.
		b := meter.BucketOf(op)
		reply.number("remaining", int128.Of(b.Remaining(c)))
	}
	if use.isAny() {
		reply.number("held_of_plan", use.held)
	}
	if use.isAny() || c.Is(record.KindCounter) && !e.store.Rules.InspectsNoBooks { // an empty list tells no books from an earlier format
		reply.name("periods")
		e.txn.Out = command.AppendArray(e.txn.Out, len(use.periods))
		for _, p := range use.periods {
			e.txn.Out = p.AppendRow(e.txn.Out, use.at)
		}
	}
}

// planUse is what a key has used and holds under plans, as of a time.
type planUse struct {
	at      command.Time
	periods []books.Period
	held    int128.Int
}

func (u *planUse) isAny() bool { return len(u.periods) > 0 || u.held.Positive() }

// planUseOf goes by the key's own time, before which no command on it can run any more. So it need not
// record the command's for the end of a period, for which a key that has only books has no room.
func (e *Evaluator) planUseOf(c *record.Cell) (u planUse) {
	if e.store.Rules.InspectsNoBooks {
		return u
	}
	var key table.Key
	e.store.Hash(&key, record.SpaceOnce, command.AppendBooksID(nil, c.Key.Name))
	u.at = max(e.store.Clock, c.Last)
	u.periods = books.PeriodsAt(record.DecodeRemembered(e.store.Get(&key)), u.at)
	u.held = e.store.Deadlines.SumAfter(e.store.Advances.On(c.Key.Name), u.at)
	return u
}

// inspectHolds takes as many steps as the tree is deep, however many holds there are. It shows
// no names. The tree has none, and whoever knows a hold's name can settle it.
func (e *Evaluator) inspectHolds(reply mapReply, c *record.Cell) {
	trees, root := &e.store.Deadlines, c.Holds.Tree
	soonest, more := make([]deadlines.Tree, 0, inspectedHolds), false
	for n := range trees.After(root, c.Now) {
		if more = len(soonest) == inspectedHolds; more {
			break
		}
		soonest = append(soonest, n)
	}
	reply.number("held", trees.SumAfter(root, c.Now))
	reply.name("holds")
	e.txn.Out = command.AppendArray(e.txn.Out, len(soonest))
	for _, n := range soonest {
		item := startMap(&e.txn.Out)
		item.number("amount", n.Held())
		item.number("ttl_ms", int128.Of(record.CeilMs(n.Latest-c.Now)))
		item.number("count", int128.Of(int64(n.Count)))
	}
	reply.number("more_holds", int128.Of(record.OneIf(more)))
}

// mapReply appends a map of under 64 fields, whose size is therefore one byte and can grow in place.
type mapReply struct {
	out    *command.Reply
	sizeAt int
}

func startMap(out *command.Reply) mapReply {
	*out = command.AppendMap(*out, 0)
	return mapReply{out, len(*out) - 1}
}

// name starts a field. The caller appends its value.
func (r mapReply) name(name string) {
	(*r.out)[r.sizeAt] += 2
	*r.out = command.AppendBulk(*r.out, []byte(name))
}

func (r mapReply) text(name, value string) {
	r.name(name)
	*r.out = command.AppendBulk(*r.out, []byte(value))
}

// number spells out one that does not fit in 64 bits, as GET does.
func (r mapReply) number(name string, value int128.Int) {
	if n, fits := value.Int64(); fits {
		r.name(name)
		*r.out = command.AppendInt(*r.out, n)
	} else {
		r.text(name, value.String())
	}
}

// use describes a window. The limit is zero if none was given.
func (r mapReply) use(used, limit int64) {
	if r.number("used", int128.Of(used)); limit > 0 {
		r.number("remaining", int128.Of(max(limit-used, 0)))
	}
}

func describePlan(reply mapReply, name []byte, p *command.Plan) {
	reply.text("name", string(name))
	reply.number("allowance", int128.Of(p.Allowance))
	switch reply.text("every", p.Unit.String()); p.Unit {
	case command.Fixed:
		reply.number("period_ms", int128.Of(p.LengthMs))
	case command.Monthly, command.Weekly:
		reply.number("from", int128.Of(max(p.From, 1)))
		fallthrough
	default:
		reply.text("zone", cmp.Or(string(p.Zone.Name), "UTC"))
	}
	reply.number("overdraft", int128.Of(p.Overdraft))
	reply.text("prefix", string(p.Prefix))
	reply.name("alerts")
	*reply.out = command.AppendArray(*reply.out, len(p.Alerts))
	for _, percent := range p.Alerts {
		*reply.out = command.AppendInt(*reply.out, int64(percent))
	}
}
