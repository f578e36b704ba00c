package syntax

import (
	"errors"
	"fmt"
	"math"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// The units in which Redis's commands give times, in milliseconds.
const (
	milliseconds = 1
	seconds      = 1000
)

// onKey builds a command that has a key and nothing else.
func onKey(kind command.Kind) func(*Translator) {
	return func(t *Translator) { t.emit(command.Op{Kind: kind, Key: t.key()}) }
}

// onKeys builds a group with one part for each key. A group whose reply is a
// sum needs no wrapping when it has one part.
func onKeys(group, part command.Kind) func(*Translator) {
	return func(t *Translator) {
		if len(t.Args) > 1 || group == command.KindMGet {
			t.Out = command.AppendGroup(t.Out, group, len(t.Args))
		}
		for len(t.Args) > 0 {
			t.emit(command.Op{Kind: part, Key: t.key()})
		}
	}
}

// value reads what a key is to be set to.
func (t *Translator) value() int64 {
	n, ok := ParseInt(t.Bytes())
	if !ok {
		t.Fail(ErrString)
	}
	return n
}

func (t *Translator) forget() { t.emit(command.Op{Kind: command.KindForget, Key: t.Bytes()}) }

func (t *Translator) incr()   { t.emit(command.Op{Kind: command.KindIncrBy, Key: t.key(), N: 1}) }
func (t *Translator) decr()   { t.emit(command.Op{Kind: command.KindIncrBy, Key: t.key(), N: -1}) }
func (t *Translator) incrBy() { t.emit(command.Op{Kind: command.KindIncrBy, Key: t.key(), N: t.Int()}) }
func (t *Translator) setNX()  { t.emit(command.Op{Kind: command.KindSetNX, Key: t.key(), N: t.value()}) }

func (t *Translator) decrBy() {
	key, n := t.key(), t.Int()
	if n == math.MinInt64 {
		t.Fail(errors.New("ERR decrement would overflow"))
	}
	t.emit(command.Op{Kind: command.KindIncrBy, Key: key, N: -n})
}

func (t *Translator) mset() {
	if len(t.Args)%2 != 0 {
		t.Fail(t.cmd.ErrArity())
	}
	t.Out = command.AppendGroup(t.Out, command.KindMSet, len(t.Args)/2)
	for len(t.Args) > 0 {
		t.emit(command.Op{Kind: command.KindSet, Key: t.key(), N: t.value()})
	}
}

func (t *Translator) set() {
	op := command.Op{Kind: command.KindSet, Key: t.key(), N: t.value()}
	var unitMs int64
	var time []byte
	expires := func(unit int64, at command.Flags) { // Redis lets an option be repeated, but not mixed
		if unitMs != 0 && (unitMs != unit || op.Flags&command.FlagAt != at) {
			t.Fail(ErrSyntax)
		}
		unitMs, time, op.Flags = unit, t.Bytes(), op.Flags|at
	}
	for len(t.Args) > 0 {
		switch {
		case t.Word("NX"):
			op.Flags |= command.FlagNX
		case t.Word("XX"):
			op.Flags |= command.FlagXX
		case t.Word("GET"):
			op.Flags |= command.FlagGet
		case t.Word("KEEPTTL"):
			op.Flags |= command.FlagKeepTTL
		case t.Word("EX"):
			expires(seconds, 0)
		case t.Word("PX"):
			expires(milliseconds, 0)
		case t.Word("EXAT"):
			expires(seconds, command.FlagAt)
		case t.Word("PXAT"):
			expires(milliseconds, command.FlagAt)
		case t.Word("IFEQ"), t.Word("IFNE"), t.Word("IFDEQ"), t.Word("IFDNE"):
			t.Fail(ErrString) // it compares strings
		default:
			t.Fail(ErrSyntax)
		}
	}
	// Redis finds every fault in the options before it looks at the time.
	if unitMs != 0 {
		const nxAndXX = command.FlagNX | command.FlagXX
		if op.Flags&command.FlagKeepTTL != 0 || op.Flags&nxAndXX == nxAndXX {
			t.Fail(ErrSyntax)
		}
		t.Args = [][]byte{time}
		op.TTLMs = t.positiveTime(unitMs)
	}
	t.emit(op)
}

func setExpiring(unitMs int64) func(*Translator) {
	return func(t *Translator) {
		t.emit(command.Op{Kind: command.KindSet, Key: t.key(), TTLMs: t.positiveTime(unitMs), N: t.value()})
	}
}

func expire(unitMs int64, flags command.Flags) func(*Translator) {
	return func(t *Translator) {
		op := command.Op{Kind: command.KindExpire, Flags: flags, Key: t.key(), TTLMs: t.time(unitMs)}
		for len(t.Args) > 0 {
			switch {
			case t.Word("NX"):
				op.Flags |= command.FlagNX
			case t.Word("XX"):
				op.Flags |= command.FlagXX
			case t.Word("GT"):
				op.Flags |= command.FlagGT
			case t.Word("LT"):
				op.Flags |= command.FlagLT
			default:
				t.Fail(fmt.Errorf("ERR Unsupported option %s", Clip(t.Args[0])))
			}
		}
		t.emit(op)
	}
}

// time reads a time, and returns it in milliseconds.
func (t *Translator) time(unitMs int64) int64 {
	n := t.Int()
	if n > math.MaxInt64/unitMs || n < math.MinInt64/unitMs {
		t.failExpireTime()
	}
	return n * unitMs
}

func (t *Translator) positiveTime(unitMs int64) int64 {
	ms := t.time(unitMs)
	if ms <= 0 {
		t.failExpireTime()
	}
	return ms
}

func (t *Translator) failExpireTime() {
	t.Fail(fmt.Errorf("ERR invalid expire time in '%s' command", t.cmd.Name))
}

// throttle is CL.THROTTLE, whose errors have redis-cell's prefix.
func (t *Translator) throttle() {
	op := command.Op{Kind: command.KindThrottle, Key: t.key(), Burst: t.Int(), Limit: t.Int(), N: 1}
	period := t.Int()
	if len(t.Args) > 0 {
		op.N = t.Int()
	}
	switch {
	case t.Err != nil:
		t.Err = errCell("every argument after the key must be an integer")
	case len(t.Args) > 0:
		t.Fail(t.cmd.ErrArity())
	case period < 1 || period > command.MaxPeriodMs/seconds:
		t.Fail(errCell(fmt.Sprintf("the period must be 1 to %d seconds", int64(command.MaxPeriodMs/seconds))))
	}
	op.PeriodMs = period * seconds
	t.emit(op)
}

func errCell(reason string) error { return errors.New("Cell error: " + reason) }
