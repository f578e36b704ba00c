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
	tiers tiers
	names names

	customer customerRecord
	// levels begins with the customer's.
	levels []*level
	// closed is the statement of a period that has just ended.
	closed *statement

	lower [MaxLevels - 1]level
}

func (ch *chain) now() int64   { return ch.customer.at }
func (ch *chain) last() *level { return ch.levels[len(ch.levels)-1] }

// load reads a valid path. If its customer is not known, only that is read: as an unset level, with the right time.
func (ch *chain) load(path []byte, now int64) (known bool, err error) {
	cu := &ch.customer
	ch.names.set(path)
	ch.levels, ch.closed = append(ch.levels[:0], &cu.level), nil
	if !ch.store.read(KindCustomer, ch.names.level(0), cu) {
		*cu = customerRecord{}
	}
	if now = max(now, cu.at); !cu.isSet() {
		cu.at, cu.tier = now, noTier
		return false, nil
	}
	if err := ch.findTier(0); err != nil {
		return true, err
	}
	ch.closed = cu.advance(now)
	for i := 1; i < ch.names.depth; i++ {
		l := &ch.lower[i-1]
		if !ch.store.read(KindLevel, ch.names.level(i), l) || l.end <= now {
			l.clear()
		}
		ch.levels = append(ch.levels, l)
		if err := ch.findTier(i); err != nil {
			return true, err
		}
		l.advance(now, cu.period)
	}
	return true, nil
}

// loadKnown is load for a command that needs its customer.
func (ch *chain) loadKnown(path []byte, now int64) error {
	known, err := ch.load(path, now)
	if !known {
		return ch.errUnknown()
	}
	return err
}

func (ch *chain) errUnknown() error {
	name := ch.names.level(0)
	return fmt.Errorf("there is no customer %q", name[:len(name)-1])
}

// findTier gives the i-th level its own tier, or else that of its parent's members.
func (ch *chain) findTier(i int) (err error) {
	var name []byte
	l := ch.levels[i]
	if l.own.has.has(optionTier) {
		name = l.own.tier.get()
	} else if i > 0 {
		name = ch.levels[i-1].members()
	}
	l.tier, err = ch.tiers.find(name)
	return err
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
	ch.saveCustomer()
	for i := 1; i < len(ch.levels); i++ {
		ch.saveLevel(i)
	}
	return nil
}

// saveCustomer is enough for a command that changes no level. What it saw of time must stand for the commands after it.
func (ch *chain) saveCustomer() {
	name := ch.names.level(0)
	if ch.closed != nil {
		all := ch.statements()
		all.add(ch.closed)
		ch.store.write(KindStatements, name, &all)
		ch.closed = nil
	}
	ch.store.write(KindCustomer, name, &ch.customer)
}

func (ch *chain) saveLevel(i int) {
	ch.levels[i].outlastUsage(ch.customer.periodEnd)
	ch.store.write(KindLevel, ch.names.level(i), ch.levels[i])
}

func (ch *chain) statements() (all statements) {
	ch.store.read(KindStatements, ch.names.level(0), &all)
	return all
}
