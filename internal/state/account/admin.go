package account

import (
	"errors"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

var (
	errHasCalls     = errors.New("it has open calls")
	errNotSuspended = errors.New("suspend a customer before you delete it")
	errHasLevels    = errors.New("delete the levels that are set below a customer first")
	errNoStatement  = errors.New("its last period has not been exported: set from to now to end it, export, and then delete")
)

func (m *Machine) set(dst []byte, c *Command, now int64) (command.Reply, error) {
	ch := &m.chain
	if err := ch.tiers.require(c.Change); err != nil {
		return nil, err
	}
	known, err := ch.load(now)
	switch {
	case err != nil:
		return nil, err
	case ch.names.depth == 1:
		ch.setCustomer(c.Change, known)
	case !known:
		return nil, ch.errUnknown()
	default:
		ch.setLowerLevel(c.Change)
	}
	ch.saveCustomer()
	return command.AppendOK(dst), nil
}

// setCustomer starts a period now, if the customer is new or its periods turn at other times.
func (ch *chain) setCustomer(change *Change, known bool) {
	cu := &ch.customer
	before := cu.schedule()
	cu.change(change)
	cu.end = never
	if known && (cu.schedule() == before || cu.schedule().turnsWith(before) && !cu.inFormat10) {
		return
	}
	if closed := cu.closePeriod(ch.now()); closed != nil { // if a period has just turned, the new one has not changed
		ch.closed = closed
	}
	cu.beginPeriod(ch.now(), ch.now())
}

func (ch *chain) setLowerLevel(change *Change) {
	l := ch.last()
	if !l.isSet() {
		l.end = never
		ch.customer.setLevels++
	}
	l.change(change)
	ch.saveLevel(len(ch.levels) - 1)
}

func (m *Machine) delete(dst []byte, now int64) (command.Reply, error) {
	ch := &m.chain
	known, err := ch.load(now)
	switch {
	case err != nil || !known:
		return appendBool(dst, false), err
	case ch.last().holds.calls() > 0:
		return nil, errHasCalls
	case len(ch.levels) > 1:
		ch.deleteLowerLevel()
		return appendBool(dst, ch.last().end > 0), nil
	case !ch.customer.own.has(optionSuspended):
		return nil, errNotSuspended
	case ch.hasUnreadPeriod() && !ch.customer.inFormat10:
		return nil, errNoStatement
	}
	return appendBool(dst, true), ch.forgetCustomer()
}

// hasUnreadPeriod reports totals that are in no statement yet, or in one that only this command has made.
func (ch *chain) hasUnreadPeriod() bool { return ch.customer.changes != 0 || ch.closed != nil }

// deleteLowerLevel leaves a level that has open calls as a new one that holds them.
func (ch *chain) deleteLowerLevel() {
	l, last := ch.last(), len(ch.levels)-1
	if l.isSet() {
		ch.customer.setLevels--
	}
	if held := (usage{at: l.at, period: l.period, holds: l.holds}); held.holds.calls() > 0 {
		l.clear()
		l.usage = held
		ch.saveLevel(last)
	} else {
		ch.store.Delete(Place(last), ch.names.level(last))
	}
	ch.saveCustomer()
}

// forgetCustomer leaves the unset levels, receipts and payment ids to end by themselves.
func (ch *chain) forgetCustomer() error {
	if ch.customer.setLevels > 0 {
		return errHasLevels
	}
	ch.customer.forget(ch.service.Idle)
	ch.closed = nil
	ch.saveCustomer()
	for _, kind := range [...]Kind{KindStatements, KindRefusals} {
		ch.store.Delete(Elsewhere, ch.store.nameOf(kind, ch.names.level(0)))
	}
	return nil
}
