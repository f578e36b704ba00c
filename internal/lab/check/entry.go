package check

import (
	"cmp"
	"hash/maphash"
	"math/big"
	"math/bits"
	"slices"
	"strconv"
)

// span is a moment known only to lie between two times, in Unix milliseconds.
// Clients never learn the exact time at which the store ran a command, so every
// time in the model is a span.
type span struct{ lo, hi float64 }

func (s span) plus(ms float64) span { return span{s.lo + ms, s.hi + ms} }
func (s span) meet(o span) span     { return span{max(s.lo, o.lo), min(s.hi, o.hi)} }
func (s span) later(o span) span    { return span{max(s.lo, o.lo), max(s.hi, o.hi)} }
func (s span) empty() bool          { return s.lo > s.hi }

// sum is a 128-bit integer: blind adds stay exact past 64 bits.
type sum struct {
	hi int64
	lo uint64
}

func (s sum) plus(n int64) sum {
	lo, carry := bits.Add64(s.lo, uint64(n), 0)
	return sum{s.hi + n>>63 + int64(carry), lo}
}

func (s sum) int64() (n int64, fits bool) { return int64(s.lo), s.hi == int64(s.lo)>>63 }

func (s sum) String() string {
	if n, fits := s.int64(); fits {
		return strconv.FormatInt(n, 10)
	}
	v := big.NewInt(s.hi)
	return v.Lsh(v, 64).Add(v, new(big.Int).SetUint64(s.lo)).String()
}

type kind uint8

const (
	missing kind = iota
	counter
	bucket
	window
	sliding
	onceID
	jointHold
	receipt
	plan
	books
)

// entry is the state of one key. It is never changed in place.
type entry struct {
	fields
	holds  []hold    // by name
	closed []closing // likewise
	draws  []draw    // of a jointHold, by key
	uses   []use     // of a sliding window, by time
}

type fields struct {
	kind kind
	// value is a counter's balance, or what a window has used.
	value sum
	// A mortal entry vanishes at its deadline: a counter expires, a bucket is
	// full, a window ends, an id is forgotten.
	mortal   bool
	deadline span
	// shape is a bucket's milliseconds a token, or a window's period.
	shape float64
	// first is the command that a TH.ONCE id belongs to.
	first *command
	// joint is the close that left a receipt, or the first hold that drew on a window.
	joint *joint
	terms *terms // of a plan
	// lapses is the end of a jointHold, and format8 means that it was opened in that format.
	lapses  span
	format8 bool
	// borrowed means that such a hold has taken the counter below zero, and that it has had holds ever since.
	borrowed bool
	// owes means that a SPEND has left it below zero.
	// longHold is only of format 10, and means that a hold has been given over a day since it last had none.
	owes, longHold bool
	parked         parked
	// lent is of books: what SPENDs that ended at their key took of a held allowance, and do not owe yet.
	lent int64
	// ofBalance and ofOthers are of books: what their key's balance has paid in the period, and what keys without a plan have.
	ofBalance, ofOthers payments
	// paidAsCredit means that a counter has paid for a SPEND while it had an expiry, and that no debt has kept it past one since.
	paidAsCredit bool
}

type hold struct {
	name     string
	amount   int64
	deadline span
	joint    bool
}

func (e entry) equal(o entry) bool {
	return e.fields == o.fields && slices.Equal(e.holds, o.holds) && slices.Equal(e.closed, o.closed) && slices.Equal(e.draws, o.draws) &&
		slices.Equal(e.uses, o.uses)
}

var hashSeed = maphash.MakeSeed()

func (e entry) hash() uint64 {
	h := maphash.Comparable(hashSeed, e.fields)
	for _, held := range e.holds {
		h += maphash.Comparable(hashSeed, held)
	}
	for _, closed := range e.closed {
		h += maphash.Comparable(hashSeed, closed)
	}
	for _, u := range e.uses {
		h += maphash.Comparable(hashSeed, u)
	}
	for _, d := range e.draws {
		h += maphash.Comparable(hashSeed, d)
	}
	return h
}

// maxDoubtfulHolds caps the holds whose every subset is tried as lapsed.
const maxDoubtfulHolds = 8

// aged lists what time may have made of the entry by now, least changed first.
// complete is false if there were too many possibilities to list.
func (e entry) aged(now span) (out []entry, complete bool) {
	if e.mortal && now.lo > e.deadline.hi {
		return []entry{{closed: e.closed}}, true
	}
	out, complete = e.lapsed(now)
	if e.parked == parkedAhead {
		out = withParkedAged(out, now)
	}
	if e.mortal && now.hi >= e.deadline.lo {
		out = append(out, entry{closed: e.closed})
	}
	return out, complete
}

func (e entry) lapsed(now span) (out []entry, complete bool) {
	var doubtful []hold
	for _, h := range e.holds {
		if now.lo > h.deadline.hi {
			e = e.lapse(h)
		} else if now.hi >= h.deadline.lo {
			doubtful = append(doubtful, h)
		}
	}
	slices.SortStableFunc(doubtful, func(a, b hold) int { return cmp.Compare(a.deadline.lo, b.deadline.lo) })
	complete = len(doubtful) <= maxDoubtfulHolds
	out = []entry{e}
	for _, h := range doubtful {
		from := out
		if !complete {
			from = out[len(out)-1:]
		}
		for _, earlier := range from {
			out = append(out, earlier.lapse(h))
		}
	}
	return out, complete
}

func (e entry) findHold(name string) (int, bool) {
	return slices.BinarySearchFunc(e.holds, name, func(h hold, name string) int { return cmp.Compare(h.name, name) })
}

// release closes a hold and gives its amount back.
func (e entry) release(h hold) entry {
	i, _ := e.findHold(h.name)
	e.holds = slices.Delete(slices.Clone(e.holds), i, i+1)
	e.value, e.borrowed = e.value.plus(h.amount), e.borrowed && len(e.holds) > 0
	return e
}
