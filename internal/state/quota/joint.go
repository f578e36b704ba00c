package quota

import (
	"bytes"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// A joint hold (TH.HOLD, TH.CLOSE) has one record, under its name among the ids. While it is open, that
// has its budgets' keys, a hash of the other keys, and what it has drawn from each. The close replaces it with a receipt, which is the
// record that any TH.ONCE leaves, and is never larger.
//
// It is among the holds of each budget (see held.go), so the amount comes back at its end with no command. Buckets and
// windows get nothing back at a lapse: they recover by themselves.

// A lapsed hold is remembered for as long as its buckets and windows count it, so that a late close
// does not charge them twice, and for at least so long. That must be the same on every replica.
const lapsedLife = 30 * command.Second

const (
	textNameTaken = "the name is that of a closed hold or a TH.ONCE id; give each hold a new name"
	textOtherCost = "the hold was closed already with other checks, or its name is a TH.ONCE id"
	textOtherKeys = "the checks must have the keys and kinds with which the hold was opened"
)

// The least bound on the reply of a joint command has room for its errors.
const _ = uint(groupReplyBytes + partReplyBytes - 3 - max(len(textNameTaken), len(textOtherCost), len(textOtherKeys)))

// jointHold is the working space of the joint command in hand.
type jointHold struct {
	e *checker
	// Each check has a cell of its own, at the same index.
	checks
	record *table.Key
	now    command.Time

	end   command.Time // zero if there was no record
	draws [command.MaxChecks]draw
	// ofFormat8 means that the hold was opened in that format, or is being.
	ofFormat8 bool

	order   drawOrder
	scratch []byte
}

// joint runs a TH.HOLD or a TH.CLOSE that is not held up.
func (e *checker) joint(p command.Parts) {
	if e.jointHold == nil {
		e.jointHold = &jointHold{e: e}
	}
	j := e.jointHold
	earliest, latest := e.arrivalOf(p[0].Bytes)
	if e.late.datedHere {
		latest += e.late.by
	}
	body, first := p[1].Bytes, j.lookUp(e.keyOf(&p[0].Op), earliest)
	switch {
	case p[2].Releases():
		e.release(j.record, &p[2].Op)
	case first.reply == nil || first.isOpenHold():
		j.run(p[1:], first, latest, p[0].TTLMs)
	case body.Kind() == command.KindHold:
		e.out = command.AppendError(e.out, command.CodeErr, textNameTaken)
	case first.fingerprint == e.fingerprint(body):
		e.out = append(e.out, first.reply...)
	default:
		e.out = command.AppendError(e.out, command.CodeErr, textOtherCost)
	}
}

// lookUp returns the record that a name had when the command arrived, or none.
func (j *jointHold) lookUp(name *table.Key, arrival command.Time) remembered {
	j.record = name
	if first := j.e.ownRecord(j.record); first.deadline > arrival {
		return first
	}
	return remembered{}
}

// run is for a name that is free, or has that open or lapsed hold. An error changes nothing.
func (j *jointHold) run(group command.Parts, held remembered, arrival command.Time, lifeMs int64) {
	e, body := j.e, group[0].Bytes
	e.openChecks(&j.checks, group)
	j.now = max(e.stamp, e.clock)
	j.order.arrange(e.keyspace, j.ops)
	stored := e.ownRecord(j.record)
	sameKeys := held.reply == nil && !stored.pins(e.clock) || j.order.fits(stored, j.ops)
	if !sameKeys {
		held = remembered{}
	}
	j.loadDraws(held)
	switch badPlan := e.openSpends(&j.checks, j.draws[:], j.ofFormat8); {
	case !sameKeys:
		e.out = command.AppendError(e.out, command.CodeErr, textOtherKeys)
	case !e.wellTyped(&j.checks):
		e.out = appendWrongType(e.out)
	case badPlan != nil:
		e.out = command.AppendError(e.out, command.CodeErr, badPlan.Error())
	case body.Kind() == command.KindHold:
		// Its life counts from its arrival, so a copy that was delayed extends nothing.
		j.raise(max(j.end, min(arrival, j.now).PlusMs(lifeMs), j.now+1))
	default:
		j.close(e.fingerprint(body), lifeMs)
	}
	for i := range j.cells {
		e.store(&j.cells[i])
	}
}

// drawOrder lists the checks of a joint command as its record has them, so that the order in which they were given does not matter.
type drawOrder struct {
	budgets, limits []int
	// hash stands for the keys and kinds of the limits.
	hash    uint64
	spelled []byte
	// raisesBytes is what the record has for each sliding window.
	raisesBytes int
}

func (o *drawOrder) arrange(ks *keyspace, ops []command.Op) {
	o.budgets, o.limits = o.budgets[:0], o.limits[:0]
	var room raisesRoom
	for i := range ops {
		if room.add(&ops[i], len(ops)); ops[i].Kind.IsLimit() {
			o.limits = append(o.limits, i)
		} else {
			o.budgets = append(o.budgets, i)
		}
	}
	o.raisesBytes = room.bytes()
	byKey := func(a, b int) int { return bytes.Compare(ops[a].Key, ops[b].Key) }
	slices.SortFunc(o.budgets, byKey)
	slices.SortFunc(o.limits, byKey)
	o.spelled = append(o.spelled[:0], 0) // no command starts so, and so none has its fingerprint
	for _, i := range o.limits {
		o.spelled = command.AppendBytes(append(o.spelled, byte(needs[ops[i].Kind])), ops[i].Key)
	}
	o.hash = ks.fingerprint(o.spelled)
}

// fits reports whether an open hold has the same keys and kinds.
func (o *drawOrder) fits(held remembered, ops []command.Op) bool {
	budgets, rest := held.draws()
	if budgets != len(o.budgets) || held.fingerprint != o.hash {
		return false
	}
	var b budgetDraw
	for _, i := range o.budgets {
		if b, rest = cutBudgetDraw(rest); b == nil || !b.isOf(ops[i].Key) {
			return false
		}
	}
	return true
}

// loadDraws reads a record that fits, or none.
func (j *jointHold) loadDraws(held remembered) {
	if held.reply == nil {
		clear(j.draws[:len(j.ops)])
		j.end, j.ofFormat8 = 0, j.e.rules.holdsInBalance
		return
	}
	j.end, j.ofFormat8 = held.end(), held.isOfFormat8()
	j.order.decode(j.draws[:], held, j.ops)
}

// decode reads a record that fits, into the draw of each check.
func (o *drawOrder) decode(draws []draw, held remembered, ops []command.Op) {
	_, rest := held.draws()
	var b budgetDraw
	for _, i := range o.budgets {
		b, rest = cutBudgetDraw(rest)
		draws[i] = b.draw()
	}
	r, end := command.NewReader(rest), held.end()
	for _, i := range o.limits {
		draws[i].decode(&r, needs[ops[i].Kind], end)
		if ops[i].Kind == command.KindSlide && !held.isOfFormat8() {
			copy(draws[i].raises[:], r.Take(uint64(o.raisesBytes)))
		}
	}
}

func (j *jointHold) hasRaises(i int) bool { return j.ops[i].Kind == command.KindSlide && !j.ofFormat8 }

// afterlife is for how long the limits may count the hold.
func (j *jointHold) afterlife() afterlife {
	life := lapsedLife
	for _, i := range j.order.limits {
		life = max(life, j.cells[i].ends-j.end)
	}
	return afterlifeOf(life, j.end)
}

// saveDraws writes the record, whose size depends only on the keys and their kinds. So a raise needs no room for it.
func (j *jointHold) saveDraws() {
	b, size := append(j.scratch[:0], byte(len(j.order.budgets))), receiptHeadBytes
	deadline := j.end + lapsedLife
	if !j.ofFormat8 {
		life := j.afterlife()
		b, deadline = le.AppendUint32(b[:0], uint32(life)<<8|drawsOfFormat9|uint32(b[0])), j.end+life.span()
	}
	for _, i := range j.order.budgets {
		b = j.e.appendBudgetDraw(b, &j.draws[i], &j.ops[i], len(j.ops), j.ofFormat8)
	}
	drawn := slices.DeleteFunc(j.e.drawn, func(d drawnLimit) bool { return bytes.Equal(d.name, j.record.Name) })
	others := len(drawn)
	for _, i := range j.order.limits {
		if !j.ofFormat8 {
			drawn = append(drawn, drawnLimit{j.ops[i].Key, j.record.Name, -len(b)})
		}
		b = j.draws[i].append(b, needs[j.ops[i].Kind], j.end)
		if j.hasRaises(i) {
			b = append(b, j.draws[i].raises[:j.order.raisesBytes]...)
		}
	}
	size += len(j.order.budgets)*spendReplyBytes + len(j.order.limits)*limitReceiptBytes
	b = append(b, make([]byte, max(size-len(b), 0))...) // the room for its receipt
	for i := others; i < len(drawn); i++ {
		drawn[i].fromEnd += len(b)
	}
	j.e.drawn = drawn
	j.scratch = command.AppendBytes(append(b, byte(command.TypeDraws)), b)
	j.save(remembered{deadline, j.order.hash, j.scratch[len(b):]})
}

func (j *jointHold) save(record remembered) {
	j.e.noteJointLapse(j.record.Name, decodeRemembered(j.e.table.Get(j.record)), j.now)
	j.e.putRemembered(j.record, record)
	j.e.changedOnce(j.record, record)
}

// isOpenHold reports whether the record is that of a joint hold which has not been closed. It may have lapsed.
func (first remembered) isOpenHold() bool {
	return len(first.reply) > 0 && command.Type(first.reply[0]) == command.TypeDraws
}

// review finds out how much of each draw is still held.
func (j *jointHold) review() {
	for _, i := range j.order.limits {
		j.draws[i].raisesBytes = j.order.raisesBytes
		if j.e.format >= format.Nine && j.ofFormat8 && j.draws[i].countsInRewoundWindow(&j.ops[i], &j.cells[i]) {
			continue
		}
		j.draws[i].review(&j.ops[i], &j.cells[i], j.ofFormat8)
	}
	for _, i := range j.order.budgets {
		if c := &j.cells[i]; !c.owns(j.holdOn(i), c.now) {
			j.draws[i] = draw{amount: j.draws[i].amount, advanced: j.draws[i].advanced}
		}
		if j.ofFormat8 && j.ops[i].UsesBooks() {
			j.draws[i].amount = j.draws[i].held // a counter that has gone cannot have paid for an allowance
		}
		if j.end <= j.now {
			j.draws[i].amount, j.draws[i].advanced = 0, 0 // it came back at the lapse
		}
	}
}

// holdOn is what a budget's counter has for this hold.
func (j *jointHold) holdOn(i int) hold { return hold{j.end, j.draws[i].held, j.draws[i].generation} }

// raise runs TH.HOLD, as a TH.ALL of what is not held yet.
func (j *jointHold) raise(end command.Time) {
	e := j.e
	j.review()
	for i := range j.ops {
		j.ops[i].N = max(j.ops[i].N-j.draws[i].amount, 0)
	}
	granted := j.judgeRaise()
	if granted && end != j.end {
		if adopted := j.adoptStrays(); adopted {
			granted = j.judgeRaise()
		}
	}
	if j.overflows(granted) {
		e.out = appendOverflow(e.out)
		return
	}
	if e.commitAll(&j.checks, granted); e.tallies() {
		e.tallyAll(&j.checks, granted)
	}
	if !granted {
		return
	}
	if j.end == 0 {
		j.startTurnovers()
	}
	for i := range j.ops {
		op := &j.ops[i]
		j.draws[i].add(op, &j.cells[i], j.ofFormat8)
		if op.Kind == command.KindDebit {
			j.raiseBudget(i, end)
		}
	}
	if j.hasSpend {
		j.spending.keepBooksUntil(end + lapsedLife)
	}
	j.end = end
	j.saveDraws()
}

// startTurnovers is only for a hold that is being opened, since a raise may not take room.
func (j *jointHold) startTurnovers() {
	for i := range j.cells {
		if c := &j.cells[i]; c.worth != 0 && c.turnover == 0 {
			j.scratch = append(le.AppendUint64(j.scratch[:0], uint64(c.now)), j.record.Name...)
			c.turnover = startTurnover(j.e.fingerprint(j.scratch))
		}
	}
}

// judgeRaise judges plain checks for the amounts that it adds. Once the hold is open, a
// check that adds nothing has room, even if others have overdrawn its key meanwhile.
func (j *jointHold) judgeRaise() (granted bool) {
	j.e.judgeAll(&j.checks)
	granted = true
	for i := range j.ops {
		if j.ops[i].N == 0 && (j.end > j.now || j.draws[i].amount > 0) {
			j.verdicts[i] = verdict{free: true}
		}
		granted = granted && j.verdicts[i].room()
	}
	return granted
}

// raiseBudget adds what has just been debited to what the counter holds, and moves its end.
func (j *jointHold) raiseBudget(i int, end command.Time) {
	e, op, c, d, old := j.e, &j.ops[i], &j.cells[i], &j.draws[i], j.holdOn(i)
	var advanced int64
	if op.IsSource() {
		advanced = j.spending.sources[i].advanced
	}
	d.held, d.advanced = d.held+op.N-advanced, d.advanced+advanced
	j.keepKeyFindable(i, end)
	if op.N == 0 && (d.held == 0 || end == j.end) {
		return
	}
	c.change()
	if d.held == 0 {
		return
	}
	d.generation = e.addHold(c, openedHold{op.Key, j.record.Name, true}, end, d.held).generation
	if old.amount > 0 {
		e.deadlines.leave(&c.holds, old)
	}
	c.holds.borrowed = c.holds.borrowed || j.ofFormat8 && op.N > 0 && c.balance.less(Int128{})
}

// close runs TH.CLOSE.
func (j *jointHold) close(fingerprint uint64, lifeMs int64) {
	e := j.e
	j.review()
	j.adoptStrays()
	if j.hasSpend {
		j.spending.settle()
	}
	for i := range j.ops {
		if j.ops[i].Kind == command.KindDebit && !j.settledBalance(i).fits() {
			e.out = appendOverflow(e.out)
			return
		}
	}
	start := len(e.out)
	e.out = command.AppendInt(command.AppendArray(e.out, 1+j.count()), oneIf(j.end > j.now))
	for i := range j.ops {
		op, c := &j.ops[i], &j.cells[i]
		if op.Kind == command.KindDebit {
			j.closeBudget(i)
		} else {
			j.draws[i].settle(op, c)
		}
	}
	clear(j.verdicts[:len(j.ops)])
	if j.hasSpend {
		j.spending.keepBooksUntil(0) // even a close at no cost may repay
		j.spending.save()
		j.spending.keepDebts()
		j.spending.reckon()
	}
	e.reportChecks(&j.checks)
	j.save(remembered{j.now.PlusMs(lifeMs), fingerprint, e.out[start:]})
}

// settledBalance gives back only what the counter's own hold has.
func (j *jointHold) settledBalance(i int) Int128 {
	held := j.draws[i].held
	due := max(j.ops[i].N-j.draws[i].forfeited(), 0)
	return j.cells[i].balance.plus(wide(held - due))
}

func (j *jointHold) closeBudget(i int) {
	c, h := &j.cells[i], j.holdOn(i)
	if balance := j.settledBalance(i); balance != c.balance || h.amount > 0 {
		c.become(EntryCounter)
		c.balance = balance
	}
	if h.amount > 0 {
		j.e.deadlines.leave(&c.holds, h)
	}
}

// findOpenHold is for a Finding. It reports that a joint command's name has an open or lapsed hold on the
// same keys. Its record cannot grow, so a full store still takes a raise or a close.
func (ks *finder) findOpenHold(held remembered, body command.Command, now command.Time) (found bool) {
	if !body.Kind().IsJoint() || !held.isOpenHold() || held.deadline <= now {
		return false
	}
	ops := slices.Collect(body.Ops())
	var order drawOrder
	order.arrange(ks.keyspace, ops)
	return order.fits(held, ops)
}
