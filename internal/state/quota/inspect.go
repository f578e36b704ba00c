package quota

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// inspectedHolds is how many of a counter's deadlines TH.INSPECT lists.
//
// Its reply is longer than any other op's, and a Draft does not copy a counter's holds. So
// it may only stand alone, where it is a read that is never stored and never meets a runner.
const inspectedHolds = 10

// lookForInspection is what a read must do before inspect. It reports false if the answer
// moves with time, so that only a write can keep later commands from contradicting it.
func (e *evaluator) lookForInspection(op *command.Op, c *cell) (steady bool) {
	if c.kind == EntryBucket {
		return op.Limit == 0
	}
	if c.kind == EntrySliding {
		return !e.meetsEndOfCount(c)
	}
	// A hold of nothing changes no balance when it lapses, but it leaves the list.
	return !e.meetsEndOfHold(c) && e.lookAtHolds(c)
}

// inspect answers TH.INSPECT with a map, whose fields depend on the kind of value.
func (e *evaluator) inspect(op *command.Op, c *cell) {
	reply := startMap(&e.out)
	kind, use := e.shownKind(c).inspectedName(), e.planUseOf(c)
	if !c.exists() && use.isAny() {
		kind = "books"
	}
	reply.text("kind", kind)
	reply.number("ttl_ms", wide(c.ttl(command.KindPTTL)))
	switch {
	case c.kind == EntryCounter:
		reply.number("balance", c.balance)
		e.inspectHolds(reply, c)
	case c.kind.IsOpaque():
		reply.number("bytes", wide(int64(e.shownBytes(c))))
	case c.kind == EntryWindow:
		reply.use(windowUse(op, c), op.Limit)
	case c.kind == EntrySliding:
		reply.use(slidingUse(c), op.Limit)
	case op.Limit > 0: // A missing key is a full bucket.
		b := bucketOf(op)
		reply.number("remaining", wide(b.remaining(c)))
	}
	if use.isAny() {
		reply.number("held_of_plan", use.held)
	}
	if use.isAny() || c.is(EntryCounter) && !e.rules.inspectsNoBooks { // an empty list tells no books from an earlier format
		reply.name("periods")
		e.out = command.AppendArray(e.out, len(use.periods))
		for _, p := range use.periods {
			e.out = p.appendRow(e.out, use.at)
		}
	}
}

// planUse is what a key has used and holds under plans, as of a time.
type planUse struct {
	at      command.Time
	periods []period
	held    Int128
}

func (u *planUse) isAny() bool { return len(u.periods) > 0 || u.held.positive() }

// planUseOf goes by the key's own time, before which no command on it can run any more. So it need not
// record the command's, for which a key that has only books has no room.
func (e *evaluator) planUseOf(c *cell) (u planUse) {
	if e.rules.inspectsNoBooks {
		return u
	}
	var key table.Key
	e.table.Hash(&key, spaceOnce, command.AppendBooksID(nil, c.key.Name))
	u.at = max(e.clock, c.last)
	u.periods = decodeRemembered(e.table.Get(&key)).periodsAt(u.at)
	u.held = e.deadlines.sumAfter(e.advancesOn(c.key.Name), u.at)
	return u
}

// inspectedName differs from TYPE's, where a counter must pass for a string.
func (k EntryKind) inspectedName() string {
	if k == EntryCounter {
		return "counter"
	}
	return k.typeName()
}

// inspectHolds takes as many steps as the tree is deep, however many holds there are. It shows
// no names. The tree has none, and whoever knows a hold's name can settle it.
func (e *evaluator) inspectHolds(reply mapReply, c *cell) {
	trees, root := &e.deadlines, c.holds.root
	soonest, more := make([]*node, 0, inspectedHolds), false
	for n := range trees.after(root, c.now) {
		if more = len(soonest) == inspectedHolds; more {
			break
		}
		soonest = append(soonest, n)
	}
	reply.number("held", trees.sum(root).minus(trees.sumUpTo(root, c.now)))
	reply.name("holds")
	e.out = command.AppendArray(e.out, len(soonest))
	for _, n := range soonest {
		item := startMap(&e.out)
		item.number("amount", n.amount)
		item.number("ttl_ms", wide(ceilMs(n.deadline-c.now)))
		item.number("count", wide(int64(n.holds)))
	}
	reply.number("more_holds", wide(oneIf(more)))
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
func (r mapReply) number(name string, value Int128) {
	if n, fits := value.Int64(); fits {
		r.name(name)
		*r.out = command.AppendInt(*r.out, n)
	} else {
		r.text(name, value.String())
	}
}

// use describes a window. The limit is zero if none was given.
func (r mapReply) use(used, limit int64) {
	if r.number("used", wide(used)); limit > 0 {
		r.number("remaining", wide(max(limit-used, 0)))
	}
}
