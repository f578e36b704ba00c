package command

import (
	"bytes"
	"math"
	"slices"
	"time"
)

// A TH.ONCE carries its arrival: the cluster's time when the first edge, replica or Go
// client got it. Its id is judged as of then, however long it is held up afterwards.
// A call carries one too, for the ids in its script, and so does a command on an account that has an id.
// Zero means that none was set.
//
// Until then a front end may keep a correction there, as a negative number: see Backdate.
//
// With the arrival goes its doubt: how much earlier the command may have come, in milliseconds.
const (
	dateBytes    = 8
	arrivalBytes = dateBytes + 2
	// Where it lies in each.
	onceArrivalAt, callArrivalAt = 1, 1 + 4 + 1
)

// DatePrecision is a doubt that is too small to count. The replicas' clocks may differ by as much, and a try
// may take as long to reach the store. Within it a try has its latest date, which is never before it was sent.
const DatePrecision = 2 * time.Millisecond

// Grace is how long a command with an id or a hold may take from its arrival to its turn.
const Grace = 5 * Second

// CanBeHeldUp reports whether a command that is no transaction has an id or opens a hold, or is a call, which may.
func (c Command) CanBeHeldUp() bool {
	if arrivalField(c) != nil {
		return true
	}
	for op := range c.Ops() {
		if op.Kind == KindReserve {
			return true
		}
	}
	return false
}

// arrivalField returns the bytes of a part's arrival, or nil if it has none.
func arrivalField(part Command) []byte {
	switch part.Kind() {
	case KindOnce:
		return part[onceArrivalAt:][:arrivalBytes]
	case KindCall:
		return part[callArrivalAt:][:arrivalBytes]
	case KindAccount:
		if accountHasID(part) {
			return part[len(part)-1-arrivalBytes:][:arrivalBytes]
		}
	}
	return nil
}

// Arrival returns that of a TH.ONCE or a call without a number, and otherwise zero.
func (c Command) Arrival() Time {
	arrival, _ := c.ArrivalAndDoubt()
	return arrival
}

// ArrivalAndDoubt returns both for the price of one.
func (c Command) ArrivalAndDoubt() (arrival Time, doubt time.Duration) {
	if field := arrivalField(c); field != nil {
		return max(0, Time(le.Uint64(field))), time.Duration(le.Uint16(field[dateBytes:])) * time.Millisecond
	}
	return 0, 0
}

// TakesArrival is a quick test of whether SetArrival could change the command. It never changes one that
// has a number, since the copies of that must stay alike, whichever way they take.
func (c Command) TakesArrival() bool {
	kind := c.Kind()
	return kind == KindOnce || kind == KindCall || kind == KindMulti || kind == KindAccount && accountHasID(c)
}

// SetArrival dates, in place, each part of a valid command that has no arrival yet.
func (c Command) SetArrival(at Time) { c.SetDoubtfulArrival(at, 0) }

// SetDoubtfulArrival is SetArrival, and adds to the Doubt of the parts that it dates.
func (c Command) SetDoubtfulArrival(at Time, doubt time.Duration) {
	if !c.TakesArrival() {
		return
	}
	for part := range c.Parts() {
		if field := arrivalField(part); field != nil && part.Arrival() == 0 {
			le.PutUint64(field, uint64(max(0, at-Time(correctionIn(field)))))
			part.AddDoubt(doubt)
		}
	}
}

// Backdate says that each part which has no arrival yet came so much earlier than SetArrival will say. Calls add up.
func (c Command) Backdate(by time.Duration) {
	if by == 0 || !c.TakesArrival() {
		return
	}
	for part := range c.Parts() {
		if field := arrivalField(part); field != nil && part.Arrival() == 0 {
			le.PutUint64(field, uint64(noCorrection+correctionIn(field)+by))
		}
	}
}

// Postdate says that each part which has an arrival may have come up to so much later, since its date may be from a frozen clock.
func (c Command) Postdate(by time.Duration) {
	if !c.TakesArrival() {
		return
	}
	for part := range c.Parts() {
		if part.Arrival() != 0 {
			le.PutUint64(arrivalField(part), uint64(part.Arrival().Plus(Time(by))))
			part.AddDoubt(by)
		}
	}
}

// Lead returns the most by which a part that has no arrival yet may have come before SetArrival will say.
func (c Command) Lead() time.Duration {
	if field := arrivalField(c); field != nil && c.Arrival() == 0 {
		return correctionIn(field) + c.Doubt()
	}
	return 0
}

// noCorrection is in the middle of the negative numbers, since a correction has either sign.
const noCorrection = math.MinInt64 / 2

func correctionIn(field []byte) time.Duration {
	if stored := time.Duration(le.Uint64(field)); stored != 0 {
		return stored - noCorrection
	}
	return 0
}

// Doubt returns how long before its Arrival a TH.ONCE or a call may have come.
func (c Command) Doubt() time.Duration {
	_, doubt := c.ArrivalAndDoubt()
	return doubt
}

// AddDoubt adds to the Doubt of each part, if that counts, and rounds up.
// More than a minute is as good as a minute, since such a try never runs.
func (c Command) AddDoubt(doubt time.Duration) {
	if doubt <= DatePrecision || !c.TakesArrival() {
		return
	}
	for part := range c.Parts() {
		if field := arrivalField(part); field != nil {
			le.PutUint16(field[dateBytes:], uint16(min((part.Doubt()+doubt+time.Millisecond-1).Milliseconds(), math.MaxUint16)))
		}
	}
}

// WithoutArrival returns a copy that is as its sender made it.
func (c Command) WithoutArrival() Command {
	c = slices.Clone(c)
	for part := range c.Parts() {
		clear(arrivalField(part))
	}
	return c
}

// MayReserve reports whether a valid command can open a hold. Of a call it can only tell that the command is named in it.
func (c Command) MayReserve() bool {
	r := c.Body()
	if r.Kind() == KindOnce {
		r.Once()
	}
	if kind := r.Kind(); kind.IsOp() { // most traffic, and not worth decoding
		return kind == KindReserve
	}
	for op := range c.Ops() {
		if op.Kind == KindReserve || op.Kind == KindDebit && op.Flags.Any(FlagHeld) {
			return true
		}
	}
	if !c.HasCall() || !mentions(c, ".reserve") && !mentions(c, ".all") {
		return false
	}
	text := bytes.ToUpper(c)
	return bytes.Contains(text, []byte("TH.RESERVE")) || bytes.Contains(text, []byte("TH.ALL")) && bytes.Contains(text, []byte("RESERVE"))
}

// MayHaveID reports whether a valid command without a number has an id. Of a script it can only tell that the word is in it.
func (c Command) MayHaveID() bool {
	if !c.TakesArrival() {
		return false
	}
	for part := range c.Parts() {
		if kind := part.Kind(); kind == KindOnce || kind == KindAccount || kind == KindCall && (mentions(part, ".once") || mentions(part, ".hold") || mentions(part, ".close")) {
			return true
		}
	}
	return false
}

// mentions looks for a word that begins with a dot, in either case.
func mentions(call []byte, word string) bool {
	for {
		dot := bytes.IndexByte(call, '.')
		if dot < 0 || len(call)-dot < len(word) {
			return false
		}
		if bytes.EqualFold(call[dot:][:len(word)], []byte(word)) {
			return true
		}
		call = call[dot+1:]
	}
}
