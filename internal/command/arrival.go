package command

import (
	"math"
	"slices"
	"time"
)

// A TH.ONCE carries its arrival: the cluster's time when the first edge, replica or Go
// client got it. Its id is judged as of then, however long it is held up afterwards.
// A call carries one too, for the ids in its script. Zero means that none was set.
//
// With the arrival goes its doubt: how much earlier the command may have come, in milliseconds.
const (
	dateBytes    = 8
	arrivalBytes = dateBytes + 2
	// Where it lies in each.
	onceArrivalAt, callArrivalAt = 1, 1 + 4 + 1
)

// arrivalField returns the bytes of a part's arrival, or nil if it has none.
func arrivalField(part Command) []byte {
	switch part.Kind() {
	case KindOnce:
		return part[onceArrivalAt:][:arrivalBytes]
	case KindCall:
		return part[callArrivalAt:][:arrivalBytes]
	}
	return nil
}

// Arrival returns that of a TH.ONCE or a call without a number, and otherwise zero.
func (c Command) Arrival() Time {
	if field := arrivalField(c); field != nil {
		return Time(le.Uint64(field))
	}
	return 0
}

// TakesArrival is a quick test of whether SetArrival could change the command. It never changes one that
// has a number, since the copies of that must stay alike, whichever way they take.
func (c Command) TakesArrival() bool {
	kind := c.Kind()
	return kind == KindOnce || kind == KindCall || kind == KindMulti
}

// SetArrival dates, in place, each part of a valid command that has no arrival yet.
func (c Command) SetArrival(at Time) { c.SetDoubtfulArrival(at, 0) }

// SetDoubtfulArrival is SetArrival, and adds to the Doubt of the parts that it dates.
func (c Command) SetDoubtfulArrival(at Time, doubt time.Duration) {
	if !c.TakesArrival() {
		return
	}
	for part := range c.Parts() {
		if field := arrivalField(part); field != nil && le.Uint64(field) == 0 {
			le.PutUint64(field, uint64(at))
			part.AddDoubt(doubt)
		}
	}
}

// Doubt returns how long before its Arrival a TH.ONCE or a call may have come.
func (c Command) Doubt() time.Duration {
	if field := arrivalField(c); field != nil {
		return time.Duration(le.Uint16(field[dateBytes:])) * time.Millisecond
	}
	return 0
}

// AddDoubt adds to the Doubt of each part, and rounds up. More than a minute is as good as a minute, since such a try never runs.
func (c Command) AddDoubt(doubt time.Duration) {
	if !c.TakesArrival() {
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
