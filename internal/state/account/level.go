package account

// level is the record of one level of a path: its own terms, and what it has used and holds.
type level struct {
	usage
	buckets [buckets]bucket
	own     terms

	// tier is the one in force. It is not stored.
	tier *tier
}

// usage is the part of a level that has a fixed size. Its layout is part of the disk format.
type usage struct {
	// end is never for a level that has been set. An unset one ends when all its usage has.
	end int64
	// at is the time that the usage has been brought up to, and period the customer's period then.
	at, period      int64
	inDay, inPeriod Amounts
	holds           holds
	// hasBuckets are those that were in force at that time. hasOwn stands for own.has in the record.
	hasBuckets, hasOwn optionSet
}

func (l *level) isSet() bool { return l.end == never }

// clear makes it a level without a record.
func (l *level) clear() { l.usage, l.own.has = usage{}, 0 }

// inForce is the options that the level or its tier has.
func (l *level) inForce() optionSet { return l.own.has | l.tier.has }

// number is the value in force of an option that is one.
func (l *level) number(o option) int64 {
	switch {
	case l.own.has.has(o):
		return l.own.numbers[o]
	case l.tier.has.has(o):
		return l.tier.numbers[o]
	}
	return defaults[o]
}

// advance brings the usage up to a later time, which is in the given period of its customer.
func (l *level) advance(now, period int64) {
	if now/day != l.at/day {
		l.inDay = Amounts{}
	}
	if period != l.period {
		l.inPeriod = Amounts{}
	}
	l.holds.lapse(now)
	inForce := l.inForce() & bucketLimits
	for o := range inForce.all() {
		if l.hasBuckets.has(o) {
			l.buckets[o].refill(l.number(o), bucketMs[o.span()], now-l.at)
		} else {
			l.buckets[o] = bucket{}
		}
	}
	l.at, l.period, l.hasBuckets = now, period, inForce
}

func (l *level) charge(amounts *Amounts) {
	l.inDay.add(amounts)
	l.inPeriod.add(amounts)
	for o := range l.hasBuckets.all() {
		l.buckets[o].take(l.number(o), amounts[o.meter()])
	}
}

// used is what counts against a limit on a meter, apart from holds.
func (l *level) used(limit option) int64 {
	switch limit.span() {
	case perDay:
		return l.inDay[limit.meter()]
	case perPeriod:
		return l.inPeriod[limit.meter()]
	}
	return l.buckets[limit].lacks
}

// left is what a limit in force has room for. It may be negative.
func (l *level) left(limit option) int64 {
	if limit == optionCalls {
		return l.number(limit) - l.holds.calls()
	}
	return l.number(limit) - l.used(limit) - l.holds.of(limit.meter())
}

// msUntil is how long it takes until a limit on a meter has room for n, if nothing is held.
func (l *level) msUntil(limit option, n, periodEnd int64) int64 {
	switch limit.span() {
	case perDay:
		return l.dayEnd() - l.at
	case perPeriod:
		return periodEnd - l.at
	}
	return l.buckets[limit].msUntil(l.number(limit), bucketMs[limit.span()], n)
}

func (l *level) dayEnd() int64 { return (l.at/day + 1) * day }

// outlastUsage sets the end of an unset level. By then it is like one without a record, whatever
// its tier becomes: a bucket lacks at most twice its size, so the slowest is full in two hours.
func (l *level) outlastUsage(periodEnd int64) {
	l.end = max(l.end, periodEnd, l.dayEnd(), l.at+2*hour, l.holds.lastEnd())
}

func (l *level) overflows() bool {
	return max(l.inDay.greatest(), l.inPeriod.greatest(), l.holds.of(Cost), l.holds.of(Tokens), l.holds.of(Units)) > maxSum
}
