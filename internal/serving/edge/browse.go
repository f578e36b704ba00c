package edge

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/books"
	"github.com/tallyhouse/tallyhouse/internal/serving/edge/upstream"
	"github.com/tallyhouse/tallyhouse/internal/serving/route"
	"github.com/tallyhouse/tallyhouse/internal/serving/session"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

var (
	errNoReplica = errors.New("no replica is ready")
	errGroupDown = errors.New("one of the groups is not answering")
)

type question func(context.Context, *upstream.Client) page

// page is what a replica answers to any of the questions here.
type page struct {
	number uint64
	items  [][]byte
	err    error
}

// Scan returns about count keys of one replica, from the cursor on.
func (e *Edge) Scan(ctx context.Context, cursor uint64, count int) (next uint64, keys [][]byte, err error) {
	return e.turnPage(ctx, cursor, func(ctx context.Context, c *upstream.Client, cursor uint64) (uint64, [][]byte, error) {
		return c.Scan(ctx, cursor, count)
	})
}

// List is Scan for other records.
func (e *Edge) List(ctx context.Context, l command.Listing) (next uint64, items [][]byte, err error) {
	if l.Of.ShowsEachOnce() && !command.IsFresh(l.Cursor) {
		return e.listEachOnce(ctx, l)
	}
	return e.list(ctx, l)
}

// listEachOnce fails if the store has gained a group since the first page.
func (e *Edge) listEachOnce(ctx context.Context, l command.Listing) (next uint64, items [][]byte, err error) {
	groups, err := e.inOrder(ctx)
	if err != nil {
		return 0, nil, err
	}
	atFirst := len(groups)
	if l.Cursor != 0 && len(groups) > 1 { // a Go client leaves the count to its edge
		l.Cursor, atFirst = route.CutGroupCount(l.Cursor)
	}
	if next, items, err = e.list(ctx, l); err == nil {
		groups, err = e.inOrder(ctx)
	}
	if len(groups) > atFirst {
		return 0, nil, books.ErrSplit
	}
	return route.WithGroupCount(next, atFirst), items, err
}

func (e *Edge) list(ctx context.Context, l command.Listing) (next uint64, items [][]byte, err error) {
	l.Prefix = bytes.Clone(l.Prefix) // a question that has lost the race may outlive this call
	return e.turnPage(ctx, l.Cursor, func(ctx context.Context, c *upstream.Client, cursor uint64) (uint64, [][]byte, error) {
		own := l
		own.Cursor = cursor
		return c.List(ctx, own)
	})
}

// A pager asks one replica for the page at a cursor of its own.
type pager func(ctx context.Context, c *upstream.Client, cursor uint64) (next uint64, items [][]byte, err error)

func (e *Edge) turnPage(ctx context.Context, cursor uint64, ask pager) (next uint64, items [][]byte, err error) {
	pages, err := overGroups(ctx, e.inOrder, func(groups []*group) []page { return []page{e.pageOf(ctx, groups, cursor, ask)} })
	if err != nil {
		return 0, nil, err
	}
	return pages[0].number, pages[0].items, nil
}

// pageOf asks the group that a cursor has reached.
func (e *Edge) pageOf(ctx context.Context, groups []*group, cursor uint64, ask pager) page {
	at := e.view.Load().PageAt(cursor, len(groups))
	if at.Number >= len(groups) {
		return page{err: route.BeyondLast(at.Number)}
	}
	p := e.browse(ctx, groups[at.Number], func(ctx context.Context, c *upstream.Client) (p page) {
		p.number, p.items, p.err = ask(ctx, c, at.Cursor)
		return p
	})
	if p.number = at.Next(p.number); p.err != nil {
		return p
	}
	for _, news := range each(func(g *group) page { return e.browse(ctx, g, passFence) })(groups[:at.ToConfirm(p.number)]) {
		p.err = cmp.Or(p.err, news.err)
	}
	return p
}

// passFence begins a scan, whose answer comes behind the news of any earlier split.
func passFence(ctx context.Context, c *upstream.Client) (p page) {
	_, _, p.err = c.Scan(ctx, 0, 1)
	return p
}

// Keys counts the keys of one replica in each group.
func (e *Edge) Keys(ctx context.Context) (total int64, err error) {
	pages, err := overGroups(ctx, e.inOrder, each(func(g *group) page {
		return e.browse(ctx, g, func(ctx context.Context, c *upstream.Client) page {
			keys, err := c.Keys(ctx)
			return page{number: uint64(keys), err: err}
		})
	}))
	for _, p := range pages {
		total += int64(p.number)
	}
	return total, err
}

// SpreadScript tells one replica in each group, which tells the others.
func (e *Edge) SpreadScript(ctx context.Context, news submit.ScriptNews) {
	news.User, news.Source = submit.PayerOf(news.User), bytes.Clone(news.Source) // the edge vouches only for its own users
	overGroups(ctx, e.known, each(func(g *group) page {
		return e.browse(ctx, g, func(ctx context.Context, c *upstream.Client) page { return page{err: c.Announce(ctx, news)} })
	}))
}

// FetchScript asks for the script that has a hash. One replica may lack what the others have, as after a restart.
func (e *Edge) FetchScript(ctx context.Context, user string, hash []byte) (source []byte, ok bool) {
	ctx, found := context.WithCancel(ctx)
	defer found()
	hash = bytes.Clone(hash)
	find := func(ctx context.Context, c *upstream.Client) (p page) {
		p.items, p.err = c.FindScript(ctx, submit.PayerOf(user), hash)
		return p
	}
	pages, _ := overGroups(ctx, e.known, each(func(g *group) page {
		p := e.browse(ctx, g, find)
		if p.err == nil && len(p.items) == 0 {
			p.items = e.askAll(ctx, g, find)
		}
		if len(p.items) > 0 {
			found()
		}
		return p
	}))
	for _, p := range pages {
		if len(p.items) > 0 {
			return p.items[0], true
		}
	}
	return nil, false
}

// askAll returns the first items that any replica has. Once most have answered with none, the
// rest get only a moment more, so that a frozen replica does not hold up every miss.
func (e *Edge) askAll(ctx context.Context, g *group, ask question) [][]byte {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replicas := e.browsable(g)
	answers := make(chan page, len(replicas))
	for _, r := range replicas {
		go func() { answers <- ask(ctx, r.client) }()
	}
	for answered := range replicas {
		if answered == len(replicas)/2+1 {
			defer time.AfterFunc(timeouts.BrowseHedge, cancel).Stop()
		}
		if p := <-answers; len(p.items) > 0 {
			return p.items
		}
	}
	return nil
}

// browse waits out a time in which no replica is ready, or the voters change, for as long as a command would.
func (e *Edge) browse(ctx context.Context, g *group, ask question) page {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if len(e.groupsInUse()) > 1 {
		go e.cancelOnceDown(ctx, g, cancel)
	}
	for began := time.Now(); ; {
		p := e.askReplicas(ctx, g, ask)
		if p.err != nil && context.Cause(ctx) == errGroupDown {
			return page{err: errGroupDown}
		}
		mayPass := p.err == errNoReplica || p.err != nil && e.votersAreChanging(g)
		if !mayPass || time.Since(began) >= timeouts.DefaultDeadline {
			return p
		}
		select {
		case <-time.After(timeouts.BrowseHedge):
		case <-ctx.Done():
			return p
		}
	}
}

// cancelOnceDown keeps a question to a silent group from holding up its connection for longer than a command would.
func (e *Edge) cancelOnceDown(ctx context.Context, g *group, cancel context.CancelCauseFunc) {
	began := time.Now()
	err := await(ctx, func() bool {
		e.mu.Lock()
		defer e.mu.Unlock()
		if time.Since(began) > timeouts.GroupProbe {
			g.Probe(e.now())
			e.inbox.loop.Wake()
		}
		return g.Down()
	})
	if err == nil {
		cancel(errGroupDown)
	}
}

// askReplicas asks one replica after another, whenever one fails or is slow, and returns the first
// answer. These questions do no harm twice, and a cursor is good on any replica.
func (e *Edge) askReplicas(ctx context.Context, g *group, ask question) page {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	left := e.browsable(g)
	answers, failure := make(chan page, len(left)), page{err: errNoReplica}
	for waiting := 0; waiting+len(left) > 0; {
		var slow <-chan time.Time
		if len(left) > 0 {
			r := left[0]
			left, waiting, slow = left[1:], waiting+1, time.After(timeouts.BrowseHedge)
			go func() {
				p := ask(ctx, r.client)
				if p.err == nil && ctx.Err() == nil {
					g.browsedLast.Store(int32(r.link))
				}
				answers <- p
			}()
		}
		select {
		case <-slow:
		case p := <-answers:
			if p.err == nil || ctx.Err() != nil {
				return p
			}
			waiting, failure = waiting-1, p
		}
	}
	return failure
}

type browsableReplica struct {
	link   int
	client *upstream.Client
}

// browsable lists the replicas to ask, best first. Among equals it begins with the one that answered
// last, so that a long scan does not wait for a frozen replica at every page.
func (e *Edge) browsable(g *group) (replicas []browsableReplica) {
	e.mu.Lock()
	defer e.mu.Unlock()
	links, first := g.Client().Stats(e.now()).Links, int(g.browsedLast.Load())
	var silent []browsableReplica
	for turn := range links {
		i := (first + turn) % len(links)
		switch r := (browsableReplica{i, g.links[i].client}); {
		case len(e.groupsInUse()) > 1 && !g.IsReplica(i):
		case links[i].Health <= session.Shedding:
			replicas = append(replicas, r)
		case links[i].Health <= session.Silent: // which it is after a few milliseconds, and a scan can wait those out
			silent = append(silent, r)
		}
	}
	return append(replicas, silent...)
}

// Now is the cluster's time, or this machine's until a replica has told it.
func (e *Edge) Now() time.Time {
	if offset := e.clockOffset.Load(); offset != 0 {
		return time.Unix(0, offset).Add(e.now())
	}
	return time.Now()
}

// KnowsTime implements submit.Browser.
func (e *Edge) KnowsTime() bool { return e.clockOffset.Load() != 0 }
