package hostile

import (
	"encoding/hex"

	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// OnAccounts is not among the Attacks, since seeds choose among those by their number.
var OnAccounts = Attack{Name: "flood of calls", Commands: 2400, Fills: true, Setup: setCustomer(), next: openCalls}

// Customer is the one that OnAccounts charges.
const Customer = Prefix + "customer"

// setCustomer has the records of calls outlast an attack, and limits only units.
func setCustomer() []command.Command {
	set := account.Command{Op: account.OpSet, Path: []byte(Customer), Change: new(account.Change)}
	for _, option := range [][2]string{{"overdraft", "1000000000000000"}, {"lease", "4000"}, {"every", "1000"}, {"units/second", "0"}} {
		if err := set.Change.Set([]byte(option[0]), []byte(option[1])); err != nil {
			panic(err)
		}
	}
	return []command.Command{set.Append(nil)}
}

// openCalls makes the longest levels and ids, which a spender needs nobody to set. Each command may add four records.
// An end is never refused for a limit, and one of an open call not even for room. So it also ends its latest call, and some that never began.
func openCalls(c *Client) command.Command {
	ops := [...]account.Op{account.OpBegin, account.OpBegin, account.OpCharge, account.OpEnd}
	request := account.Command{Op: ops[c.random.IntN(len(ops))], Path: c.longestPath(), ID: c.name(account.MaxIDBytes)}
	switch {
	case request.Op == account.OpBegin:
		c.call = request
	case request.Op == account.OpEnd && c.call.ID != nil && c.random.IntN(2) == 0:
		request.Path, request.ID = c.call.Path, c.call.ID
	}
	request.Amounts[account.Cost] = 1
	if c.random.IntN(8) == 0 { // a refusal makes a record too
		request.Amounts[account.Units] = 1
	}
	return request.Append(nil)
}

func (c *Client) longestPath() []byte {
	path := []byte(Customer)
	for range account.MaxLevels - 1 {
		noise := c.name(len(Prefix) + account.MaxLevelBytes/2)[len(Prefix):]
		path = hex.AppendEncode(append(path, '/'), noise)
	}
	return path
}
