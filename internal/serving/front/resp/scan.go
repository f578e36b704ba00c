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
	pattern, count, err := scanOptions(args[1:])
	if err != nil {
		return err
	}
	var keys [][]byte
	err = c.browse(func(ctx context.Context) (err error) {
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

func scanOptions(args [][]byte) (pattern []byte, count int, err error) {
	t := syntax.Reader{Args: args}
	pattern, n := []byte("*"), int64(10)
	for len(t.Args) > 0 {
		switch {
		case t.Word("MATCH"):
			pattern = t.Bytes()
		case t.Word("COUNT"):
			n = t.Int()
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
	return pattern, int(min(n, maxScanCount)), t.Err
}

func (c *conn) dbsize([][]byte) error {
	var keys int64
	err := c.browse(func(ctx context.Context) (err error) {
		keys, err = c.server.config.Browser.Keys(ctx)
		return err
	})
	c.reply.integer(keys)
	return err
}

// browse asks the Browser, for a command with the flag browses.
func (c *conn) browse(ask func(context.Context) error) (err error) {
	ctx, cancel := context.WithTimeout(c.server.closed, timeouts.RESPBrowse)
	defer cancel()
	if c.unlocked(func() { err = ask(ctx) }); err == nil || strings.HasPrefix(err.Error(), command.CodeNoPerm.String()) {
		return err // if a replica refused the edge's own user, it would again
	}
	return fmt.Errorf("TRYAGAIN cannot read the keys now: %w", err)
}
