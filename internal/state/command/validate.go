package command

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
)

// maxRelativeTTLMs keeps now+ttl inside 64 bits at any time.
const maxRelativeTTLMs = 1<<63 - 1 - int64(Never/Millisecond)

var (
	errMalformed = errors.New("malformed command")
	errTooLong   = fmt.Errorf("command is longer than %d bytes", MaxCommandBytes-MaxNumberingBytes)
	errTooMany   = fmt.Errorf("a command may hold at most %d operations", MaxOps)
	errKey       = fmt.Errorf("a key must be 1 to %d bytes long", MaxKeyBytes)
	errHold      = fmt.Errorf("a hold's name must be 1 to %d bytes long", MaxKeyBytes)
	errID        = fmt.Errorf("a TH.ONCE id must be 1 to %d bytes long", MaxKeyBytes)
	errChecks    = fmt.Errorf("TH.ALL takes 1 to %d checks", MaxChecks)
	errOnceMGet  = fmt.Errorf("TH.ONCE can remember an MGET of at most %d keys", MaxChecks)
	errPeriod    = fmt.Errorf("the period must be 1 to %d ms", int64(MaxPeriodMs))
	errTTL       = fmt.Errorf("ttl_ms must be 1 to %d", int64(MaxPeriodMs))
	errNumber    = fmt.Errorf("a session's number must be 1 to %d beyond the one acknowledged", MaxUnacked)
	errCost      = errors.New("the amount must not be negative")
	errLimit     = errors.New("the limit must not be negative")
	errRate      = errors.New("the limit must be at least 1")
	errBurst     = errors.New("the burst must not be negative")
	errSlowFill  = errors.New("the bucket would take more than a century to fill: lower the burst or raise the rate")
	errTooFast   = errors.New("the rate must be at most one token a nanosecond")
	errSyntax    = errors.New("syntax error")
	errExpireNX  = errors.New("NX and XX, GT or LT options at the same time are not compatible")
	errExpireGT  = errors.New("GT and LT options at the same time are not compatible")
)

// Validate accepts exactly the byte strings that a client may send: all that the state
// machine can apply but commits, and also calls, which a runner turns into commits. The
// error's text is for the client, to follow the prefix ERR.
func (c Command) Validate() error {
	if kind, _, _ := Common(c); kind != 0 {
		return nil
	}
	var v validator
	return v.validate(c)
}

// ValidTouches is Validate and then Touches, in one pass over a single op. It is
// for the log, so it takes commits and refuses calls.
func (c Command) ValidTouches(dst []Touch) ([]Touch, error) {
	if kind, key, _ := Common(c); kind != 0 {
		return append(dst, Touch{Key: key, Mode: shapes[kind].mode}), nil
	}
	v := validator{forLog: true}
	if err := v.validate(c); err != nil {
		return dst, err
	}
	if !v.single {
		return c.Touches(dst), nil
	}
	return append(dst, Touch{Key: v.last.Key, Mode: v.mode, Once: v.last.Kind.NamesID()}), nil
}

type validator struct {
	Reader
	forLog bool
	ops    int
	// If it keepsParts, it lists them as it goes. Otherwise each is read into last.
	keepsParts bool
	parts      Parts
	last       Part
	spend      spendSpan

	// Of the whole command, once it has proved valid.
	numbering Numbering
	after     Predecessors
	single    bool
	mode      Mode
}

// beginPart returns where the next part is to be read into. That may move when another is begun.
func (v *validator) beginPart() *Part {
	if !v.keepsParts {
		return &v.last
	}
	v.parts = slices.Grow(v.parts, 1)[:len(v.parts)+1]
	return &v.parts[len(v.parts)-1]
}

// endPart completes the part that was begun with that index and at that byte.
func (v *validator) endPart(index, start int) {
	if v.keepsParts {
		v.parts[index].Bytes, v.parts[index].inner = v.data[start:v.at], int32(len(v.parts)-index-1)
	}
}

func (v *validator) validate(c Command) error {
	v.data = c
	numbered := c.Kind() == KindNumbered
	n := &v.numbering
	if numbered {
		if v.after = v.Numbering(n); v.broken {
			return errMalformed
		}
		if !n.isValid() {
			return errNumber
		}
	}
	if len(c) > MaxCommandBytes || len(v.Rest()) > MaxCommandBytes-MaxNumberingBytes {
		return errTooLong
	}
	body := Reader{data: v.Rest()}
	err := v.command(0)
	switch {
	case v.broken:
		return errMalformed
	case err != nil:
		return err
	}
	v.single, v.mode = body.Kind().IsOp(), body.Mode()
	if !v.Done() || numbered && !n.Chained && v.mode == ModeRead || n.Chained && !isValidChain(n.Number, v.after, body.data) {
		return errMalformed
	}
	if c.IsStrict() {
		v.mode = ModeWrite
	}
	return nil
}

func (n *Numbering) isValid() bool { return n.Acked < n.Number && n.Number-n.Acked <= MaxUnacked }

// command checks the next command, which is a part of parent if that is not zero.
func (v *validator) command(parent Kind) error {
	kind := v.Kind()
	if !kind.IsOp() && !kind.IsGroup() && kind != KindOnce {
		return errMalformed
	}
	if first := v.data[v.at]; v.at > 0 && first&strictBit != 0 || !kind.IsOp() && first&flagsBit != 0 {
		return errMalformed
	}
	if kind == KindCall && v.forLog || kind == KindCommit && !v.forLog {
		return errMalformed
	}
	if !mayHold(parent, kind) {
		return fmt.Errorf("'%v' is not allowed inside '%v'", kind, parent)
	}
	var err error
	index, start := len(v.parts), v.at
	switch {
	case kind == KindOnce:
		err = v.onceCommand()
	case kind.IsGroup():
		err = v.groupCommand(parent)
	default:
		err = v.opCommand(parent)
	}
	if err == nil {
		v.endPart(index, start)
	}
	return err
}

func (v *validator) beginOp() *Op {
	p := v.beginPart()
	p.Count = 0
	v.Op(&p.Op)
	return &p.Op
}

func (v *validator) beginGroup() (kind Kind, parts int) {
	kind, parts = v.Group()
	*v.beginPart() = Part{Op: Op{Kind: kind}, Count: int32(parts)}
	return kind, parts
}

func (v *validator) opCommand(parent Kind) error {
	start := v.at
	op := v.beginOp()
	if v.ops++; v.ops > MaxOps {
		return errTooMany
	}
	if parent == KindSpend || parent == KindAll && op.IsSource() {
		return v.sourceCheck(op, parent, start)
	}
	if op.Flags == FlagBooks && op.Kind == KindDel && parent != KindMDel && ValidName(op.Key) && len(op.Key) <= MaxAccountBytes {
		return nil
	}
	if op.Kind == KindForget && !v.forLog && IsMarkedID(op.Key) {
		return errMarkedID
	}
	if parent == KindMSet && (op.Flags != 0 || op.TTLMs != 0) {
		return errSyntax
	}
	return op.validate()
}

func mayHold(parent, part Kind) bool {
	switch part {
	case KindHold, KindClose: // onceCommand takes these
		return false
	case KindCommit, KindInspect, KindPlan, KindAccount:
		return parent == 0
	case KindCall:
		return parent == 0 || parent == KindMulti
	case KindDeclare:
		return parent == KindCall
	case KindExpectKey, KindExpectHold, KindExpectID, KindExpectVersion, KindPut:
		return parent == KindCommit
	case KindWatch:
		return parent == 0 || parent == KindMulti || parent == KindCommit
	}
	switch parent {
	case KindCall:
		return false
	case KindAll:
		return part.FitsInJoint() || part == KindReserve
	case KindSpend:
		return part == KindDebit
	case KindMGet:
		return part == KindGet
	case KindMSet:
		return part == KindSet
	case KindMDel:
		return part == KindDel
	case KindMExists:
		return part == KindExists
	case KindMulti, KindCommit:
		return part != KindMulti
	case KindOnce:
		return part != KindMulti && part != KindOnce
	}
	return true
}

func (v *validator) onceCommand() error {
	id, ttlMs := v.Once()
	*v.beginPart() = Part{Op: Op{Kind: KindOnce, Key: id, TTLMs: ttlMs}, Count: 1}
	switch {
	case !v.forLog && IsMarkedID(id):
		return errMarkedID
	case v.Kind().IsJoint():
		return v.jointCommand(Joint{v.Kind(), id, ttlMs})
	case !ValidName(id):
		return errID
	case !validPeriod(ttlMs):
		return errTTL
	}
	return v.command(KindOnce)
}

func (v *validator) groupCommand(parent Kind) error {
	if head := (Reader{data: v.Rest()}); Kind(head.Byte()&kindMask) == KindCommit && !head.CommitHead().Reply.isOutcome() {
		return errMalformed
	}
	kind, parts := v.beginGroup()
	switch {
	case kind == KindAll && (parts == 0 || parts > MaxChecks):
		return errChecks
	case kind == KindSpend && parts == 0:
		return errSources
	case kind == KindMGet && parent == KindOnce && parts > MaxChecks:
		return errOnceMGet
	case parts > MaxOps:
		return errTooMany
	case parts == 0 && kind != KindMulti && kind != KindCall:
		return errMalformed
	}
	for range parts {
		if err := v.command(kind); err != nil {
			return err
		}
	}
	return nil
}

// ValidName reports whether a key, a hold or a TH.ONCE id may have that name.
func ValidName(name []byte) bool { return len(name) >= 1 && len(name) <= MaxKeyBytes }

func validPeriod(ms int64) bool { return ms >= 1 && ms <= MaxPeriodMs }

// Any reports whether at least one of those flags is set.
func (f Flags) Any(of Flags) bool { return f&of != 0 }

func (f Flags) all(of Flags) bool { return f&of == of }

func (op *Op) validate() error {
	shape := &shapes[op.Kind]
	switch {
	case op.Kind == KindAccount:
		return op.validateAccount()
	case op.IsOnTier():
		return op.validateTier()
	case op.Kind == KindPlan:
		return op.validatePlan()
	case !ValidName(op.Key):
		return errKey
	case op.Kind == KindPut:
		return op.validatePut()
	case op.Kind == KindDeclare && uint64(op.N) > uint64(AccessAdmin), op.Kind == KindWatch && uint64(op.N) > 1:
		return errMalformed
	case shape.fields&HasHold != 0 && !ValidName(op.Hold):
		return errHold
	case op.lapses():
	case op.Flags&^shape.flags != 0 || op.Flags.all(FlagForce|FlagRefund):
		return errSyntax
	}
	switch op.Kind {
	case KindDebit, KindTake, KindWindow, KindSlide, KindReserve, KindSettle:
		return op.validateCharge()
	case KindInspect:
		return op.validateInspect()
	case KindThrottle:
		return op.validateThrottle()
	case KindSet:
		return op.validateSet()
	case KindExpire:
		return op.validateExpire()
	}
	return nil
}

func (op *Op) validateCharge() error {
	switch {
	case op.N < 0:
		return errCost
	case op.Kind == KindReserve && !validPeriod(op.TTLMs):
		return errTTL
	case !op.Kind.IsLimit():
		return nil
	case !validPeriod(op.PeriodMs):
		return errPeriod
	case op.Kind == KindTake && op.Limit < 1:
		return errRate
	case op.Limit < 0:
		return errLimit
	case op.Burst < 0:
		return errBurst
	case !fillsInTime(uint64(op.Burst), op):
		return errSlowFill
	}
	return nil
}

func (op *Op) validateInspect() error {
	if op.Limit == 0 && op.PeriodMs == 0 && op.Burst == 0 {
		return nil
	}
	take := Op{Kind: KindTake, Limit: op.Limit, PeriodMs: op.PeriodMs, Burst: op.Burst}
	return take.validateCharge()
}

func (op *Op) validateThrottle() error {
	switch {
	case !validPeriod(op.PeriodMs):
		return errPeriod
	case op.Limit < 1:
		return errRate
	case op.Limit > op.PeriodMs*int64(Millisecond):
		return errTooFast
	case op.Burst < 0:
		return errBurst
	case !fillsInTime(uint64(op.Burst)+1, op):
		return errSlowFill
	}
	return nil
}

// fillsInTime reports whether burst * PeriodMs / Limit <= MaxPeriodMs.
func fillsInTime(burst uint64, op *Op) bool {
	needHi, needLo := bits.Mul64(burst, uint64(op.PeriodMs))
	mostHi, mostLo := bits.Mul64(MaxPeriodMs, uint64(op.Limit))
	return needHi < mostHi || needHi == mostHi && needLo <= mostLo
}

func (op *Op) validateSet() error {
	switch {
	case op.Flags.all(FlagNX | FlagXX), op.Flags.Any(FlagKeepTTL) && op.TTLMs != 0:
		return errSyntax
	case op.TTLMs < 0, op.Flags.Any(FlagAt) && op.TTLMs == 0:
		return errExpireTime(op.Kind)
	case !op.Flags.Any(FlagAt) && op.TTLMs > maxRelativeTTLMs:
		return errExpireTime(op.Kind)
	}
	return nil
}

func (op *Op) validateExpire() error {
	switch {
	case op.Flags.Any(FlagNX) && op.Flags.Any(FlagXX|FlagGT|FlagLT):
		return errExpireNX
	case op.Flags.all(FlagGT | FlagLT):
		return errExpireGT
	case !op.Flags.Any(FlagAt) && op.TTLMs > maxRelativeTTLMs:
		return errExpireTime(op.Kind)
	}
	return nil
}

func (op *Op) validatePut() error {
	if op.Flags&^FlagLife != 0 || op.N < OpaqueString || op.N > OpaquePage || op.TTLMs < 0 || len(op.Hold) > MaxValueBytes {
		return errMalformed
	}
	return nil
}

func errExpireTime(kind Kind) error {
	return fmt.Errorf("invalid expire time in '%v' command", kind)
}
