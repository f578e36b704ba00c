package uplink

import (
	"context"

	"github.com/tallyhouse/tallyhouse/internal/serving/uplink/upstream"
	"github.com/tallyhouse/tallyhouse/internal/state/events"
)

// Events reads the feed of one replica in each group.
func (u *Uplink) Events(ctx context.Context, q events.Query) (events.Page, error) {
	answers, err := overGroups(ctx, u.inOrder, each(func(g *Group) Page {
		return u.Ask(ctx, g, func(ctx context.Context, c *upstream.Client) Page {
			encoded, err := c.Events(ctx, q)
			return Page{Items: [][]byte{encoded}, Err: err}
		})
	}))
	if err != nil {
		return events.Page{}, err
	}
	pages := make([]events.Page, len(answers))
	for i, answer := range answers {
		if pages[i], err = events.DecodePage(answer.Items[0]); err != nil {
			return events.Page{}, err
		}
	}
	return events.Join(pages, q.Count), nil
}
