package account

import (
	"slices"
	"strconv"
)

// What the tools need of the records in a backup. Each takes one that has passed Check.

// Shifted returns a record as it is to be restored with the cluster's time moved from clock by so many milliseconds.
//
// A customer's time, its buckets, its calls and its receipts are moments, and move. Periods, statements and promotions
// are dates, and stay, so no period opens again. The usage of the day that the time is put back to, or of a later one, counts for
// the rest of that day. A day's usage ends if the time is put past it. Nothing else ends sooner than it would have.
func Shifted(name, value []byte, clock, by int64) []byte {
	moved := func(t int64) int64 {
		if t == 0 || t == never {
			return t
		}
		return max(t+by, 1)
	}
	value = slices.Clone(value)
	switch kind := KindOf(name); kind {
	case KindCall:
		le.PutUint64(value, uint64(moved(End(value))))
	case KindCustomer, KindLevel:
		var u usage
		*u.bytes() = [usageBytes]byte(value)
		if by > 0 && moved(u.at)/day != u.at/day {
			u.inDay = Amounts{}
		}
		if dayStart := endOfDay(clock+by) - day; by < 0 && u.at >= dayStart {
			u.at = max(moved(u.at), dayStart)
		} else {
			u.at = moved(u.at)
		}
		u.end = max(u.end, moved(u.end))
		for i := range u.holds {
			u.holds[i].end = moved(u.holds[i].end)
		}
		if kind == KindLevel {
			u.end = max(u.end, u.dayEnd())
		}
		copy(value, u.bytes()[:])
	case KindPayment:
		le.PutUint64(value, uint64(max(End(value), moved(End(value)))))
	}
	return value
}

// Description is what an export says of a record.
type Description struct {
	// Kind is customer, level, statement or call.
	Kind string
	Path []byte
	// ID is a call's.
	ID []byte
	// End is that of the period or the call, or zero.
	End int64
	// Fields are names and values in turn. The first is a customer's balance, a cost, or a statement's number.
	Fields []string
}

// PathOf returns that of the level which a record belongs to.
func PathOf(name []byte) []byte {
	var n names
	n.parse(name)
	path := n.level(n.depth - 1)
	return path[:len(path)-1]
}

// Describe yields nothing for a receipt, a payment, refusals and a deleted customer. It shows a record as it was last written,
// and the statement of a period that has ended by now, which only the customer's next command would write.
func Describe(name, value []byte, now int64, yield func(Description)) {
	kind := KindOf(name)
	d := Description{Path: PathOf(name)}
	var cu customerRecord
	var k call
	var all statements
	switch {
	case kind == KindCustomer && cu.decodeAny(value) && cu.isSet():
		d.Kind, d.End = "customer", cu.periodEnd
		d.addNumbers([]string{"balance"}, []int64{cu.balance()})
		d.addOptions(cu.ownTerms())
		d.addNumbers(totalNames[:], cu.totals[:])
		d.addNumbers([]string{"start", "allowance_used"}, []int64{cu.start, cu.allowanceUsed})
		for _, p := range cu.promotions[:cu.live] {
			d.addNumbers([]string{"promotion_left", "promotion_expires"}, []int64{p.left, p.expires})
		}
		yield(d)
		if s := cu.dueStatement(now); s != nil {
			yield(s.describe(d.Path))
		}
	case kind == KindLevel && cu.level.decodeAny(value, lowerOptions):
		d.Kind = "level"
		d.addNumbers(meterNames[:], cu.inPeriod[:])
		d.addNumbers([]string{"as_of"}, []int64{cu.at})
		d.addOptions(cu.ownTerms())
		yield(d)
	case kind == KindCall && k.decode(value) && !k.receipt:
		d.Kind, d.ID, d.End = "call", name[len(d.Path)+3:], k.end
		d.addNumbers(meterNames[:], k.held[:])
		yield(d)
	case kind == KindStatements && decode(&all, value):
		for _, s := range all {
			yield(s.describe(d.Path))
		}
	}
}

// dueStatement is for a record that has only been decoded, which it changes. A statement takes nothing from the tier but its name.
func (cu *customerRecord) dueStatement(now int64) *statement {
	named := *noTier
	if cu.own.has(optionTier) {
		named.name = slices.Clone(cu.ownName(optionTier))
	}
	cu.putUnder(&named)
	now = max(now, cu.at)
	return cu.advance(now, endOfDay(now))
}

func (s *statement) describe(customer []byte) Description {
	d := Description{Kind: "statement", Path: customer, End: s.end}
	d.Fields = []string{"number", strconv.FormatInt(s.number, 10), "tier", string(s.tier.get())}
	d.addNumbers(totalNames[:], s.totals[:])
	d.addNumbers([]string{"start"}, []int64{s.start})
	return d
}

// LimitsDays reports a customer or a level that has a limit for each day among its own options.
func LimitsDays(name, value []byte) bool {
	if kind := KindOf(name); kind != KindCustomer && kind != KindLevel {
		return false
	}
	var u usage
	*u.bytes() = [usageBytes]byte(value)
	return u.own.limitsPer(perDay)
}

// TierLimitsDays is LimitsDays for a tier that has passed CheckTier.
func TierLimitsDays(encoded []byte) bool {
	t, _ := decodeTier(encoded)
	return t.has.limitsPer(perDay)
}

// TierLimitsPeriods is TierLimitsDays for billing periods.
func TierLimitsPeriods(encoded []byte) bool {
	t, _ := decodeTier(encoded)
	return t.has.limitsPer(perPeriod)
}

// PeriodEnd is that of the period in which a customer was last written. It is zero for any other record.
func PeriodEnd(name, value []byte) int64 {
	var cu customerRecord
	if KindOf(name) != KindCustomer || !cu.decodeAny(value) || !cu.isSet() {
		return 0
	}
	return cu.periodEnd
}

func (s optionSet) limitsPer(per span) bool {
	for limit := range (s & allLimits).all() {
		if limit != optionCalls && limit.span() == per {
			return true
		}
	}
	return false
}

// InOneDay reports whether two times count against the same day's limits.
func InOneDay(a, b int64) bool { return endOfDay(a) == endOfDay(b) }

// DescribeTier returns the options of one that has passed CheckTier, as names and values in turn.
func DescribeTier(encoded []byte) []string {
	var d Description
	t, _ := decodeTier(encoded)
	d.addOptions(t)
	return d.Fields
}

func (d *Description) addOptions(t terms) {
	for o := range t.has.all() {
		d.Fields = append(d.Fields, o.String(), string(t.text(o)))
	}
}

func (d *Description) addNumbers(names []string, numbers []int64) {
	for i, name := range names {
		d.Fields = append(d.Fields, name, strconv.FormatInt(numbers[i], 10))
	}
}
