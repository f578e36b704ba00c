package resp

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/syntax"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const (
	// maxScanCount lowers a larger COUNT, which is only ever a hint.
	maxScanCount = 2048
)

func (c *conn) scan(args [][]byte) error {
	cursor, err := strconv.ParseUint(string(args[0]), 10, 64)
	if err != nil || command.IsFresh(cursor) {
		return errors.New("ERR invalid cursor")
	}
	pattern, count, stale, err := scanOptions(args[1:])
	if err != nil {
		return err
	}
	return c.atBrowser(cursor == 0 && !stale, func() error { return c.scanPage(cursor, pattern, count) })
}

func (c *conn) scanPage(cursor uint64, pattern []byte, count int) error {
	var keys [][]byte
	err := c.browse(func(ctx context.Context) (err error) {
		cursor, keys, err = c.server.config.Browser.Scan(ctx, cursor, count)
		keys = slices.DeleteFunc(keys, func(key []byte) bool {
			database, name := command.SplitKey(key)
			return database != c.database || !c.user.Sees(key) || !matchGlob(pattern, name)
		})
		return err
	})
	if err != nil {
		return err
	}
	if !c.mayList(totalBytes(keys)) {
		return errNoMemory
	}
	c.reply.array(2)
	c.reply.text(strconv.FormatUint(cursor, 10))
	c.reply.array(len(keys))
	for _, key := range keys {
		c.reply.bulk(key[len(c.calls.Prefix):])
	}
	return nil
}

// mayList keeps a command of a few bytes from taking megabytes that are not there.
func (c *conn) mayList(size int) bool { return size <= max(allowanceBytes, c.buffers.Free()) }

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

func (c *conn) dbsize(args [][]byte) error {
	t := syntax.Reader{Args: args}
	stale := t.Word("STALE")
	if len(t.Args) > 0 {
		return errors.New("ERR wrong number of arguments for 'dbsize' command")
	}
	return c.atBrowser(!stale, func() error {
		var keys int64
		err := c.browse(func(ctx context.Context) (err error) {
			keys, err = c.server.config.Browser.Keys(ctx)
			return err
		})
		c.reply.integer(keys)
		return err
	})
}

// atBrowser does work that calls browse. If it is fenced, it sees every command that has been acknowledged.
func (c *conn) atBrowser(fenced bool, work func() error) error {
	config := &c.server.config
	if !fenced {
		return c.aside(nil, config.Browsing, work)
	}
	return c.aside(config.Fence, config.Browsing, work)
}

// browse asks the Browser.
func (c *conn) browse(ask func(context.Context) error) (err error) {
	ctx, cancel := context.WithTimeout(c.server.closed, timeouts.RESPBrowse)
	defer cancel()
	c.unlocked(func() { err = ask(ctx) })
	return cannotRead(err)
}

// cannotRead turns the error of a Browser or a Fence, if there is one, into a reply.
func cannotRead(err error) error {
	if err == nil || strings.HasPrefix(err.Error(), command.CodeNoPerm.String()) {
		return err // if a replica refused the edge's own user, it would again
	}
	return fmt.Errorf("TRYAGAIN cannot read the keys now: %w", err)
}
