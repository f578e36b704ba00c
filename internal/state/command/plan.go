package command

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// Plan is an admin's terms for any number of keys. A SPEND only names it, so a spender cannot make up an allowance.
type Plan struct {
	// Allowance is what each key may spend in a period, before it draws on its balance.
	Allowance int64
	// Overdraft is how far below zero a SPEND may take its last key.
	Overdraft int64
	Calendar
	// Prefix is what the keys must start with.
	Prefix []byte
	// Alerts are the percentages of the allowance at which its use is an event.
	Alerts []byte
}

// Limits on a plan.
const (
	MaxPlanNameBytes = 64
	MaxAlerts        = 8
	// MaxPlanBytes bounds its encoding.
	MaxPlanBytes = 64 + maxZoneNameBytes + maxOffsetsBytes + MaxKeyBytes + MaxAlerts
)

var errPlanName = fmt.Errorf("a plan's name must be 1 to %d bytes long, without '@'", MaxPlanNameBytes)

// Append encodes the plan.
func (p *Plan) Append(dst []byte) []byte {
	for _, n := range [...]int64{p.Allowance, p.Overdraft, p.LengthMs, p.From} {
		dst = binary.AppendVarint(dst, n)
	}
	dst = append(dst, byte(p.Unit))
	for _, b := range [...][]byte{p.Prefix, p.Alerts, p.Zone.Name, p.Zone.offsets} {
		dst = AppendBytes(dst, b)
	}
	return dst
}

// Decode is the reverse of Append. The plan then points into the bytes.
func (p *Plan) Decode(b []byte) (ok bool) {
	r := Reader{data: b}
	p.Allowance, p.Overdraft, p.LengthMs, p.From, p.Unit = r.Varint(), r.Varint(), r.Varint(), r.Varint(), Unit(r.Byte())
	p.Prefix, p.Alerts, p.Zone = r.Bytes(), r.Bytes(), Zone{r.Bytes(), r.Bytes()}
	return r.Done() && !r.broken
}

// AddAlert keeps the alerts in order, each once.
func (p *Plan) AddAlert(percent int64) error {
	if percent < 1 || percent > 100 {
		return errors.New("an alert must be 1 to 100 percent")
	}
	if i, found := slices.BinarySearch(p.Alerts, byte(percent)); !found {
		p.Alerts = slices.Insert(p.Alerts, i, byte(percent))
	}
	return nil
}

func (p *Plan) validate() error {
	switch {
	case p.Allowance < 0:
		return errors.New("the allowance must not be negative")
	case p.Overdraft < 0:
		return errors.New("the overdraft must not be negative")
	case len(p.Prefix) > MaxKeyBytes:
		return fmt.Errorf("a prefix is at most %d bytes long", MaxKeyBytes)
	case len(p.Alerts) > MaxAlerts:
		return fmt.Errorf("a plan has at most %d alerts", MaxAlerts)
	}
	for i, percent := range p.Alerts {
		if percent < 1 || percent > 100 || i > 0 && percent <= p.Alerts[i-1] {
			return errMalformed
		}
	}
	return p.Calendar.validate()
}

// SetPlan is TH.PLAN SET.
func SetPlan(name []byte, p *Plan) Op {
	return Op{Kind: KindPlan, Key: name, Flags: FlagPlan, Facts: p.Append(nil)}
}

// GetPlan is TH.PLAN GET.
func GetPlan(name []byte) Op { return Op{Kind: KindPlan, Key: name, Flags: FlagGet} }

// DeletePlan is TH.PLAN DEL.
func DeletePlan(name []byte) Op { return Op{Kind: KindPlan, Key: name} }

func (op *Op) validatePlan() error {
	switch {
	case !validPlanName(op.Key):
		return errPlanName
	case op.Flags == 0 || op.Flags&^flagCopy == FlagGet:
		return nil
	case op.Flags == FlagPlan|flagCopy && !isTier(op.Facts[min(planVersionBytes, len(op.Facts)):]):
		return PlanCopy(op.Facts).validate()
	case op.Flags != FlagPlan:
		return errMalformed
	}
	return ValidatePlan(op.Facts)
}

// ValidatePlan says what is wrong with an encoded plan.
func ValidatePlan(encoded []byte) error {
	var p Plan
	if !p.Decode(encoded) {
		return errMalformed
	}
	return p.validate()
}

// CheckPlanName is for a name that a user has given. Validate would take one that begins with '@' for a tier's.
func CheckPlanName(name []byte) error {
	if !validPlanName(name) {
		return errPlanName
	}
	return nil
}

func validPlanName(name []byte) bool {
	return len(name) >= 1 && len(name) <= MaxPlanNameBytes && bytes.IndexByte(name, '@') < 0
}

// planMode is the Mode of the KindPlan that comes next.
func (r Reader) planMode() Mode {
	var op Op
	if r.Op(&op); op.Flags.Any(FlagGet) {
		return ModeRead
	}
	return ModeWrite
}

// A plan, and the books of a key that is spent under one, are stored as ids are, so they are bounded,
// saved and copied as those are. Their ids end in marks with which no client's may end.
const (
	recordMark = "\xff\x00tally"
	planMark   = "p" + recordMark
	booksMark  = "b" + recordMark

	// MarkBytes is what a mark adds to a name.
	MarkBytes = len(planMark)
)

var errMarkedID = fmt.Errorf("an id may not end in %q, which marks plans and books", recordMark)

// AppendPlanID appends the id of a plan's record.
func AppendPlanID(dst, name []byte) []byte { return append(append(dst, name...), planMark...) }

// AppendBooksID appends the id of the record of a key's books.
func AppendBooksID(dst, key []byte) []byte { return append(append(dst, key...), booksMark...) }

// PlanOf is the reverse of AppendPlanID.
func PlanOf(id []byte) (name []byte, ok bool) { return bytes.CutSuffix(id, []byte(planMark)) }

// BooksOf is the reverse of AppendBooksID. Unlike any other id, such a one belongs to its key's slot.
func BooksOf(id []byte) (key []byte, ok bool) { return bytes.CutSuffix(id, []byte(booksMark)) }

// IsMarkedID reports whether an id is that of a plan or of books.
func IsMarkedID(id []byte) bool { return bytes.HasSuffix(id, []byte(recordMark)) }

// Plans yields the name of each plan that the op uses, and how it does. These are not among
// a command's Touches: thousands of commands read one plan, and need no order among themselves.
func (op *Op) Plans(yield func(name []byte, mode Mode) bool) {
	switch {
	case op.Kind == KindAccount:
		yield(allTiers, ModeRead)
	case op.Kind == KindPlan && op.Flags.Any(FlagGet):
		yield(op.Key, ModeRead)
	case op.IsOnTier():
		_ = yield(op.Key, ModeWrite) && yield(allTiers, ModeWrite)
	case op.Kind == KindPlan:
		yield(op.Key, ModeWrite)
	case op.Flags.Any(FlagPlan):
		if plan, calendar := op.PlanNames(); yield(plan, ModeRead) && calendar != nil {
			yield(calendar, ModeRead)
		}
	}
}

// conflictOnAPlan reports whether one command changes a plan that the other uses.
func conflictOnAPlan(change, other Command) bool {
	changed, _ := change.Op()
	if changed.Kind != KindPlan || changed.Flags.Any(FlagGet) {
		return false
	}
	for op := range other.Ops() {
		if name, isPlan := PlanOf(op.Key); isPlan && op.Kind == KindExpectID && bytes.Equal(name, changed.Key) {
			return true
		}
		for name := range op.Plans {
			if bytes.Equal(name, changed.Key) || string(name) == AllTiers && changed.IsOnTier() {
				return true
			}
		}
	}
	return false
}
