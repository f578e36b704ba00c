package account

import (
	"errors"
	"fmt"
	"iter"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// option is one of the terms of an account or a tier. The first ones are the
// limits on meters: see limitOn. The values are part of the disk format.
type option uint8

const (
	optionCalls option = option(meters)*option(spans) + iota
	optionAllowance
	optionOverdraft
	optionLease
	optionKeep
	optionEvery
	optionFrom
	optionSuspended
	optionTier
	optionMembers
	options

	// reasonMoney is no option, but stands beside them as the reason for a refusal.
	reasonMoney = options
)

func limitOn(m Meter, s span) option { return option(s)*option(meters) + option(m) }

// meter and span are for an option below optionCalls.
func (o option) meter() Meter { return Meter(o % option(meters)) }
func (o option) span() span   { return span(o / option(meters)) }

var optionNames = func() (names []string) {
	for o := range optionCalls {
		names = append(names, meterNames[o.meter()]+"/"+spanNames[o.span()])
	}
	return append(names, "calls", "allowance", "overdraft", "lease", "keep", "every", "from", "suspended", "tier", "members", "money")
}()

func (o option) String() string { return optionNames[o] }

// optionSet has a bit for each option.
type optionSet uint32

const (
	bucketLimits optionSet = 1<<buckets - 1
	meterLimits  optionSet = 1<<optionCalls - 1
	allLimits              = meterLimits | 1<<optionCalls
	numbers      optionSet = 1<<optionSuspended - 1
	allOptions   optionSet = 1<<options - 1

	tierOptions     = lowerOptions&^(1<<optionTier|1<<optionSuspended) | 1<<optionAllowance | 1<<optionOverdraft | 1<<optionLease | 1<<optionKeep
	lowerOptions    = allLimits | 1<<optionTier | 1<<optionSuspended | 1<<optionMembers
	customerOptions = allOptions
)

// TierOptions names every option that a tier can have.
func TierOptions() (names []string) {
	for o := range tierOptions.all() {
		names = append(names, o.String())
	}
	return names
}

func (s optionSet) has(o option) bool { return s&(1<<o) != 0 }
func (s optionSet) count() int        { return bits.OnesCount32(uint32(s)) }

func (s optionSet) first() option            { return option(bits.TrailingZeros32(uint32(s))) }
func (s optionSet) withoutFirst() optionSet  { return s & (s - 1) }
func (s optionSet) countBefore(o option) int { return (s & (1<<o - 1)).count() }

func (s optionSet) all() iter.Seq[option] {
	return func(yield func(option) bool) {
		for rest := s; rest != 0 && yield(rest.first()); rest = rest.withoutFirst() {
		}
	}
}

// everyMonth is the value of optionEvery that is no number of milliseconds.
const everyMonth = 0

// optionNumbers has a value for each option that is a number.
type optionNumbers [optionSuspended]int64

// defaults are for those that are no limits.
var defaults = optionNumbers{optionLease: minute, optionKeep: 30 * second, optionEvery: everyMonth}

// bounds is for an option that is a number.
func (o option) bounds() (least, most int64) {
	switch o {
	case optionLease:
		return second, day
	case optionKeep:
		return 30 * second, 7 * day
	case optionEvery:
		return second, 366 * day
	case optionFrom:
		return 0, MaxDate
	}
	return 0, MaxAmount
}

func (o option) allows(value int64) bool {
	least, most := o.bounds()
	return least <= value && value <= most || o == optionEvery && value == everyMonth
}

// tierName holds a name without a pointer, so that it outlives the record that it was read from.
type tierName struct {
	length uint8
	bytes  [MaxLevelBytes]byte
}

func (n *tierName) set(name []byte) { n.length = uint8(copy(n.bytes[:], name)) }
func (n *tierName) get() []byte     { return n.bytes[:n.length] }

func checkTierName(name []byte) error {
	if len(name) == 0 || len(name) > MaxLevelBytes || string(name) == Removal {
		return fmt.Errorf("a tier's name has 1 to %d bytes, and is not %q", MaxLevelBytes, Removal)
	}
	return nil
}

// terms are the options of one account or tier. Only the fields of those in has mean anything.
type terms struct {
	has           optionSet
	numbers       optionNumbers
	tier, members tierName
}

func (t *terms) code(c *codec) {
	c.set(&t.has, allOptions)
	t.codeValues(c)
}

func (t *terms) codeValues(c *codec) {
	for o := range (t.has & numbers).all() {
		c.word(&t.numbers[o])
	}
	if t.has.has(optionTier) {
		c.name(&t.tier)
	}
	if t.has.has(optionMembers) {
		c.name(&t.members)
	}
}

// tierNames yields the tiers that the terms refer to.
func (t *terms) tierNames(yield func([]byte) bool) {
	if t.has.has(optionTier) && !yield(t.tier.get()) {
		return
	}
	if t.has.has(optionMembers) {
		yield(t.members.get())
	}
}

// text is an option's value, as a Change would be given it.
func (t *terms) text(o option) []byte {
	switch {
	case o == optionTier:
		return t.tier.get()
	case o == optionMembers:
		return t.members.get()
	case o == optionSuspended:
		return []byte("yes")
	case o == optionEvery && t.numbers[o] == everyMonth:
		return []byte("month")
	}
	return strconv.AppendInt(nil, t.numbers[o], 10)
}

// Removal is the value that removes an option.
const Removal = "-"

// Change sets some options, and removes some. The zero value changes nothing.
type Change struct {
	given   terms
	removed optionSet
}

// Set adds an option by its name, with its value as text.
func (ch *Change) Set(name, value []byte) error {
	at := slices.IndexFunc(optionNames[:options], func(known string) bool { return isWord(name, known) })
	if at < 0 {
		return fmt.Errorf("there is no option %.70q", name)
	}
	o := option(at)
	switch {
	case ch.named().has(o):
		return fmt.Errorf("%v is given twice", o)
	case string(value) == Removal:
		ch.removed |= 1 << o
		return nil
	}
	err := ch.given.parse(o, value)
	if err == nil {
		ch.given.has |= 1 << o
	}
	return err
}

func (t *terms) parse(o option, value []byte) error {
	switch {
	case o == optionTier:
		t.tier.set(value)
		return checkTierName(value)
	case o == optionMembers:
		t.members.set(value)
		return checkTierName(value)
	case o == optionSuspended && !isWord(value, "yes"):
		return fmt.Errorf("suspended is yes, or %q to end the suspension", Removal)
	case o == optionSuspended:
	case o == optionEvery && isWord(value, "month"):
		t.numbers[o] = everyMonth
	default:
		least, most := o.bounds()
		n, ok := command.ParseInt(value)
		if t.numbers[o] = n; !ok || n < least || n > most {
			return errRange(o.String(), least, most)
		}
	}
	return nil
}

func (ch *Change) named() optionSet { return ch.given.has | ch.removed }

// check requires every option to be valid, and among those that the kind of holder can have.
func (ch *Change) check(allowed optionSet, holder string) error {
	if misplaced := ch.named() &^ allowed; misplaced != 0 {
		var names []string
		for o := range misplaced.all() {
			names = append(names, o.String())
		}
		return fmt.Errorf("%s cannot have %s", holder, strings.Join(names, " or "))
	}
	if ch.given.has&ch.removed != 0 {
		return errMalformed
	}
	return ch.given.check()
}

// earliestDate is the start of 1980. A date in seconds, one such as 20270315, and a length all lie before it.
const earliestDate = 315_532_800_000

var errMistakenDate = errors.New("from is a date in Unix milliseconds, such as 1805068800000, and this one lies before 1980")

// hasMistakenDate lets a time of the day or of the week pass, which is as good as a date where only that matters.
func (ch *Change) hasMistakenDate() bool {
	from := ch.given.numbers[optionFrom]
	isTimeOfWeek := from < 7*day && from%minute == 0
	return ch.given.has.has(optionFrom) && from < earliestDate && !isTimeOfWeek
}

func (t *terms) check() error {
	for o := range (t.has & numbers).all() {
		if !o.allows(t.numbers[o]) {
			least, most := o.bounds()
			return errRange(o.String(), least, most)
		}
	}
	for name := range t.tierNames {
		if err := checkTierName(name); err != nil {
			return err
		}
	}
	return nil
}

func (ch *Change) applyTo(t *terms) {
	t.has = t.has&^ch.removed | ch.given.has
	for o := range (ch.given.has & numbers).all() {
		t.numbers[o] = ch.given.numbers[o]
	}
	if ch.given.has.has(optionTier) {
		t.tier = ch.given.tier
	}
	if ch.given.has.has(optionMembers) {
		t.members = ch.given.members
	}
}
