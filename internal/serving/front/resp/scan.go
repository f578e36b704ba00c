package resp

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/base/glob"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/books"
	"github.com/tallyhouse/tallyhouse/internal/serving/syntax"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const (
	// maxScanCount lowers a larger COUNT, which is only ever a hint.
	maxScanCount = 2048
)

func answerScan(r *request, args [][]byte) error {
	cursor, err := strconv.ParseUint(string(args[0]), 10, 64)
	if err != nil || command.IsFresh(cursor) {
		return errors.New("ERR invalid cursor")
	}
	pattern, count, stale, err := scanOptions(args[1:])
	if err != nil {
		return err
	}
	return r.atBrowser(cursor == 0 && !stale, func() error { return scanPage(r, cursor, pattern, count) })
}

func scanPage(r *request, cursor uint64, pattern []byte, count int) error {
	var keys [][]byte
	err := r.browse(func(ctx context.Context) (err error) {
		cursor, keys, err = r.server.config.Browser.Scan(ctx, cursor, count)
		keys = slices.DeleteFunc(keys, func(key []byte) bool {
			database, name := command.SplitKey(key)
			return database != r.database || !r.user.Sees(key) || !glob.Match(pattern, name)
		})
		return err
	})
	if err != nil {
		return err
	}
	if !r.mayList(totalBytes(keys)) {
		return errNoMemory
	}
	r.reply.array(2)
	r.reply.text(strconv.FormatUint(cursor, 10))
	r.reply.array(len(keys))
	for _, key := range keys {
		r.reply.bulk(key[len(r.calls.Prefix):])
	}
	return nil
}

// mayList keeps a command of a few bytes from taking megabytes that are not there.
func (r *request) mayList(size int) bool {
	return size <= max(allowanceBytes, r.account.buffers.Free())
}

func totalBytes(items [][]byte) (size int) {
	for _, item := range items {
		size += len(item)
	}
	return size
}

func scanOptions(args [][]byte) (pattern []byte, count int, stale bool, err error) {
	t := syntax.Reader{Args: args}
	pattern, n := []byte("*"), int64(10)
	for len(t.Args) > 0 {
		switch {
		case t.Word("MATCH"):
			pattern = t.Bytes()
		case t.Word("COUNT"):
			n = t.Int()
		case t.Word("STALE"):
			stale = true
		default:
			t.Fail(syntax.ErrSyntax)
		}
	}
	if n < 1 {
		t.Fail(syntax.ErrSyntax)
	}
	if len(pattern) > command.MaxKeyBytes {
		t.Fail(fmt.Errorf("ERR a pattern is at most %d bytes long", command.MaxKeyBytes))
	}
	return pattern, int(min(n, maxScanCount)), stale, t.Err
}

func answerDBSize(r *request, args [][]byte) error {
	t := syntax.Reader{Args: args}
	stale := t.Word("STALE")
	if len(t.Args) > 0 {
		return errors.New("ERR wrong number of arguments for 'dbsize' command")
	}
	return r.atBrowser(!stale, func() error {
		var keys int64
		err := r.browse(func(ctx context.Context) (err error) {
			keys, err = r.server.config.Browser.Keys(ctx)
			return err
		})
		r.reply.integer(keys)
		return err
	})
}

// atBrowser does work that calls browse. If it is fenced, it sees every command that has been acknowledged.
func (r *request) atBrowser(fenced bool, work func() error) error {
	config := &r.server.config
	if !fenced {
		return r.aside(nil, config.Browsing, work)
	}
	return r.aside(config.Fence, config.Browsing, work)
}

// browse asks the Browser.
func (r *request) browse(ask func(context.Context) error) (err error) {
	if r.server.submitsNoMore.Load() {
		return cannotRead(errors.New("the process is stopping"))
	}
	ctx, cancel := context.WithTimeout(r.server.closed, timeouts.RESPBrowse)
	defer cancel()
	r.unlocked(func() { err = ask(ctx) })
	return cannotRead(err)
}

// cannotRead turns the error of a Browser or a Fence, if there is one, into a reply.
func cannotRead(err error) error {
	if err == nil || strings.HasPrefix(err.Error(), command.CodeNoPerm.String()) || command.IsBelowFormat10(err) {
		return err // if a replica refused the edge's own user, it would again
	}
	if books.WasSplit(err) {
		return fmt.Errorf("ERR %w", books.ErrSplit)
	}
	return fmt.Errorf("TRYAGAIN cannot read the keys now: %w", err)
}
