package resp

import (
	"bytes"
	"fmt"
	"strconv"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/serving/syntax"
	metering "github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A purge of accounts goes through four listings. It first suspends the customers, so that no call
// opens behind it, and no key is served without its terms. The top bits of its cursor have the stage.
const (
	suspendingCustomers = iota
	purgingIDs
	purgingLevels
	purgingCustomers
	purgeStages

	purgeStageAt = 61
)

var purgeListings = [purgeStages]command.Listed{command.AccountCustomers, command.AccountIDs, command.AccountLevels, command.AccountCustomers}

type accountPurge struct {
	request *request
	stage   uint64
}

// purgeAccounts is TH.PURGE ACCOUNTS.
func purgeAccounts(r *request, args [][]byte) error {
	cursor, err := strconv.ParseUint(string(args[1]), 10, 64)
	p := accountPurge{r, cursor >> purgeStageAt}
	switch {
	case err != nil || p.stage >= purgeStages:
		return errCursor
	case len(args) > 2 || len(args[0]) > command.MaxKeyBytes:
		return syntax.ErrSyntax
	}
	l := command.Listing{Of: purgeListings[p.stage], Prefix: bytes.Clone(args[0]), Cursor: cursor % (1 << purgeStageAt)}
	if err := r.user.AllowList(l); err != nil {
		return err
	}
	return r.atBrowser(l.Cursor == 0, func() error {
		r.auditAction("th.purge", fmt.Sprintf("accounts under '%s'", l.Prefix))
		return purgePages(r, l, p.takePage)
	})
}

// takePage is a pageTaker. If a customer stays, since it has got a call or a level meanwhile, the purge goes back to the ids.
func (p *accountPurge) takePage(l *command.Listing, items [][]byte, next uint64) (removed int64, cursor uint64, err error) {
	var left [][]byte
	if p.stage == suspendingCustomers {
		err = p.suspend(items)
	} else {
		left, err = removeEach(p.request, items, l.Removal)
		removed = int64(len(items) - len(left))
	}
	if err == nil && p.stage == purgingCustomers {
		left, err = p.stillThere(left)
	}
	switch {
	case err != nil:
		return removed, 0, err
	case p.stage == purgingCustomers && len(left) > 0:
		return removed, p.moveTo(l, purgingIDs, 0), p.suspend(left)
	case next == 0:
		return removed, p.moveTo(l, (p.stage+1)%purgeStages, 0), nil
	}
	return removed, p.moveTo(l, p.stage, next), nil
}

func (p *accountPurge) moveTo(l *command.Listing, stage, position uint64) (cursor uint64) {
	p.stage = stage
	l.Of = purgeListings[stage]
	l.Cursor = position
	return stage<<purgeStageAt | position
}

func (p *accountPurge) suspend(customers [][]byte) error {
	change := new(metering.Change)
	if err := change.Set([]byte("suspended"), []byte("yes")); err != nil {
		return err
	}
	_, err := p.askEach(customers, metering.Command{Op: metering.OpSet, Change: change})
	return err
}

// stillThere leaves out the customers that somebody else has removed.
func (p *accountPurge) stillThere(customers [][]byte) (there [][]byte, err error) {
	replies, err := p.askEach(customers, metering.Command{Op: metering.OpGet})
	for i, reply := range replies {
		if head, _, _ := reply.Next(); head.Type != command.TypeNil {
			there = append(there, customers[i])
		}
	}
	return there, err
}

// askEach runs a command on each listed customer. One whose tier is missing is served nothing, and must not stop the purge.
func (p *accountPurge) askEach(customers [][]byte, c metering.Command) ([]command.Reply, error) {
	commands := make([]command.Command, len(customers))
	for i, item := range customers {
		c.Path = bytes.TrimSuffix(command.ListedName(item), []byte("/"))
		commands[i] = c.Append(nil)
	}
	replies, err := p.request.ask(commands...)
	for _, reply := range replies {
		if reply.Code() != 0 && !reply.IsTierMissing() {
			return nil, ask.Failure(reply)
		}
	}
	return replies, err
}
