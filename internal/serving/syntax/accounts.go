package syntax

import (
	"errors"
	"fmt"

	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

var errListing = errors.New("ERR TH.ACCOUNT LIST is a listing, which only a connection can ask for")

// onAccounts translates any command on accounts or tiers. Those are in no database.
func (t *Translator) onAccounts() {
	var c account.Command
	switch err := account.ParseNamed(&c, t.cmd.upperName, t.Args); {
	case err != nil:
		t.Fail(fmt.Errorf("ERR %w", err))
	case c.Op == account.OpList:
		t.Fail(errListing)
	default:
		t.Args, t.Out = nil, c.Append(t.Out)
	}
}

// AccountListing reads the arguments of TH.ACCOUNT, of which the first is LIST.
func AccountListing(args [][]byte) (command.Listing, error) {
	var c account.Command
	if err := account.ParseNamed(&c, "TH.ACCOUNT", args); err != nil {
		return command.Listing{}, fmt.Errorf("ERR %w", err)
	}
	return c.Listing(), nil
}
