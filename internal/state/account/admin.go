package account

import (
	"errors"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

var (
	errHasCalls     = errors.New("it has open calls")
	errNotSuspended = errors.New("suspend a customer before you delete it")
	errHasLevels    = errors.New("delete the levels that are set below a customer first")
)

func (m *Machine) set(dst []byte, c *Command, now int64) (command.Reply, error) {
	ch := &m.chain
	if err := m.tiers.require(c.Change); err != nil {
		return nil, err
	}
	known, err := ch.load(c.Path, now)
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

// setCustomer starts a period now, if the customer is new or its schedule changes.
func (ch *chain) setCustomer(change *Change, known bool) {
	cu := &ch.customer
	before := cu.schedule()
	change.applyTo(&cu.own)
	if cu.end = never; known && cu.schedule() == before {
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
	change.applyTo(&l.own)
	ch.saveLevel(len(ch.levels) - 1)
}

func (m *Machine) delete(dst []byte, c *Command, now int64) (command.Reply, error) {
	ch := &m.chain
	known, err := ch.load(c.Path, now)
	switch {
	case err != nil || !known:
		return appendBool(dst, false), err
	case ch.last().holds.calls() > 0:
		return nil, errHasCalls
	case len(ch.levels) == 1:
		return appendBool(dst, true), ch.deleteCustomer()
	}
	l := ch.last()
	if l.isSet() {
		ch.customer.setLevels--
	}
	m.store.Delete(KindLevel, ch.names.level(len(ch.levels)-1))
	ch.saveCustomer()
	return appendBool(dst, l.end > 0), nil
}

// deleteCustomer leaves the unset levels, receipts and payment ids to end by themselves.
func (ch *chain) deleteCustomer() error {
	switch cu := &ch.customer; {
	case !cu.own.has.has(optionSuspended):
		return errNotSuspended
	case cu.setLevels > 0:
		return errHasLevels
	}
	ch.customer.forget()
	ch.closed = nil
	ch.saveCustomer()
	ch.store.Delete(KindStatements, ch.names.level(0))
	ch.store.Delete(KindRefusals, ch.names.level(0))
	return nil
}
