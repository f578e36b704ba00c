package eval

import (
	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/money"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/txn"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// Evaluator gives commands their meaning. It runs one at a time on the records, and knows nothing of sessions.
type Evaluator struct {
	store   *store.Store
	txn     *txn.Txn
	checker *money.Checker
}

// Write runs a command of the plan, as a write.
func (e *Evaluator) Write(p command.Parts) {
	switch kind := p[0].Kind; {
	case kind.IsOp():
		e.writeOp(&p[0].Op)
	case kind == command.KindOnce && p[1].Kind.IsJoint():
		e.checker.Joint(p)
	case kind == command.KindOnce:
		e.once(p)
	case kind == command.KindAll, kind == command.KindSpend:
		e.checker.All(p)
	default:
		e.group(p, func(part command.Parts) bool { e.Write(part); return true })
	}
}

// Read runs a read, and reports false if it met a deadline.
func (e *Evaluator) Read(p command.Parts) (steady bool) {
	if op := &p[0].Op; op.Kind == command.KindPlan {
		e.planOp(op)
		return true
	} else if op.Kind.IsOp() {
		return e.readOp(op, e.store.Lookahead.KeyOf(op))
	}
	return e.group(p, e.Read)
}

func (e *Evaluator) writeOp(op *command.Op) {
	switch key := e.store.Lookahead.KeyOf(op); op.Kind {
	case command.KindForget:
		e.txn.Forget(key)
	case command.KindPlan:
		e.planOp(op)
	case command.KindPut:
		e.PutOpaque(op, key)
	case command.KindWatch:
		e.watch(op, key)
	default:
		if onlyLooks(op) && e.readOp(op, key) {
			return // so a read leaves no trace on its key, whatever it is a part of
		}
		c := &e.txn.Alone
		e.txn.OpenForWrite(c, key)
		e.Execute(op, c)
		if op.Kind == command.KindAdd && c.Kind == record.KindCounter && !c.HadFunds {
			e.store.NoteAddWithoutFunds(op, c.Now, e.store.BalanceWithHolds(&c.Value).Clamped())
		}
		e.store.Save(c)
	}
}

func onlyLooks(op *command.Op) bool {
	return op.Kind.Mode() == command.ModeRead || op.Kind == command.KindDebit && op.N == 0
}

func (e *Evaluator) readOp(op *command.Op, key *table.Key) (steady bool) {
	c := &e.txn.Alone
	if !e.txn.Look(c, key) {
		return false
	}
	showsBalance := op.Kind == command.KindGet || op.Kind == command.KindDebit
	if c.Holds.Any() && showsBalance && !e.store.Holds.LookAt(c) {
		return false
	}
	if op.Kind == command.KindInspect && !e.lookForInspection(op, c) {
		return false
	}
	e.Execute(op, c)
	return true
}

// group runs the parts of any group but TH.ALL, and folds their replies into
// one. It gives up as soon as runPart does.
func (e *Evaluator) group(p command.Parts, runPart func(command.Parts) bool) bool {
	kind, parts := p[0].Kind, int(p[0].Count)
	if kind == command.KindMGet || kind == command.KindMulti {
		e.txn.Out = command.AppendArray(e.txn.Out, parts)
	}
	var total int64
	for inside := range p.Inside {
		start := len(e.txn.Out)
		if !runPart(inside) {
			return false
		}
		switch part := e.txn.Out[start:]; {
		case kind == command.KindMGet && part.Code() != 0:
			e.txn.Out = command.AppendNil(e.txn.Out[:start])
		case kind != command.KindMGet && kind != command.KindMulti:
			v, _, _ := part.Next()
			total, e.txn.Out = total+v.Int, e.txn.Out[:start]
		}
	}
	switch kind {
	case command.KindMSet:
		e.txn.Out = command.AppendOK(e.txn.Out)
	case command.KindMDel, command.KindMExists:
		e.txn.Out = command.AppendInt(e.txn.Out, total)
	}
	return true
}

// Execute does one op to a cell, and appends its reply.
func (e *Evaluator) Execute(op *command.Op, c *record.Cell) {
	if wanted := record.Needs[op.Kind]; wanted != record.KindNothing && !e.store.Suits(c, wanted) && !suitsOpaque(op.Kind, c.Kind) {
		e.txn.Out = txn.AppendWrongType(e.txn.Out)
		return
	}
	switch op.Kind {
	case command.KindDebit, command.KindTake, command.KindWindow, command.KindSlide, command.KindReserve:
		e.checker.Check(op, c)
	case command.KindAdd:
		c.Become(record.KindCounter)
		c.Balance = c.Balance.Add(int128.Of(op.N))
		e.checker.TopUp(c, op.N)
		e.txn.Out = command.AppendOK(e.txn.Out)
	case command.KindSettle:
		e.checker.Settle(op, c)
	case command.KindThrottle:
		e.checker.Throttle(op, c)
	case command.KindInspect:
		e.inspect(op, c)
	default:
		e.executeRedis(op, c)
	}
}

// BlindAdd is an add that commutes: it records no time and lets no hold lapse.
// A sum of zero still leaves a counter, as it would in any other order.
func (e *Evaluator) BlindAdd(op *command.Op) {
	c := &e.txn.Alone
	e.txn.Open(c, e.store.Lookahead.KeyOf(op))
	c.Now = c.Last
	e.Execute(op, c)
	if c.Kind == record.KindCounter {
		e.store.NoteBlindAdd(op, c.Last, e.store.BalanceWithHolds(&c.Value).Clamped())
	}
	e.store.Save(c)
}
