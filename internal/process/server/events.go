package server

import (
	"context"
	"fmt"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/events"
)

// currentFeed is a replica's Browser. It says that there are no more events only if no other replica has shown more.
type currentFeed struct {
	submit.Browser
	backend submit.Backend
}

// Events catches up before it ends a read from a cursor. One without a cursor has passed a fence.
func (f currentFeed) Events(ctx context.Context, q events.Query) (events.Page, error) {
	if page, err := f.Browser.Events(ctx, q); err != nil || page.More || q.Cursor.Starts() {
		return page, err
	}
	if err := f.catchUp(ctx); err != nil {
		return events.Page{}, fmt.Errorf("this replica could not confirm that its events are up to date: %w", err)
	}
	return f.Browser.Events(ctx, q)
}

// catchUp returns once this replica has passed every barrier that another had, and so has the events that were numbered there.
// Any command runs after those barriers. Unlike a fence, an empty one holds up no other.
func (f currentFeed) catchUp(ctx context.Context) error {
	answered := make(chan command.Reply, 1)
	source := f.backend.Open(func(replies submit.Pack) {
		if _, reply, _, ok := replies.Next(); ok {
			answered <- slices.Clone(reply)
		}
	})
	defer source.Close()
	source.Submit(submit.Pack(nil).Append(0, []byte(command.DoNothing)), submit.Terms{})
	select {
	case <-ctx.Done():
		return ctx.Err()
	case reply := <-answered:
		if reply.Code() != 0 {
			return fmt.Errorf("%v", reply)
		}
		return nil
	}
}
