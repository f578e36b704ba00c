package quota

import (
	"bytes"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// A joint hold (TH.HOLD, TH.CLOSE) has one record, under its name among the ids. While it is open, that
// has a hash of its keys and what it has drawn from each. The close replaces it with a receipt, which is the
// record that any TH.ONCE leaves, and is never larger.
//
// On each budget it also has an ordinary hold, so the amount comes back at its end with no command. Buckets and
// windows get no record and nothing back at a lapse: they recover by themselves.

// lapsedLife is how long the draws of a lapsed hold are remembered, so that a late close does not
// charge its buckets and windows twice. It must be the same on every replica.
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
	e *evaluator
	// Each check has a cell of its own, at the same index.
	checks
	record *table.Key
	now    command.Time

	keysHash uint64
	end      command.Time // zero if there was no record
	draws    [command.MaxChecks]draw
	// budgets has each counter's ordinary hold. Its deadline is zero unless it is open.
	budgets [command.MaxChecks]hold

	byKey   []int // the checks, in the order in which the record has them
	scratch []byte
}

// joint runs a TH.HOLD or a TH.CLOSE that is not held up.
func (e *evaluator) joint(p command.Parts) {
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
	if first := decodeRemembered(j.e.table.Get(j.record)); first.deadline > arrival {
		return first
	}
	return remembered{}
}

// run is for a name that is free, or has that open or lapsed hold. An error changes nothing.
func (j *jointHold) run(group command.Parts, held remembered, arrival command.Time, lifeMs int64) {
	e, body := j.e, group[0].Bytes
	e.openChecks(&j.checks, group)
	j.now = max(e.stamp, e.clock)
	j.byKey = sortByKey(j.byKey[:0], j.ops)
	j.scratch = spellKeys(j.scratch[:0], j.ops, j.byKey)
	j.keysHash = e.fingerprint(j.scratch)
	sameKeys := j.loadDraws(held)
	switch badPlan := e.openSpends(&j.checks, j.draws[:]); {
	case !sameKeys:
		e.out = command.AppendError(e.out, command.CodeErr, textOtherKeys)
	case !j.wellTyped():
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

// sortByKey lists the indexes of the checks, so that the order in which they were given does not matter.
func sortByKey(dst []int, ops []command.Op) []int {
	for i := range ops {
		dst = append(dst, i)
	}
	slices.SortFunc(dst, func(a, b int) int { return bytes.Compare(ops[a].Key, ops[b].Key) })
	return dst
}

// spellKeys appends the keys and their kinds. No command starts as this does, so none has its fingerprint.
func spellKeys(dst []byte, ops []command.Op, byKey []int) []byte {
	dst = append(dst, 0)
	for _, i := range byKey {
		dst = command.AppendBytes(append(dst, byte(needs[ops[i].Kind])), ops[i].Key)
	}
	return dst
}

// loadDraws reads the record, which may be none, and reports false if it is for other keys.
func (j *jointHold) loadDraws(held remembered) (sameKeys bool) {
	if held.reply == nil {
		clear(j.draws[:len(j.ops)])
		j.end = 0
		return true
	}
	stored, _, _ := held.reply.Next()
	r := command.NewReader(stored.Bytes)
	j.end = held.deadline - lapsedLife
	for _, i := range j.byKey {
		j.draws[i].decode(&r, needs[j.ops[i].Kind], j.end)
	}
	return held.fingerprint == j.keysHash
}

// saveDraws writes the record, whose size depends only on the kinds of the keys. So a raise needs no room for it.
func (j *jointHold) saveDraws() {
	b, size := j.scratch[:0], receiptHeadBytes
	for _, i := range j.byKey {
		kind := needs[j.ops[i].Kind]
		b, size = j.draws[i].append(b, kind, j.end), size+receiptBytes(kind)
		if j.ops[i].Flags.Any(command.FlagSpend) {
			size += spendReplyBytes - receiptBytes(kind)
		}
	}
	b = append(b, make([]byte, max(size-len(b), 0))...) // the room for its receipt
	j.scratch = command.AppendBytes(append(b, byte(command.TypeDraws)), b)
	j.save(remembered{j.end + lapsedLife, j.keysHash, j.scratch[len(b):]})
}

func (j *jointHold) save(record remembered) {
	j.e.putRemembered(j.record, record)
	j.e.changedOnce(j.record, record)
}

// isOpenHold reports whether the record is that of a joint hold which has not been closed. It may have lapsed.
func (first remembered) isOpenHold() bool {
	return len(first.reply) > 0 && command.Type(first.reply[0]) == command.TypeDraws
}

// review finds out how much of each draw is still held, and whether TH.SETTLE has closed the hold on a budget.
func (j *jointHold) review() (anySettled bool) {
	for i := range j.ops {
		op, c := &j.ops[i], &j.cells[i]
		if needs[op.Kind] != EntryCounter {
			j.draws[i].review(op, c)
			continue
		}
		key := j.e.holdKeyOf(op)
		h, open := j.e.findHold(key, c)
		if anySettled = anySettled || h.isClosed(j.e.clock); !open {
			h = hold{}
		}
		if j.end <= j.now {
			j.draws[i].amount = 0 // it came back at the lapse
		}
		j.budgets[i], j.draws[i].amount = h, max(j.draws[i].amount, h.amount)
	}
	return anySettled
}

// raise runs TH.HOLD, as a TH.ALL of what is not held yet.
func (j *jointHold) raise(end command.Time) {
	e := j.e
	if anySettled := j.review(); anySettled {
		e.out = appendClosedHold(e.out)
		return
	}
	granted := j.judgeRaise()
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
	j.end = end
	for i := range j.ops {
		op := &j.ops[i]
		if j.draws[i].add(op, &j.cells[i]); op.Kind == command.KindDebit {
			j.raiseBudget(i)
		}
	}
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

// judgeRaise turns each check into a plain one for the amount that it adds. Once the hold is open, a
// check that adds nothing has room, even if others have overdrawn its key meanwhile.
func (j *jointHold) judgeRaise() (granted bool) {
	for i := range j.ops {
		op := &j.ops[i]
		if op.N = max(op.N-j.draws[i].amount, 0); op.Kind == command.KindReserve {
			op.Kind = command.KindDebit
		}
	}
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

// raiseBudget puts what has just been debited in the counter's ordinary hold, and moves its end.
func (j *jointHold) raiseBudget(i int) {
	e, op, c, old := j.e, &j.ops[i], &j.cells[i], j.budgets[i]
	amount, end := old.amount+op.N, max(old.deadline, j.end)
	if amount == 0 || amount == old.amount && end == old.deadline {
		return
	}
	c.change()
	if e.addHold(op, c, end, amount); old.deadline != 0 {
		e.deadlines.leave(&c.holds, old)
	}
}

// close runs TH.CLOSE.
func (j *jointHold) close(fingerprint uint64, lifeMs int64) {
	e := j.e
	if j.review(); j.hasSpend {
		j.spending.settle()
	}
	for i := range j.ops {
		if j.ops[i].Kind == command.KindSettle && !j.settledBalance(i).fits() {
			e.out = appendOverflow(e.out)
			return
		}
	}
	start := len(e.out)
	e.out = command.AppendInt(command.AppendArray(e.out, 1+j.count()), oneIf(j.end > j.now))
	for i := range j.ops {
		op, c := &j.ops[i], &j.cells[i]
		if op.Kind == command.KindSettle {
			j.closeBudget(i)
		} else {
			j.draws[i].settle(op, c)
		}
	}
	clear(j.verdicts[:len(j.ops)])
	if j.hasSpend {
		j.spending.save()
		j.spending.reckon()
	}
	e.reportChecks(&j.checks)
	j.save(remembered{j.now.PlusMs(lifeMs), fingerprint, e.out[start:]})
}

// settledBalance gives back only what the counter's own hold has. The rest of the draw was
// paid by a counter that has been deleted or has expired, and is neither refunded nor charged again.
func (j *jointHold) settledBalance(i int) Int128 {
	held := j.budgets[i].amount
	due := max(j.ops[i].N-(j.draws[i].amount-held), 0)
	return j.cells[i].balance.plus(wide(held - due))
}

func (j *jointHold) closeBudget(i int) {
	e, op, c, h := j.e, &j.ops[i], &j.cells[i], j.budgets[i]
	if balance := j.settledBalance(i); balance != c.balance || h.deadline != 0 {
		c.become(EntryCounter)
		c.balance = balance
	}
	if h.deadline == 0 {
		return
	}
	e.deadlines.leave(&c.holds, h)
	if key := e.holdKeyOf(op); j.end != 0 {
		e.remove(spaceHolds, key) // the receipt keeps late tries out
	} else {
		e.closeHold(key, j.now) // TH.RESERVE opened it, and does not look for receipts
	}
}

// findOpenHold is for a Finding. It reports that a joint command's name has an open or lapsed hold on the
// same keys. Its record cannot grow, so a full store still takes a raise or a close.
func (ks *keyspace) findOpenHold(held remembered, body command.Command, now command.Time) (found bool) {
	if !body.Kind().IsJoint() || !held.isOpenHold() || held.deadline <= now {
		return false
	}
	ops := slices.Collect(body.Ops())
	return held.fingerprint == ks.fingerprint(spellKeys(nil, ops, sortByKey(nil, ops)))
}
