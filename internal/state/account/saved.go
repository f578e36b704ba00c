package account

import (
	"slices"
	"strconv"
)

// What the tools need of the records in a backup. Each takes one that has passed Check.

// Shifted returns a record as it is to be restored with the cluster's time moved by so many milliseconds.
//
// A customer's time, its buckets, its calls and its receipts are moments, and move. Periods, statements and promotions
// are dates, and stay, so no period opens again. A day's usage counts for the rest of the day in which it then lies,
// unless the time is put past its own. Nothing else ends sooner than it would have.
func Shifted(name, value []byte, by int64) []byte {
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
		u.end, u.at, u.holds[0].end, u.holds[1].end = max(u.end, moved(u.end)), moved(u.at), moved(u.holds[0].end), moved(u.holds[1].end)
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

// Describe yields nothing for a receipt, a payment, refusals and a deleted customer. It shows a record as it was last written.
func Describe(name, value []byte, yield func(Description)) {
	var n names
	kind := n.parse(name)
	path := n.level(n.depth - 1)
	d := Description{Path: path[:len(path)-1]}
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
	case kind == KindLevel && cu.level.decodeAny(value, lowerOptions):
		d.Kind = "level"
		d.addNumbers(meterNames[:], cu.inPeriod[:])
		d.addNumbers([]string{"as_of"}, []int64{cu.at})
		d.addOptions(cu.ownTerms())
		yield(d)
	case kind == KindCall && k.decode(value) && !k.receipt:
		d.Kind, d.ID, d.End = "call", name[len(path)+2:], k.end
		d.addNumbers(meterNames[:], k.held[:])
		yield(d)
	case kind == KindStatements && decode(&all, value):
		for _, s := range all {
			d.Kind, d.End, d.Fields = "statement", s.end, []string{"number", strconv.FormatInt(s.number, 10), "tier", string(s.tier.get())}
			d.addNumbers(totalNames[:], s.totals[:])
			d.addNumbers([]string{"start"}, []int64{s.start})
			yield(d)
		}
	}
}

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
