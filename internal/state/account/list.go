package account

import (
	"bytes"
	"strconv"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Filter says which accounts a listing has. The values are part of the disk format.
type Filter uint8

const (
	ListAll       Filter = iota // every level that has a record
	ListCustomers               // every customer
	ListSpent                   // the customers who have spent at least N percent of an allowance that is not zero
	ListBelow                   // the customers who have less than N available, ignoring holds
)

// list runs a TH.ACCOUNT LIST. It writes nothing.
func (m *Machine) list(dst []byte, c *Command, now int64) command.Reply {
	var paths []byte
	count := 0
	next := m.store.Scan(c.Cursor, func(kind Kind, name []byte) {
		if kind != KindCustomer && (kind != KindLevel || c.Filter != ListAll) || !bytes.HasPrefix(name, c.Path) {
			return
		}
		if path := name[:len(name)-1]; m.chain.isListed(path, c, now) {
			paths, count = command.AppendBulk(paths, path), count+1
		}
	})
	dst = appendText(command.AppendArray(dst, 2), strconv.FormatUint(next, 10))
	return append(command.AppendArray(dst, count), paths...)
}

func (ch *chain) isListed(path []byte, c *Command, now int64) bool {
	known, err := ch.load(path, now)
	cu := &ch.customer
	switch {
	case !known:
		return false
	case err != nil: // its tier is missing, so every request fails: no filter should hide that
		return true
	case c.Filter == ListSpent:
		allowance := cu.number(optionAllowance)
		return allowance > 0 && 100*min(cu.wallet.allowanceUsed, allowance) >= c.N*allowance
	case c.Filter == ListBelow:
		return cu.funds() < c.N
	}
	return ch.last().end > 0
}
