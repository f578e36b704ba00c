package account

// customerRecord is the first level of a path, with what only a customer has. The level's
// at is the customer's time, and its period is the identity of the present one.
//
// A customer that is deleted stays for a moment as an unset level. So if it is set again, its time has not gone back,
// and none of its periods can pass for an earlier one, which unset levels below it may still have usage in.
type customerRecord struct {
	level
	wallet
	// inFormat10 is not stored. It says that the command in hand must mean what it did in that format.
	inFormat10 bool
}

// clear makes it a customer without a record.
func (cu *customerRecord) clear() {
	cu.level.clear()
	cu.books = books{}
}

// forget leaves only the time and the identity of the period.
func (cu *customerRecord) forget(idle int64) {
	at, period := cu.at, cu.period
	cu.clear()
	cu.at, cu.period, cu.end = at, period, max(at, period)+1-idle
}

func (cu *customerRecord) schedule() schedule {
	return schedule{cu.number(optionEvery), cu.number(optionFrom)}
}

// advance brings the customer up to a later time. It returns the statement of a period that has ended, if there is one.
func (cu *customerRecord) advance(now, dayEnd int64) (closed *statement) {
	if now >= cu.periodEnd {
		cu.wallet.expire(cu.periodEnd)
		closed = cu.closePeriod(cu.periodEnd)
		start, _ := cu.schedule().around(now)
		cu.beginPeriod(start, now)
	}
	cu.wallet.expire(now)
	cu.level.advance(now, cu.period, dayEnd)
	return closed
}

func (cu *customerRecord) closePeriod(end int64) *statement {
	if cu.changes == 0 {
		return nil
	}
	cu.statements++
	s := &statement{number: cu.statements, start: cu.start, end: max(cu.start, end), totals: cu.wallet.totals}
	s.tier.set(cu.tier.name)
	return s
}

// beginPeriod gives it an identity that is at least the time, and that only rises.
func (cu *customerRecord) beginPeriod(start, now int64) {
	start = max(start, cu.start) // only after a rewound restore can a period have begun later
	_, cu.periodEnd = cu.schedule().around(max(start, now))
	cu.start, cu.period, cu.inPeriod = start, max(cu.period+1, now), Amounts{}
	cu.allowanceUsed, cu.changes = 0, 0
}

func (cu *customerRecord) funds() int64 {
	funds := cu.wallet.funds(cu.number(optionAllowance), cu.number(optionOverdraft))
	if cu.inFormat10 {
		return funds
	}
	return min(funds, cu.moneyRoom())
}

func (cu *customerRecord) available() int64 { return max(0, cu.funds()-cu.holds.of(Cost)) }

// pay is the part of a charge that only a customer has.
func (cu *customerRecord) pay(amounts *Amounts) {
	if amounts[Cost] != 0 {
		cu.wallet.pay(amounts[Cost], cu.number(optionAllowance), cu.periodEnd)
	}
	cu.wallet.count(totalRequests, amounts[Requests])
	cu.wallet.count(totalTokens, amounts[Tokens])
	cu.wallet.count(totalUnits, amounts[Units])
}

// overflows also stands for the levels below. None holds more than the customer, or uses more in a period than its totals.
func (cu *customerRecord) overflows() bool {
	return cu.wallet.overflows() || max(cu.holds.of(Cost), cu.holds.of(Tokens), cu.holds.of(Units)) > maxSum
}
