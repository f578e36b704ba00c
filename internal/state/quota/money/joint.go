package money

import (
	"bytes"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/meter"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/txn"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

const (
	TextNameTaken = "the name is that of a closed hold or a TH.ONCE id; give each hold a new name"
	textOtherCost = "the hold was closed already with other checks, or its name is a TH.ONCE id"
	textOtherKeys = "the checks must have the keys and kinds with which the hold was opened"
)

// The least bound on the reply of a joint command has room for its errors.
const _ = uint(record.GroupReplyBytes + record.PartReplyBytes - 3 - max(len(TextNameTaken), len(textOtherCost), len(textOtherKeys)))

// jointHold is the working space of the joint command in hand.
type jointHold struct {
	e *Checker
	// Each check has a cell of its own, at the same index.
	checks
	record *table.Key
	now    command.Time

	end   command.Time // zero if there was no record
	draws [command.MaxChecks]record.Draw
	// ofFormat8 means that the hold was opened in that format, or is being.
	ofFormat8 bool

	order   DrawOrder
	scratch []byte
}

// Joint runs a TH.HOLD or a TH.CLOSE that is not held up.
func (ck *Checker) Joint(p command.Parts) {
	if ck.jointHold == nil {
		ck.jointHold = &jointHold{e: ck}
	}
	j := ck.jointHold
	earliest, latest := ck.txn.ArrivalOf(p[0].Bytes)
	if ck.txn.Late.DatedHere {
		latest += ck.txn.Late.By
	}
	body, first := p[1].Bytes, j.lookUp(ck.store.KeyOf(&p[0].Op), earliest)
	switch {
	case p[2].Releases():
		ck.release(j.record, &p[2].Op)
	case first.Reply == nil || first.IsOpenHold():
		j.run(p[1:], first, latest, p[0].TTLMs)
	case body.Kind() == command.KindHold:
		ck.txn.Out = command.AppendError(ck.txn.Out, command.CodeErr, TextNameTaken)
	case first.Fingerprint == ck.store.Fingerprint(body):
		ck.txn.Out = append(ck.txn.Out, first.Reply...)
	default:
		ck.txn.Out = command.AppendError(ck.txn.Out, command.CodeErr, textOtherCost)
	}
}

// lookUp returns the record that a name had when the command arrived, or none.
func (j *jointHold) lookUp(name *table.Key, arrival command.Time) record.Remembered {
	j.record = name
	if first := j.e.store.OwnRecord(j.record); first.Deadline > arrival {
		return first
	}
	return record.Remembered{}
}

// run is for a name that is free, or has that open or lapsed hold. An error changes nothing.
func (j *jointHold) run(group command.Parts, held record.Remembered, arrival command.Time, lifeMs int64) {
	e, body := j.e, group[0].Bytes
	e.openChecks(&j.checks, group)
	j.now = max(e.txn.Stamp, e.store.Clock)
	j.order.Arrange(e.store, j.ops)
	stored := e.store.OwnRecord(j.record)
	sameKeys := held.Reply == nil && !stored.Pins(e.store.Clock) || j.order.Fits(stored, j.ops)
	if !sameKeys {
		held = record.Remembered{}
	}
	j.loadDraws(held)
	switch badPlan := e.openSpends(&j.checks, j.draws[:], j.ofFormat8); {
	case !sameKeys:
		e.txn.Out = command.AppendError(e.txn.Out, command.CodeErr, textOtherKeys)
	case !e.wellTyped(&j.checks):
		e.txn.Out = txn.AppendWrongType(e.txn.Out)
	case badPlan != nil:
		e.txn.Out = command.AppendError(e.txn.Out, command.CodeErr, badPlan.Error())
	case body.Kind() == command.KindHold:
		// Its life counts from its arrival, so a copy that was delayed extends nothing.
		j.raise(max(j.end, min(arrival, j.now).PlusMs(lifeMs), j.now+1))
	default:
		j.close(e.store.Fingerprint(body), lifeMs)
	}
	for i := range j.cells {
		e.store.Save(&j.cells[i])
	}
}

// DrawOrder lists the checks of a joint command as its record has them, so that the order in which they were given does not matter.
type DrawOrder struct {
	budgets, limits []int
	// Hash stands for the keys and kinds of the limits.
	Hash    uint64
	spelled []byte
	// RaisesBytes is what the record has for each sliding window.
	RaisesBytes int
}

func (o *DrawOrder) Arrange(ks *store.Store, ops []command.Op) {
	o.budgets, o.limits = o.budgets[:0], o.limits[:0]
	var room record.RaisesRoom
	for i := range ops {
		if room.Add(&ops[i], len(ops)); ops[i].Kind.IsLimit() {
			o.limits = append(o.limits, i)
		} else {
			o.budgets = append(o.budgets, i)
		}
	}
	o.RaisesBytes = room.Bytes()
	byKey := func(a, b int) int { return bytes.Compare(ops[a].Key, ops[b].Key) }
	slices.SortFunc(o.budgets, byKey)
	slices.SortFunc(o.limits, byKey)
	o.spelled = append(o.spelled[:0], 0) // no command starts so, and so none has its fingerprint
	for _, i := range o.limits {
		o.spelled = command.AppendBytes(append(o.spelled, byte(record.Needs[ops[i].Kind])), ops[i].Key)
	}
	o.Hash = ks.Fingerprint(o.spelled)
}

// Fits reports whether an open hold has the same keys and kinds.
func (o *DrawOrder) Fits(held record.Remembered, ops []command.Op) bool {
	budgets, rest := held.Draws()
	if budgets != len(o.budgets) || held.Fingerprint != o.Hash {
		return false
	}
	var b record.BudgetDraw
	for _, i := range o.budgets {
		if b, rest = record.CutBudgetDraw(rest); b == nil || !b.IsOf(ops[i].Key) {
			return false
		}
	}
	return true
}

// loadDraws reads a record that fits, or none.
func (j *jointHold) loadDraws(held record.Remembered) {
	if held.Reply == nil {
		clear(j.draws[:len(j.ops)])
		j.end, j.ofFormat8 = 0, j.e.store.Rules.HoldsInBalance
		return
	}
	j.end, j.ofFormat8 = held.End(), held.IsOfFormat8()
	j.order.Decode(j.draws[:], held, j.ops)
}

// Decode reads a record that fits, into the draw of each check.
func (o *DrawOrder) Decode(draws []record.Draw, held record.Remembered, ops []command.Op) {
	_, rest := held.Draws()
	var b record.BudgetDraw
	for _, i := range o.budgets {
		b, rest = record.CutBudgetDraw(rest)
		draws[i] = b.Draw()
	}
	r, end := command.NewReader(rest), held.End()
	for _, i := range o.limits {
		draws[i].Decode(&r, record.Needs[ops[i].Kind], end)
		if ops[i].Kind == command.KindSlide && !held.IsOfFormat8() {
			copy(draws[i].Raises[:], r.Take(uint64(o.RaisesBytes)))
		}
	}
}

func (j *jointHold) hasRaises(i int) bool { return j.ops[i].Kind == command.KindSlide && !j.ofFormat8 }

// retention is for how long the limits may count the hold.
func (j *jointHold) retention() record.Retention {
	life := record.LapsedLife
	for _, i := range j.order.limits {
		life = max(life, j.cells[i].Ends-j.end)
	}
	return record.RetentionOf(life, j.end)
}

// saveDraws writes the record, whose size depends only on the keys and their kinds. So a raise needs no room for it.
func (j *jointHold) saveDraws() {
	b, size := append(j.scratch[:0], byte(len(j.order.budgets))), record.ReceiptHeadBytes
	deadline := j.end + record.LapsedLife
	if !j.ofFormat8 {
		life := j.retention()
		b, deadline = record.Le.AppendUint32(b[:0], uint32(life)<<8|record.DrawsOfFormat9|uint32(b[0])), j.end+life.Span()
	}
	for _, i := range j.order.budgets {
		b = j.e.store.AppendBudgetDraw(b, &j.draws[i], &j.ops[i], len(j.ops), j.ofFormat8)
	}
	drawn := slices.DeleteFunc(j.e.txn.Drawn, func(d txn.DrawnLimit) bool { return bytes.Equal(d.Name, j.record.Name) })
	others := len(drawn)
	for _, i := range j.order.limits {
		if !j.ofFormat8 {
			drawn = append(drawn, txn.DrawnLimit{Key: j.ops[i].Key, Name: j.record.Name, FromEnd: -len(b)})
		}
		b = j.draws[i].Append(b, record.Needs[j.ops[i].Kind], j.end)
		if j.hasRaises(i) {
			b = append(b, j.draws[i].Raises[:j.order.RaisesBytes]...)
		}
	}
	size += len(j.order.budgets)*spendReplyBytes + len(j.order.limits)*record.LimitReceiptBytes
	b = append(b, make([]byte, max(size-len(b), 0))...) // the room for its receipt
	for i := others; i < len(drawn); i++ {
		drawn[i].FromEnd += len(b)
	}
	j.e.txn.Drawn = drawn
	j.scratch = command.AppendBytes(append(b, byte(command.TypeDraws)), b)
	j.save(record.Remembered{Deadline: deadline, Fingerprint: j.order.Hash, Reply: j.scratch[len(b):]})
}

func (j *jointHold) save(held record.Remembered) {
	j.e.store.NoteJointLapse(j.record.Name, record.DecodeRemembered(j.e.store.Get(j.record)), j.now)
	j.e.store.PutRemembered(j.record, held)
	j.e.store.ChangedOnce(j.record, held)
}

// review finds out how much of each draw is still held.
func (j *jointHold) review() {
	for _, i := range j.order.limits {
		j.draws[i].RaisesBytes = j.order.RaisesBytes
		if j.e.store.Format >= format.Nine && j.ofFormat8 && meter.CountsInRewoundWindow(&j.draws[i], &j.ops[i], &j.cells[i]) {
			continue
		}
		meter.ReviewDraw(&j.draws[i], &j.ops[i], &j.cells[i], j.ofFormat8)
	}
	for _, i := range j.order.budgets {
		if c := &j.cells[i]; !c.Owns(j.holdOn(i), c.Now) {
			j.draws[i] = record.Draw{Amount: j.draws[i].Amount, Advanced: j.draws[i].Advanced}
		}
		if j.ofFormat8 && j.ops[i].UsesBooks() {
			j.draws[i].Amount = j.draws[i].Held // a counter that has gone cannot have paid for an allowance
		}
		if j.end <= j.now {
			j.draws[i].Amount, j.draws[i].Advanced = 0, 0 // it came back at the lapse
		}
	}
}

// holdOn is what a budget's counter has for this hold.
func (j *jointHold) holdOn(i int) record.Hold {
	return record.Hold{Deadline: j.end, Amount: j.draws[i].Held, Generation: j.draws[i].Generation}
}

// raise runs TH.HOLD, as a TH.ALL of what is not held yet.
func (j *jointHold) raise(end command.Time) {
	e := j.e
	j.review()
	for i := range j.ops {
		j.ops[i].N = max(j.ops[i].N-j.draws[i].Amount, 0)
	}
	granted := j.judgeRaise()
	if granted && end != j.end {
		if adopted := j.adoptOrphans(); adopted {
			granted = j.judgeRaise()
		}
	}
	if j.overflows(granted) {
		e.txn.Out = txn.AppendOverflow(e.txn.Out)
		return
	}
	if e.commitAll(&j.checks, granted); e.txn.Tallies() {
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
		meter.AddToDraw(&j.draws[i], op, &j.cells[i], j.ofFormat8)
		if op.Kind == command.KindDebit {
			j.raiseBudget(i, end)
		}
	}
	if j.hasSpend {
		j.spending.keepBooksUntil(end + record.LapsedLife)
	}
	j.end = end
	j.saveDraws()
}

// startTurnovers is only for a hold that is being opened, since a raise may not take room.
func (j *jointHold) startTurnovers() {
	for i := range j.cells {
		if c := &j.cells[i]; c.Worth != 0 && c.Turnover == 0 {
			j.scratch = append(record.Le.AppendUint64(j.scratch[:0], uint64(c.Now)), j.record.Name...)
			c.Turnover = record.StartTurnover(j.e.store.Fingerprint(j.scratch))
		}
	}
}

// judgeRaise judges plain checks for the amounts that it adds. Once the hold is open, a
// check that adds nothing has room, even if others have overdrawn its key meanwhile.
func (j *jointHold) judgeRaise() (granted bool) {
	j.e.judgeAll(&j.checks)
	granted = true
	for i := range j.ops {
		if j.ops[i].N == 0 && (j.end > j.now || j.draws[i].Amount > 0) {
			j.verdicts[i] = meter.Verdict{Free: true}
		}
		granted = granted && j.verdicts[i].Room()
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
	d.Held, d.Advanced = d.Held+op.N-advanced, d.Advanced+advanced
	j.keepKeyFindable(i, end)
	if op.N == 0 && (d.Held == 0 || end == j.end) {
		return
	}
	c.Change()
	if d.Held == 0 {
		return
	}
	d.Generation = e.addHold(c, txn.OpenedHold{Key: op.Key, Name: j.record.Name, Joint: true}, end, d.Held).Generation
	if old.Amount > 0 {
		e.store.Deadlines.Leave(&c.Holds, old)
	}
	c.Holds.Borrowed = c.Holds.Borrowed || j.ofFormat8 && op.N > 0 && c.Balance.Less(int128.Int{})
	e.keepDebt(c)
}

// close runs TH.CLOSE.
func (j *jointHold) close(fingerprint uint64, lifeMs int64) {
	e := j.e
	j.review()
	j.adoptOrphans()
	if j.hasSpend {
		j.spending.settle()
	}
	for i := range j.ops {
		if j.ops[i].Kind == command.KindDebit && !j.settledBalance(i).Fits() {
			e.txn.Out = txn.AppendOverflow(e.txn.Out)
			return
		}
	}
	start := len(e.txn.Out)
	e.txn.Out = command.AppendInt(command.AppendArray(e.txn.Out, 1+j.count()), record.OneIf(j.end > j.now))
	for i := range j.ops {
		op, c := &j.ops[i], &j.cells[i]
		if op.Kind == command.KindDebit {
			j.closeBudget(i)
		} else {
			meter.SettleDraw(&j.draws[i], op, c)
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
	j.save(record.Remembered{Deadline: j.now.PlusMs(lifeMs), Fingerprint: fingerprint, Reply: e.txn.Out[start:]})
}

// settledBalance gives back only what the counter's own hold has.
func (j *jointHold) settledBalance(i int) int128.Int {
	held := j.draws[i].Held
	due := max(j.ops[i].N-j.draws[i].Forfeited(), 0)
	return j.cells[i].Balance.Add(int128.Of(held - due))
}

func (j *jointHold) closeBudget(i int) {
	c, h := &j.cells[i], j.holdOn(i)
	if balance := j.settledBalance(i); balance != c.Balance || h.Amount > 0 {
		c.Become(record.KindCounter)
		c.Balance = balance
	}
	if h.Amount > 0 {
		j.e.store.Deadlines.Leave(&c.Holds, h)
		j.e.keepDebt(c)
	}
}
