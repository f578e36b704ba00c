package quota

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// evaluator gives commands their meaning. It runs one at a time on the records, and knows nothing of sessions.
type evaluator struct {
	*keyspace
	*txn
	*checker
}

// write runs a command of the plan, as a write.
func (e *evaluator) write(p command.Parts) {
	switch kind := p[0].Kind; {
	case kind.IsOp():
		e.writeOp(&p[0].Op)
	case kind == command.KindOnce && p[1].Kind.IsJoint():
		e.joint(p)
	case kind == command.KindOnce:
		e.once(p)
	case kind == command.KindAll, kind == command.KindSpend:
		e.all(p)
	default:
		e.group(p, func(part command.Parts) bool { e.write(part); return true })
	}
}

// read runs a read, and reports false if it met a deadline.
func (e *evaluator) read(p command.Parts) (steady bool) {
	if op := &p[0].Op; op.Kind == command.KindPlan {
		e.planOp(op)
		return true
	} else if op.Kind.IsOp() {
		return e.readOp(op, e.keyOf(op))
	}
	return e.group(p, e.read)
}

func (e *evaluator) writeOp(op *command.Op) {
	switch key := e.keyOf(op); op.Kind {
	case command.KindForget:
		e.forget(key)
	case command.KindPlan:
		e.planOp(op)
	case command.KindPut:
		e.putOpaque(op, key)
	case command.KindWatch:
		e.watch(op, key)
	default:
		if onlyLooks(op) && e.readOp(op, key) {
			return // so a read leaves no trace on its key, whatever it is a part of
		}
		c := &e.alone
		e.openForWrite(c, key)
		e.execute(op, c)
		if op.Kind == command.KindAdd && c.kind == EntryCounter && !c.hadFunds {
			e.noteAddWithoutFunds(op, c.now, e.balanceWithHolds(&c.value).clamped())
		}
		e.store(c)
	}
}

func onlyLooks(op *command.Op) bool {
	return op.Kind.Mode() == command.ModeRead || op.Kind == command.KindDebit && op.N == 0
}

func (e *evaluator) readOp(op *command.Op, key *table.Key) (steady bool) {
	c := &e.alone
	if !e.look(c, key) {
		return false
	}
	showsBalance := op.Kind == command.KindGet || op.Kind == command.KindDebit
	if c.holds.root != 0 && showsBalance && !e.lookAtHolds(c) {
		return false
	}
	if op.Kind == command.KindInspect && !e.lookForInspection(op, c) {
		return false
	}
	e.execute(op, c)
	return true
}

// group runs the parts of any group but TH.ALL, and folds their replies into
// one. It gives up as soon as runPart does.
func (e *evaluator) group(p command.Parts, runPart func(command.Parts) bool) bool {
	kind, parts := p[0].Kind, int(p[0].Count)
	if kind == command.KindMGet || kind == command.KindMulti {
		e.out = command.AppendArray(e.out, parts)
	}
	var total int64
	for inside := range p.Inside {
		start := len(e.out)
		if !runPart(inside) {
			return false
		}
		switch part := e.out[start:]; {
		case kind == command.KindMGet && part.Code() != 0:
			e.out = command.AppendNil(e.out[:start])
		case kind != command.KindMGet && kind != command.KindMulti:
			v, _, _ := part.Next()
			total, e.out = total+v.Int, e.out[:start]
		}
	}
	switch kind {
	case command.KindMSet:
		e.out = command.AppendOK(e.out)
	case command.KindMDel, command.KindMExists:
		e.out = command.AppendInt(e.out, total)
	}
	return true
}

// execute does one op to a cell, and appends its reply.
func (e *evaluator) execute(op *command.Op, c *cell) {
	if wanted := needs[op.Kind]; wanted != EntryNothing && !e.suits(c, wanted) && !suitsOpaque(op.Kind, c.kind) {
		e.out = appendWrongType(e.out)
		return
	}
	switch op.Kind {
	case command.KindDebit, command.KindTake, command.KindWindow, command.KindSlide, command.KindReserve:
		e.check(op, c)
	case command.KindAdd:
		c.become(EntryCounter)
		c.balance = c.balance.plus(wide(op.N))
		e.out = command.AppendOK(e.out)
	case command.KindSettle:
		e.settle(op, c)
	case command.KindThrottle:
		e.throttle(op, c)
	case command.KindInspect:
		e.inspect(op, c)
	default:
		e.executeRedis(op, c)
	}
}

// needs gives the kind of value that an op works on, if it cares. An op that is left
// out runs on a value of any kind, and never answers WRONGTYPE.
var needs = [command.OpKindsEnd]EntryKind{
	command.KindAdd: EntryCounter, command.KindDebit: EntryCounter, command.KindReserve: EntryCounter, command.KindSettle: EntryCounter,
	command.KindGet: EntryCounter, command.KindGetDel: EntryCounter, command.KindIncrBy: EntryCounter,
	command.KindExpire: EntryCounter, command.KindPersist: EntryCounter,
	command.KindTake: EntryBucket, command.KindThrottle: EntryBucket,
	command.KindWindow: EntryWindow, command.KindSlide: EntrySliding,
}

// blindAdd is an add that commutes: it records no time and lets no hold lapse.
// A sum of zero still leaves a counter, as it would in any other order.
func (e *evaluator) blindAdd(op *command.Op) {
	c := &e.alone
	e.open(c, e.keyOf(op))
	c.now = c.last
	e.execute(op, c)
	if c.kind == EntryCounter {
		e.noteBlindAdd(op, c.last, e.balanceWithHolds(&c.value).clamped())
	}
	e.store(c)
}

const (
	textWrongType  = "Operation against a key holding the wrong kind of value"
	textNotInteger = "value is not an integer or out of range"
	textOverflow   = "increment or decrement would overflow"

	_ = uint(opReplyBytes - (3 + len(textWrongType)))
)

func appendWrongType(dst []byte) command.Reply {
	return command.AppendError(dst, command.CodeWrongType, textWrongType)
}

func appendOverflow(dst []byte) command.Reply {
	return command.AppendError(dst, command.CodeErr, textOverflow)
}

func oneIf(b bool) int64 {
	if b {
		return 1
	}
	return 0
}
