package resp

import (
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
