package resp

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/serving/syntax"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const (
	// purgeCount ids or holds are listed and removed together.
	purgeCount = 256
)

var listedWords = []string{command.IDs: "IDS", command.Holds: "HOLDS", command.Plans: "PLANS", command.Books: "BOOKS"}

// readListing reads "IDS|HOLDS|PLANS|BOOKS prefix cursor [COUNT n] [STALE]", and checks the user's rights.
func readListing(r *request, args [][]byte) (l command.Listing, fenced bool, err error) {
	t := syntax.Reader{Args: args}
	of := slices.IndexFunc(listedWords, t.Word)
	if l = (command.Listing{Of: command.Listed(of), Count: 10}); of < 0 {
		t.Fail(syntax.ErrSyntax)
	}
	l.Prefix = append(l.Prefix, t.Bytes()...)
	if l.Cursor, err = strconv.ParseUint(string(t.Bytes()), 10, 64); err != nil {
		t.Fail(errors.New("ERR invalid cursor"))
	}
	if t.Word("COUNT") {
		l.Count = int(min(t.Int(), maxScanCount))
	}
	stale := t.Word("STALE")
	if l.Count < 1 || len(t.Args) > 0 {
		t.Fail(syntax.ErrSyntax)
	}
	if len(l.Prefix) > command.MaxKeyBytes {
		t.Fail(fmt.Errorf("ERR a prefix is at most %d bytes long", command.MaxKeyBytes))
	}
	if t.Err != nil {
		return l, false, t.Err
	}
	return l, l.Cursor == 0 && !stale, r.user.AllowListing(l.Prefix)
}

func listPage(r *request, l command.Listing) (next uint64, items [][]byte, err error) {
	err = r.browse(func(ctx context.Context) (err error) {
		next, items, err = r.server.config.Browser.List(ctx, l)
		return err
	})
	if err == nil && !r.mayList(totalBytes(items)) {
		err = errNoMemory
	}
	return next, items, err
}

func answerList(r *request, args [][]byte) error {
	l, fenced, err := readListing(r, args)
	if err != nil {
		return err
	}
	return r.atBrowser(fenced, func() error { return showPage(r, l) })
}

func showPage(r *request, l command.Listing) error {
	next, items, err := listPage(r, l)
	if err != nil {
		return err
	}
	if l.Of == command.Holds {
		items = slices.DeleteFunc(items, func(item []byte) bool { return command.IsRemnant(item) })
	}
	r.reply.array(2)
	r.reply.text(strconv.FormatUint(next, 10))
	r.reply.array(len(items))
	for _, item := range items {
		if l.Of == command.Holds || l.Of == command.Books {
			item = withDatabaseLast(item)
		}
		r.reply.buf = appendReply(r.reply.buf, item, r.reply.resp3)
	}
	return nil
}

// withDatabaseLast shows the key of a listed hold or of books as a client names it. Any database but the first follows as a fifth field.
func withDatabaseLast(hold command.Reply) command.Reply {
	fields, rest, _ := hold.CutArray()
	key, rest, _ := rest.Next()
	database, name := command.SplitKey(key.Bytes)
	if database == 0 {
		return hold
	}
	return command.AppendInt(append(command.AppendBulk(command.AppendArray(nil, fields+1), name), rest...), int64(database))
}

// answerPurge is TH.PURGE. It lists on one replica and removes with ordinary
// commands, so it conflicts only with what uses those very ids and keys.
func answerPurge(r *request, args [][]byte) error {
	if syntax.Is(args[0], "ACCOUNTS") {
		return purgeAccounts(r, args[1:])
	}
	l, fenced, err := readListing(r, args[:3])
	if err == nil && len(args) > 3 {
		return purgeBooksOfKey(r, l, args[3:])
	}
	if err == nil && l.Of == command.Plans {
		err = r.user.AllowEverywhere("th.purge|plans")
	}
	if err != nil {
		return err
	}
	return r.atBrowser(fenced, func() error {
		r.auditAction("th.purge", fmt.Sprintf("%s under '%s'", bytes.ToLower(args[0]), l.Prefix))
		return purgePages(r, l, func(l *command.Listing, items [][]byte, next uint64) (int64, uint64, error) {
			removed, err := removeListed(r, *l, items)
			l.Cursor = next
			return removed, next, err
		})
	})
}

// purgeBooksOfKey is TH.PURGE with EXACT.
func purgeBooksOfKey(r *request, l command.Listing, options [][]byte) error {
	if l.Of != command.Books || len(options) > 1 || !isExact(options[0]) {
		return errors.New("ERR only EXACT may follow the cursor, and only for BOOKS")
	} else if l.Cursor != 0 {
		return errExactCursor
	}
	key := append(command.DatabasePrefix(r.database), l.Prefix...)
	if len(key) > command.MaxAccountBytes {
		return fmt.Errorf("ERR a key with a plan has at most %d bytes", command.MaxAccountBytes)
	}
	return r.aside(nil, r.server.planning, func() error {
		r.auditAction("th.purge", fmt.Sprintf("books of '%s'", l.Prefix))
		reply, err := runAlone(r, command.PurgeBooks(key))
		if err != nil {
			return err
		}
		_, parts, _ := reply.CutArray()
		removed, _, _ := parts.CutInt()
		r.reply.array(2)
		r.reply.text("0")
		r.reply.integer(removed)
		return nil
	})
}

// A pageTaker removes the items of one page, and moves the listing on. It returns the cursor for the client, which is zero at the end.
type pageTaker func(l *command.Listing, items [][]byte, next uint64) (removed int64, cursor uint64, err error)

func purgePages(r *request, l command.Listing, take pageTaker) error {
	if err := r.begin(); err != nil {
		return err
	}
	l.Count = purgeCount
	var removed int64
	var cursor uint64
	for began, more := time.Now(), true; more; more = cursor != 0 && time.Since(began) < timeouts.RESPPurge {
		next, items, err := listPage(r, l)
		if err != nil && removed == 0 {
			return err
		}
		var count int64
		if err == nil {
			count, cursor, err = take(&l, items, next)
		}
		if err != nil {
			return fmt.Errorf("UNKNOWN some may be removed and others not; send it again (%w)", err)
		}
		removed += count
	}
	r.reply.array(2)
	r.reply.text(strconv.FormatUint(cursor, 10))
	r.reply.integer(removed)
	return nil
}

// removeListed returns how many of the items were still there.
func removeListed(r *request, l command.Listing, items [][]byte) (removed int64, err error) {
	if l.Of == command.Books {
		items = slices.DeleteFunc(items, func(item []byte) bool { return !mayHavePeriodsIn(r.database, item) })
	}
	left, err := removeEach(r, items, l.Removal)
	if err == nil && len(left) > 0 && l.Of == command.Holds {
		left, err = removeEach(r, left, command.ReleaseOf)
	}
	return int64(len(items) - len(left)), err
}

// mayHavePeriodsIn reports whether TH.BOOKS could show a listed item. The books of a key that is too long for a plan only keep its name for a hold.
func mayHavePeriodsIn(database int, item command.Reply) bool {
	_, fields, _ := item.CutArray()
	key, _, _ := fields.Next()
	own, _ := command.SplitKey(key.Bytes)
	return own == database && len(key.Bytes) <= command.MaxAccountBytes
}

// removeEach returns the items that their commands did not find.
func removeEach(r *request, items [][]byte, removal func(command.Reply) command.Command) (left [][]byte, err error) {
	removals := make([]command.Command, len(items))
	for i, item := range items {
		removals[i] = removal(item)
	}
	replies, err := r.ask(removals...)
	for i, reply := range replies {
		// ERR is a balance that would overflow, or the name of an open hold. That stays, and must not stop the rest.
		// A settle needs room only if it finds no hold.
		foundNoHold := reply.Code() == command.CodeOOM && removals[i].Kind() == command.KindSettle
		if code := reply.Code(); code != 0 && code != command.CodeErr && code != command.CodeWrongType && !foundNoHold {
			return nil, ask.Failure(reply)
		}
		if _, fields, isArray := reply.CutArray(); isArray {
			reply = fields
		}
		if found, _, _ := reply.CutInt(); found == 0 {
			left = append(left, items[i])
		}
	}
	return left, err
}
