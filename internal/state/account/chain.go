package account

import (
	"errors"
	"fmt"
)

var errOverflow = errors.New("a sum would pass 10^18")

// chain is a copy of the levels along one path, brought up to the customer's time. A command
// changes the copy and then saves it, so one that ends in an error has changed nothing.
type chain struct {
	store   *store
	tiers   *Tiers
	names   *names
	service Service

	customer customerRecord
	// levels begins with the customer's.
	levels []*level
	// closed is the statement of a period that has just ended.
	closed *statement
	// dayEnd is that of the customer's time, and served is that time as the service counts it.
	dayEnd, served int64
	// hasSaved is set whenever the customer's time is saved.
	hasSaved bool

	lower [MaxLevels - 1]level
	all   [MaxLevels]*level
}

func (ch *chain) init(s *store, tiers *Tiers) {
	ch.store, ch.tiers, ch.all[0] = s, tiers, &ch.customer.level
	for i := range ch.lower {
		ch.all[1+i] = &ch.lower[i]
	}
}

func (ch *chain) now() int64   { return ch.customer.at }
func (ch *chain) last() *level { return ch.levels[len(ch.levels)-1] }

// timeAt is the time that load would give the customer.
func (ch *chain) timeAt(now int64) int64 {
	if value := ch.store.Get(0, ch.names.level(0)); value != nil {
		return max(now, usageOf(value).at)
	}
	return now
}

// load reads the levels of the names. If their customer is not known, only that is read: as an unset level, with the right time.
// A level whose tier is missing gets none, and that is an error.
func (ch *chain) load(now int64) (known bool, err error) {
	cu, name := &ch.customer, ch.names.level(0)
	ch.levels, ch.closed = ch.all[:1], nil
	if value := ch.store.Get(0, name); value != nil {
		cu.decode(value)
	} else {
		cu.clear()
	}
	now = max(now, cu.at)
	ch.served = ch.service.at(now)
	if !cu.isSet() {
		cu.at = now
		cu.putUnder(noTier)
		return false, nil
	}
	cu.putUnder(ch.tierOf(&cu.level, nil, &err))
	ch.dayEnd = endOfDay(now)
	ch.closed = cu.advance(now, ch.dayEnd)
	cu.holds.lapse(ch.served)
	for i := 1; i < ch.names.depth; i++ {
		l, parent := &ch.lower[i-1], ch.last()
		if value := ch.store.Get(Place(i), ch.names.level(i)); value != nil && End(value) > ch.served {
			l.decode(value)
		} else {
			l.clear()
		}
		if t := parent.tier.ofMembers; t != nil && !l.own.has(optionTier) && !parent.own.has(optionMembers) {
			l.putUnder(ch.tiers.checked(t))
		} else {
			l.putUnder(ch.tierOf(l, parent, &err))
		}
		ch.levels = ch.all[:i+1]
		l.advance(now, cu.period, ch.dayEnd)
		l.holds.follow(&cu.holds)
	}
	return true, err
}

// loadKnown is load for a command that needs its customer.
func (ch *chain) loadKnown(now int64) error {
	known, err := ch.load(now)
	if !known {
		return ch.errUnknown()
	}
	return err
}

func (ch *chain) errUnknown() error {
	name := ch.names.level(0)
	return fmt.Errorf("there is no customer %q", name[:len(name)-1])
}

// tierOf returns a level's own tier, or else that of its parent's members.
func (ch *chain) tierOf(l, parent *level, missing *error) *tier {
	var name []byte
	switch {
	case l.own.has(optionTier):
		name = l.ownName(optionTier)
	case parent == nil || !parent.inForce.has(optionMembers):
		return noTier
	case parent.own.has(optionMembers):
		name = parent.ownName(optionMembers)
	default:
		name = parent.tier.members.get()
	}
	if t := ch.tiers.find(name); t != nil {
		return t
	}
	*missing = fmt.Errorf("%w%q", errTierMissing, name)
	return noTier
}

func (ch *chain) charge(amounts Amounts) {
	cu := &ch.customer
	if !cu.inFormat10 {
		amounts[Cost] = min(amounts[Cost], cu.moneyRoom())
	}
	cu.pay(&amounts)
	counts := cu.totals[totalTokens] | cu.totals[totalUnits]
	for _, l := range ch.levels {
		l.charge(&amounts)
		counts |= l.inDay.bits() | l.inPeriod.bits()
	}
	if uint64(counts) > maxSum && !cu.inFormat10 {
		ch.stopCounts()
	}
}

// endOfCall is for one that is granted now. It fails if the agreed clock must move before the call can be sure of its lease.
func (ch *chain) endOfCall() (int64, error) {
	cu := &ch.customer
	lease := cu.number(optionLease)
	if cu.inFormat10 {
		return cu.holds.endInFormat10(ch.served, lease), nil
	}
	end := cu.holds.endFor(ch.served, lease, ch.service.Idle)
	if doubt := ch.service.doubt(cu.at); doubt > 0 && end-ch.served <= lease+doubt {
		return 0, errHeldUp
	}
	return end, nil
}

// isOpen takes a call's record that is no receipt. That can outlast its hold by a moment, when the time of service has gone back.
func (ch *chain) isOpen(k *call) bool {
	for _, l := range ch.levels {
		if !l.holds.has(k) {
			return false
		}
	}
	return true
}

func (ch *chain) hold(k *call) {
	for _, l := range ch.levels {
		l.holds.add(k)
	}
}

func (ch *chain) release(k *call) {
	for _, l := range ch.levels {
		l.holds.release(k)
	}
}

// save writes every level, unless a sum has grown too large.
func (ch *chain) save() error {
	for _, l := range ch.levels {
		if l.overflows() {
			return errOverflow
		}
	}
	if ch.customer.overflows() {
		return errOverflow
	}
	ch.saveAll()
	return nil
}

func (ch *chain) saveAll() {
	ch.saveCustomer()
	for i := 1; i < len(ch.levels); i++ {
		ch.saveLevel(i)
	}
}

// saveCustomer is enough for a command that changes no level. What it saw of time must stand for the commands after it.
func (ch *chain) saveCustomer() {
	s, name := ch.store, ch.names.level(0)
	if ch.closed != nil {
		all := ch.statements()
		all.add(ch.closed)
		s.write(Elsewhere, KindStatements, s.nameOf(KindStatements, name), &all)
		ch.closed = nil
	}
	s.Put(0, KindCustomer, name, ch.customer.encoded())
	ch.hasSaved = true
}

func (ch *chain) saveLevel(i int) {
	l := ch.levels[i]
	l.outlastUsage(ch.customer.periodEnd, ch.dayEnd, ch.service.Idle)
	ch.store.Put(Place(i), KindLevel, ch.names.level(i), l.encoded())
}

func (ch *chain) statements() (all statements) {
	ch.store.read(Elsewhere, ch.store.nameOf(KindStatements, ch.names.level(0)), &all)
	return all
}
