package edge

import (
	"context"

	"github.com/tallyhouse/tallyhouse/internal/serving/edge/upstream"
	"github.com/tallyhouse/tallyhouse/internal/state/events"
)

// Events reads the feed of one replica in each group.
func (e *Edge) Events(ctx context.Context, q events.Query) (events.Page, error) {
	groups, err := e.inOrder(ctx)
	pages := make([]events.Page, len(groups))
	for i, answer := range atOnce(groups, func(g *group) page {
		return e.browse(ctx, g, func(ctx context.Context, c *upstream.Client) page {
			encoded, err := c.Events(ctx, q)
			return page{items: [][]byte{encoded}, err: err}
		})
	}) {
		if answer.err != nil {
			return events.Page{}, answer.err
		}
		if pages[i], err = events.DecodePage(answer.items[0]); err != nil {
			return events.Page{}, err
		}
	}
	return events.Join(pages, q.Count), err
}
