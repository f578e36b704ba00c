package account

import (
	"errors"
	"fmt"
)

var errOverflow = errors.New("a sum would pass 10^18")

// chain is a copy of the levels along one path, brought up to the customer's time. A command
// changes the copy and then saves it, so one that ends in an error has changed nothing.
type chain struct {
	store *store
	tiers *Tiers
	names *names

	customer customerRecord
	// levels begins with the customer's.
	levels []*level
	// closed is the statement of a period that has just ended.
	closed *statement

	lower [MaxLevels - 1]level
}

func (ch *chain) now() int64   { return ch.customer.at }
func (ch *chain) last() *level { return ch.levels[len(ch.levels)-1] }

// load reads the levels of the names. If their customer is not known, only that is read: as an unset level, with the right time.
// A level whose tier is missing gets none, and that is an error.
func (ch *chain) load(now int64) (known bool, err error) {
	cu, name := &ch.customer, ch.names.level(0)
	ch.levels, ch.closed = append(ch.levels[:0], &cu.level), nil
	if value := ch.store.Get(0, name); value != nil {
		mustDecode(cu.decode(value), name, value)
	} else {
		*cu = customerRecord{}
	}
	if now = max(now, cu.at); !cu.isSet() {
		cu.at, cu.tier = now, noTier
		return false, nil
	}
	ch.findTier(&cu.level, nil, &err)
	ch.closed = cu.advance(now)
	for i := 1; i < ch.names.depth; i++ {
		l, name := &ch.lower[i-1], ch.names.level(i)
		if value := ch.store.Get(Place(i), name); value != nil && End(value) > now {
			mustDecode(l.decode(value), name, value)
		} else {
			l.clear()
		}
		ch.findTier(l, ch.last(), &err)
		ch.levels = append(ch.levels, l)
		l.advance(now, cu.period)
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

// findTier gives a level its own tier, or else that of its parent's members.
func (ch *chain) findTier(l, parent *level, missing *error) {
	var name []byte
	switch {
	case l.own.has.has(optionTier):
		name = l.own.tier.get()
	case parent != nil && parent.own.has.has(optionMembers):
		name = parent.own.members.get()
	case parent == nil || !parent.tier.has.has(optionMembers):
		l.tier = noTier
		return
	case parent.tier.ofMembers != nil:
		l.tier = ch.tiers.checked(parent.tier.ofMembers)
		return
	default:
		name = parent.tier.members.get()
	}
	if l.tier = ch.tiers.find(name); l.tier == nil {
		l.tier, *missing = noTier, errNoTier(name)
	}
}

func (ch *chain) charge(amounts *Amounts) {
	ch.customer.pay(amounts)
	for _, l := range ch.levels {
		l.charge(amounts)
	}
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
	if ch.customer.wallet.overflows() {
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
	s.put(0, KindCustomer, name, ch.customer.append(s.encoded[:0]))
}

func (ch *chain) saveLevel(i int) {
	ch.levels[i].outlastUsage(ch.customer.periodEnd)
	ch.store.put(Place(i), KindLevel, ch.names.level(i), ch.levels[i].append(ch.store.encoded[:0]))
}

func (ch *chain) statements() (all statements) {
	ch.store.read(Elsewhere, ch.store.nameOf(KindStatements, ch.names.level(0)), &all)
	return all
}
