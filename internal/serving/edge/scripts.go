package edge

import (
	"bytes"
	"context"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/uplink"
	"github.com/tallyhouse/tallyhouse/internal/serving/uplink/upstream"
)

// SpreadScript tells one replica in each group, which tells the others.
func (e *Edge) SpreadScript(ctx context.Context, news submit.ScriptNews) {
	news.User, news.Source = submit.PayerOf(news.User), bytes.Clone(news.Source) // the edge vouches only for its own users
	e.Uplink.EachGroup(ctx, func(g *uplink.Group) uplink.Page {
		return e.Uplink.Ask(ctx, g, func(ctx context.Context, c *upstream.Client) uplink.Page {
			return uplink.Page{Err: c.Announce(ctx, news)}
		})
	})
}

// FetchScript asks for the script that has a hash. One replica may lack what the others have, as after a restart.
func (e *Edge) FetchScript(ctx context.Context, user string, hash []byte) (source []byte, ok bool) {
	ctx, found := context.WithCancel(ctx)
	defer found()
	hash = bytes.Clone(hash)
	find := func(ctx context.Context, c *upstream.Client) (p uplink.Page) {
		p.Items, p.Err = c.FindScript(ctx, submit.PayerOf(user), hash)
		return p
	}
	pages, _ := e.Uplink.EachGroup(ctx, func(g *uplink.Group) uplink.Page {
		p := e.Uplink.Ask(ctx, g, find)
		if p.Err == nil && len(p.Items) == 0 {
			p.Items = e.Uplink.AskAll(ctx, g, find)
		}
		if len(p.Items) > 0 {
			found()
		}
		return p
	})
	for _, p := range pages {
		if len(p.Items) > 0 {
			return p.Items[0], true
		}
	}
	return nil, false
}
