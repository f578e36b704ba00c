package native

import (
	"context"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
	"github.com/tallyhouse/tallyhouse/internal/state/events"
)

// browseEvents is browse for a page of events.
func (c *serverConn) browseEvents() error {
	var id uint64
	if err := c.in.numbers(&id); err != nil {
		return err
	}
	if c.in.left > events.MaxQueryBytes {
		return frame.ErrMalformed
	}
	var encoded []byte
	for c.in.left > 0 {
		piece, err := c.in.peek()
		if encoded = append(encoded, piece...); err == nil {
			err = c.in.skip(len(piece))
		}
		if err != nil {
			return err
		}
	}
	q, err := events.DecodeQuery(encoded)
	if err != nil {
		return frame.ErrMalformed
	}
	c.answerLater(id, q.Count, q.Cursor.Starts(), func(ctx context.Context, count int) browsed {
		if err := c.user.AllowEvents(&q); err != nil {
			return browsed{err: err}
		}
		q.Count = count
		page, err := c.Browser.Events(ctx, q)
		c.user.Screen(&page)
		return browsed{keys: page.Encode(), err: err}
	})
	return nil
}
