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

func answerFlushDB(r *request, args [][]byte) error {
	return flushKeys(r, "flushdb", args, func(database int) bool { return database == r.database })
}

func answerFlushAll(r *request, args [][]byte) error {
	return flushKeys(r, "flushall", args, func(int) bool { return true })
}

// flushKeys deletes every key that was acknowledged before it began. It does so with ordinary
// commands, so it is not atomic: a key that is written meanwhile may stay or go.
func flushKeys(r *request, name string, args [][]byte, doomed func(database int) bool) error {
	if !isFlushMode(args) {
		return syntax.ErrSyntax
	}
	if err := r.user.AllowEverywhere(name); err != nil {
		return err
	}
	r.auditAction(name, fmt.Sprint("from database ", r.database))
	for cursor, begun := command.FreshScan, false; cursor != 0; { // a fresh scan has a fence of its own
		err := r.atBrowser(false, func() error { // a turn for each page, or all other listings would wait for the end
			if err := r.begin(); err != nil {
				return err
			}
			var keys [][]byte
			if err := r.browse(func(ctx context.Context) (err error) {
				cursor, keys, err = r.server.config.Browser.Scan(ctx, cursor, flushCount)
				return err
			}); err != nil {
				return err
			}
			begun = true
			return deleteAll(r, slices.DeleteFunc(keys, func(key []byte) bool {
				database, _ := command.SplitKey(key)
				return !doomed(database)
			}))
		})
		if err != nil && begun {
			return fmt.Errorf("UNKNOWN some keys may be deleted and others not; send it again (%w)", err)
		} else if err != nil {
			return err
		}
	}
	return r.ok()
}

func deleteAll(r *request, keys [][]byte) error {
	deletions := make([]command.Command, len(keys))
	for i, key := range keys {
		deletions[i] = command.Op{Kind: command.KindDel, Key: key}.Append(nil)
	}
	replies, err := r.ask(deletions...)
	for _, reply := range replies {
		if reply.Code() != 0 {
			return ask.Failure(reply)
		}
	}
	return err
}
