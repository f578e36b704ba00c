package account

import (
	"bytes"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Filter says which accounts a listing has, in the order of command.Listed.
type Filter uint8

const (
	ListAll       Filter = iota // every level that has a record
	ListCustomers               // every customer
	ListSpent                   // the customers who have spent at least N percent of an allowance that is not zero
	ListBelow                   // the customers who have less than N available, ignoring holds
)

// Listed returns what a listing of accounts shows of a record: a path, or for a purge its name. That is nil if it does not
// show the record. It writes nothing, and all that it reads is Elsewhere to a Request.
func (m *Machine) Listed(l *command.Listing, name, value []byte, at Moment) []byte {
	m.chain.service = at.Service
	if End(value) <= at.Service.at(at.Now) || !bytes.HasPrefix(name, l.Prefix) {
		return nil
	}
	var n names
	kind := n.parse(name)
	switch m.chain.names = &n; {
	case !bytes.HasPrefix(n.level(n.depth-1), l.Prefix):
	case l.Of == command.AccountIDs && (kind == KindCall || kind == KindPayment),
		l.Of == command.AccountLevels && kind == KindLevel,
		l.Of == command.AccountCustomers && kind == KindCustomer && IsSet(value):
		return name
	case l.Of < command.AccountIDs && (kind == KindCustomer || kind == KindLevel && l.Of == command.Accounts) && m.chain.isListed(l, at.Now):
		return name[:len(name)-1]
	}
	return nil
}

func (ch *chain) isListed(l *command.Listing, now int64) bool {
	known, err := ch.load(now)
	cu := &ch.customer
	switch {
	case !known:
		return false
	case err != nil: // its tier is missing, so every request fails: no filter should hide that
		return true
	case l.Of == command.Spenders:
		allowance := cu.number(optionAllowance)
		return allowance > 0 && 100*min(cu.allowanceUsed, allowance) >= min(max(l.N, 0), 101)*allowance
	case l.Of == command.RunningLow:
		return cu.funds() < l.N
	}
	return ch.last().end > 0
}

// purge removes the record that the chain names, and reports whether it did. A call is released, uncharged. A level
// keeps only what its calls hold, and a customer stays while it has calls or set levels. So what is left adds up, in whatever order they go.
func (m *Machine) purge(kind Kind, now int64) bool {
	ch, name := &m.chain, m.chain.names.bytes
	known, _ := ch.load(now) // it needs no tier
	at := PlaceOfID
	if kind <= KindLevel {
		at = Place(ch.names.depth - 1)
	}
	value := m.store.Get(at, name)
	switch {
	case value == nil || End(value) <= ch.served || kind == KindStatements || kind == KindRefusals:
		return false
	case kind == KindCustomer:
		return known && ch.customer.holds.calls() == 0 && ch.forgetCustomer() == nil
	case !known:
	case kind == KindLevel && ch.last().holds.calls() > 0 && ch.customer.inFormat10:
		return false
	case kind == KindLevel:
		ch.deleteLowerLevel()
		return true
	case kind == KindCall && m.call.decode(value) && !m.call.receipt && ch.isOpen(&m.call):
		ch.release(&m.call)
		ch.saveAll()
	default:
		ch.saveCustomer()
	}
	m.store.Delete(at, name)
	return true
}
