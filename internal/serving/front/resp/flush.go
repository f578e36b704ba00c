package resp

import (
	"context"
	"fmt"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/serving/syntax"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// flushCount keys are listed and deleted together.
const flushCount = 1000

func (c *conn) flushDB(args [][]byte) error {
	return c.flush("flushdb", args, func(database int) bool { return database == c.database })
}

func (c *conn) flushAll(args [][]byte) error {
	return c.flush("flushall", args, func(int) bool { return true })
}

// flush deletes every key that was acknowledged before it began. It does so with ordinary
// commands, so it is not atomic: a key that is written meanwhile may stay or go.
func (c *conn) flush(name string, args [][]byte, doomed func(database int) bool) error {
	if !isFlushMode(args) {
		return syntax.ErrSyntax
	}
	if err := c.user.AllowEverywhere(name); err != nil {
		return err
	}
	return c.atBrowser(false, func() error { return c.deleteDoomed(name, doomed) }) // a fresh scan has a fence of its own
}

func (c *conn) deleteDoomed(name string, doomed func(database int) bool) error {
	c.auditAction(name, fmt.Sprint("from database ", c.database))
	for cursor, begun := command.FreshScan, false; cursor != 0; begun = true {
		var keys [][]byte
		err := c.browse(func(ctx context.Context) (err error) {
			cursor, keys, err = c.server.config.Browser.Scan(ctx, cursor, flushCount)
			return err
		})
		if err != nil && !begun {
			return err
		}
		if err == nil {
			err = c.deleteAll(slices.DeleteFunc(keys, func(key []byte) bool {
				database, _ := command.SplitKey(key)
				return !doomed(database)
			}))
		}
		if err != nil {
			return fmt.Errorf("UNKNOWN some keys may be deleted and others not; send it again (%w)", err)
		}
	}
	return c.ok()
}

func (c *conn) deleteAll(keys [][]byte) (err error) {
	deletions := make([]command.Command, len(keys))
	for i, key := range keys {
		deletions[i] = command.Op{Kind: command.KindDel, Key: key}.Append(nil)
	}
	var replies []command.Reply
	user := c.user
	c.unlocked(func() { replies, err = ask.Run(c.server.closed, c.server.config.Backend, user, deletions...) })
	for _, reply := range replies {
		if reply.Code() != 0 {
			return ask.Failure(reply)
		}
	}
	return err
}
