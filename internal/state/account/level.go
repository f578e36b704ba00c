package account

// level is one level of a path: its own terms, and what it has used and holds. It begins with its record, as layout.go describes that.
type level struct {
	usage
	rest levelRest

	// The others are not stored. restBytes of the rest are in use, and have bucketCount buckets.
	restBytes, bucketCount int
	// tier is the one in force. inForce is the options that it or the level has, and numbers has their values or the defaults.
	tier    *tier
	inForce optionSet
	numbers *optionNumbers
	// overridden is the memory of those numbers if the level has any of its own.
	overridden optionNumbers
}

// usage is the part of a level that has a fixed size. Its layout is part of the disk format.
type usage struct {
	// end is never for a level that has been set. An unset one ends when all its usage has.
	end int64
	// at is the time that the usage has been brought up to, and period the customer's period then.
	at, period      int64
	inDay, inPeriod Amounts
	holds           holds
	// hasBuckets are those that were in force at that time, and own the options that the level has itself.
	hasBuckets, own optionSet
}

func (l *level) isSet() bool { return l.end == never }

// clear makes it a level without a record.
func (l *level) clear() { l.usage, l.restBytes, l.bucketCount = usage{}, 0, 0 }

// putUnder gives it the tier that is in force.
func (l *level) putUnder(t *tier) {
	if l.tier, l.inForce, l.numbers = t, l.own|t.has, &t.numbers; l.own&numbers != 0 {
		l.override()
	}
}

// change applies to its own terms.
func (l *level) change(ch *Change) {
	own := l.ownTerms()
	ch.applyTo(&own)
	l.layOut(l.hasBuckets, &own)
	l.putUnder(l.tier)
}

// number is the value in force of an option that is one.
func (l *level) number(o option) int64 { return l.numbers[o] }

// advance brings the usage up to a later time, which is in the given period of its customer, and in the day that ends then.
func (l *level) advance(now, period, dayEnd int64) {
	elapsed := now - l.at
	if uint64(dayEnd-1-l.at) >= day {
		l.inDay = Amounts{}
	}
	if period != l.period {
		l.inPeriod = Amounts{}
	}
	l.at, l.period = now, period
	if l.hasBuckets != l.inForce&bucketLimits {
		l.changeBuckets()
	}
	for i, left := 0, l.hasBuckets; left != 0; i, left = i+1, left.withoutFirst() {
		if o := left.first(); l.lacks(i) != 0 {
			l.setBucket(i, l.bucket(i).refill(l.number(o), o.spanMs(), elapsed))
		}
	}
}

func (l *level) charge(amounts *Amounts) {
	l.inDay.add(amounts)
	l.inPeriod.add(amounts)
	for i, left := 0, l.hasBuckets; left != 0; i, left = i+1, left.withoutFirst() {
		if o := left.first(); amounts[o.meter()] != 0 {
			b := l.bucket(i)
			b.lacks += amounts[o.meter()]
			l.setBucket(i, b.limited(l.number(o)))
		}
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
	return l.lacks(l.hasBuckets.countBefore(limit))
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
	return l.bucket(l.hasBuckets.countBefore(limit)).msUntil(l.number(limit), limit.spanMs(), n)
}

func (u *usage) dayEnd() int64 { return endOfDay(u.at) }

func endOfDay(at int64) int64 { return int64(uint64(at)/day+1) * day }

// outlastUsage sets the end of an unset level. By then it is like one without a record, whatever
// its tier becomes: a bucket lacks at most twice its size, so the slowest is full in two hours.
func (l *level) outlastUsage(periodEnd, dayEnd, idle int64) {
	l.end = max(l.end, max(periodEnd, dayEnd, l.at+2*hour)-idle, l.holds.lastEnd())
}

// overflows is for the sums that the customer's do not bound: a day's usage outlives a customer that is deleted and set again.
func (l *level) overflows() bool { return l.inDay.greatest() > maxSum }
