package resp

import (
	"bytes"
	"fmt"
	"strconv"

	"github.com/tallyhouse/tallyhouse/internal/serving/books"
	"github.com/tallyhouse/tallyhouse/internal/serving/syntax"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Most commands on accounts are forwarded as any other. Those here are not.

// accountListing takes the place of TH.ACCOUNT's row for its LIST.
var accountListing = answered("th.account", -2, readOnly|quick, answerAccountList, "", "")

func isAccountListing(cmd *commandSpec, args [][]byte) bool {
	return cmd != nil && cmd.name == accountListing.name && len(args) > 1 && syntax.Is(args[1], "LIST")
}

// answerTier is TH.TIER. An account's commands do not name its tiers, so it is ordered as TH.PLAN is.
func answerTier(r *request, args [][]byte) error {
	return r.answerInOrder(func() (command.Command, error) {
		return new(syntax.Translator).Translate(syntax.Lookup([]byte("TH.TIER")), args, nil)
	})
}

func answerAccountList(r *request, args [][]byte) error {
	l, err := syntax.AccountListing(args)
	if err != nil {
		return err
	}
	if l.Count = books.PageKeys; command.IsFresh(l.Cursor) {
		return errCursor
	}
	if err := r.user.AllowList(l); err != nil {
		return err
	}
	return r.atBrowser(l.Cursor == 0, func() error {
		next, items, err := listPage(r, l)
		items = r.user.ScreenList(l, items)
		r.reply.array(2)
		r.reply.text(strconv.FormatUint(next, 10))
		r.reply.array(len(items))
		for _, item := range items {
			r.reply.bulk(command.ListedName(item))
		}
		return err
	})
}

// A purge of accounts goes through three listings, and these bits of its cursor say which it has reached.
const purgeStageAt = 61

// purgeAccounts is TH.PURGE ACCOUNTS.
func purgeAccounts(r *request, args [][]byte) error {
	cursor, err := strconv.ParseUint(string(args[1]), 10, 64)
	l := command.Listing{Of: command.AccountIDs + command.Listed(cursor>>purgeStageAt), Prefix: bytes.Clone(args[0]), Cursor: cursor % (1 << purgeStageAt)}
	switch {
	case err != nil || l.Of >= command.ListedEnd:
		return errCursor
	case len(args) > 2 || len(l.Prefix) > command.MaxKeyBytes:
		return syntax.ErrSyntax
	}
	if err := r.user.AllowList(l); err != nil {
		return err
	}
	return r.atBrowser(l.Cursor == 0, func() error {
		r.auditAction("th.purge", fmt.Sprintf("accounts under '%s'", l.Prefix))
		return purgePages(r, l, advanceStage)
	})
}

func advanceStage(l *command.Listing, next uint64) (clientsCursor uint64) {
	if l.Cursor = next; next == 0 {
		l.Of++
	}
	if l.Of == command.ListedEnd {
		return 0
	}
	return uint64(l.Of-command.AccountIDs)<<purgeStageAt | next
}
