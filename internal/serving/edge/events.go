package edge

import (
	"context"

	"github.com/tallyhouse/tallyhouse/internal/serving/edge/upstream"
	"github.com/tallyhouse/tallyhouse/internal/state/events"
)

// Events reads the feed of one replica in each group.
func (e *Edge) Events(ctx context.Context, q events.Query) (events.Page, error) {
	answers, err := overGroups(ctx, e.inOrder, each(func(g *group) page {
		return e.browse(ctx, g, func(ctx context.Context, c *upstream.Client) page {
			encoded, err := c.Events(ctx, q)
			return page{items: [][]byte{encoded}, err: err}
		})
	}))
	if err != nil {
		return events.Page{}, err
	}
	pages := make([]events.Page, len(answers))
	for i, answer := range answers {
		if pages[i], err = events.DecodePage(answer.items[0]); err != nil {
			return events.Page{}, err
		}
	}
	return events.Join(pages, q.Count), nil
}
