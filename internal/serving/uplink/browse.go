package uplink

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/books"
	"github.com/tallyhouse/tallyhouse/internal/serving/route"
	"github.com/tallyhouse/tallyhouse/internal/serving/session"
	"github.com/tallyhouse/tallyhouse/internal/serving/uplink/upstream"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

var errNoReplica = errors.New("no replica is ready")

// ErrGroupDown means that a question needs a group which is silent.
var ErrGroupDown = errors.New("one of the groups is not answering")

// A Question is anything but a command that one replica can answer.
type Question func(context.Context, *upstream.Client) Page

// Page is what a replica answers to any question.
type Page struct {
	Number uint64
	Items  [][]byte
	Err    error
}

// Scan returns about count keys of one replica, from the cursor on.
func (u *Uplink) Scan(ctx context.Context, cursor uint64, count int) (next uint64, keys [][]byte, err error) {
	return u.turnPage(ctx, cursor, func(ctx context.Context, c *upstream.Client, cursor uint64) (uint64, [][]byte, error) {
		return c.Scan(ctx, cursor, count)
	})
}

// List is Scan for other records.
func (u *Uplink) List(ctx context.Context, l command.Listing) (next uint64, items [][]byte, err error) {
	if l.Of.ShowsEachOnce() && !command.IsFresh(l.Cursor) {
		return u.listEachOnce(ctx, l)
	}
	return u.list(ctx, l)
}

// listEachOnce fails if the store has gained a group since the first page.
func (u *Uplink) listEachOnce(ctx context.Context, l command.Listing) (next uint64, items [][]byte, err error) {
	groups, err := u.inOrder(ctx)
	if err != nil {
		return 0, nil, err
	}
	atFirst := len(groups)
	if l.Cursor != 0 && len(groups) > 1 { // a Go client leaves the count to its edge
		l.Cursor, atFirst = route.CutGroupCount(l.Cursor)
	}
	if next, items, err = u.list(ctx, l); err == nil {
		groups, err = u.inOrder(ctx)
	}
	if len(groups) > atFirst {
		return 0, nil, books.ErrSplit
	}
	return route.WithGroupCount(next, atFirst), items, err
}

func (u *Uplink) list(ctx context.Context, l command.Listing) (next uint64, items [][]byte, err error) {
	l.Prefix = bytes.Clone(l.Prefix) // a question that has lost the race may outlive this call
	return u.turnPage(ctx, l.Cursor, func(ctx context.Context, c *upstream.Client, cursor uint64) (uint64, [][]byte, error) {
		own := l
		own.Cursor = cursor
		return c.List(ctx, own)
	})
}

// A pager asks one replica for the page at a cursor of its own.
type pager func(ctx context.Context, c *upstream.Client, cursor uint64) (next uint64, items [][]byte, err error)

func (u *Uplink) turnPage(ctx context.Context, cursor uint64, ask pager) (next uint64, items [][]byte, err error) {
	pages, err := overGroups(ctx, u.inOrder, func(groups []*Group) []Page { return []Page{u.pageOf(ctx, groups, cursor, ask)} })
	if err != nil {
		return 0, nil, err
	}
	return pages[0].Number, pages[0].Items, nil
}

// pageOf asks the group that a cursor has reached.
func (u *Uplink) pageOf(ctx context.Context, groups []*Group, cursor uint64, ask pager) Page {
	at := u.view.Load().PageAt(cursor, len(groups))
	if at.Number >= len(groups) {
		return Page{Err: route.BeyondLast(at.Number)}
	}
	p := u.Ask(ctx, groups[at.Number], func(ctx context.Context, c *upstream.Client) (p Page) {
		p.Number, p.Items, p.Err = ask(ctx, c, at.Cursor)
		return p
	})
	if p.Number = at.Next(p.Number); p.Err != nil {
		return p
	}
	for _, news := range each(func(g *Group) Page { return u.Ask(ctx, g, passFence) })(groups[:at.ToConfirm(p.Number)]) {
		p.Err = cmp.Or(p.Err, news.Err)
	}
	return p
}

// passFence begins a scan, whose answer comes behind the news of any earlier split.
func passFence(ctx context.Context, c *upstream.Client) (p Page) {
	_, _, p.Err = c.Scan(ctx, 0, 1)
	return p
}

// Keys counts the keys of one replica in each group.
func (u *Uplink) Keys(ctx context.Context) (total int64, err error) {
	pages, err := overGroups(ctx, u.inOrder, each(func(g *Group) Page {
		return u.Ask(ctx, g, func(ctx context.Context, c *upstream.Client) Page {
			keys, err := c.Keys(ctx)
			return Page{Number: uint64(keys), Err: err}
		})
	}))
	for _, p := range pages {
		total += int64(p.Number)
	}
	return total, err
}

// AskAll returns the first items that any replica has. Once most have answered with none, the
// rest get only a moment more, so that a frozen replica does not hold up every miss.
func (u *Uplink) AskAll(ctx context.Context, g *Group, ask Question) [][]byte {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replicas := u.browsable(g)
	answers := make(chan Page, len(replicas))
	for _, r := range replicas {
		go func() { answers <- ask(ctx, r.client) }()
	}
	for answered := range replicas {
		if answered == len(replicas)/2+1 {
			defer time.AfterFunc(timeouts.BrowseHedge, cancel).Stop()
		}
		if p := <-answers; len(p.Items) > 0 {
			return p.Items
		}
	}
	return nil
}

// Ask puts a question to a group. It waits out a time in which no replica is ready, or the voters change, for as long as a command would.
func (u *Uplink) Ask(ctx context.Context, g *Group, ask Question) Page {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if len(u.GroupsInUse()) > 1 {
		go u.cancelOnceDown(ctx, g, cancel)
	}
	for began := time.Now(); ; {
		p := u.askReplicas(ctx, g, ask)
		if p.Err != nil && context.Cause(ctx) == ErrGroupDown {
			return Page{Err: ErrGroupDown}
		}
		mayPass := p.Err == errNoReplica || p.Err != nil && u.votersAreChanging(g)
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
func (u *Uplink) cancelOnceDown(ctx context.Context, g *Group, cancel context.CancelCauseFunc) {
	began := time.Now()
	err := Await(ctx, func() bool {
		u.mu.Lock()
		defer u.mu.Unlock()
		if time.Since(began) > timeouts.GroupProbe {
			g.Probe(u.state.Elapsed())
			u.Wake()
		}
		return g.Down()
	})
	if err == nil {
		cancel(ErrGroupDown)
	}
}

// askReplicas asks one replica after another, whenever one fails or is slow, and returns the first
// answer. These questions do no harm twice, and a cursor is good on any replica.
func (u *Uplink) askReplicas(ctx context.Context, g *Group, ask Question) Page {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	left := u.browsable(g)
	answers, failure := make(chan Page, len(left)), Page{Err: errNoReplica}
	for waiting := 0; waiting+len(left) > 0; {
		var slow <-chan time.Time
		if len(left) > 0 {
			r := left[0]
			left, waiting, slow = left[1:], waiting+1, time.After(timeouts.BrowseHedge)
			go func() {
				p := ask(ctx, r.client)
				if p.Err == nil && ctx.Err() == nil {
					g.browsedLast.Store(int32(r.link))
				}
				answers <- p
			}()
		}
		select {
		case <-slow:
		case p := <-answers:
			if p.Err == nil || ctx.Err() != nil {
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
func (u *Uplink) browsable(g *Group) (replicas []browsableReplica) {
	u.mu.Lock()
	defer u.mu.Unlock()
	links, first := g.Client().Stats(u.state.Elapsed()).Links, int(g.browsedLast.Load())
	var silent []browsableReplica
	for turn := range links {
		i := (first + turn) % len(links)
		switch r := (browsableReplica{i, g.links[i].client}); {
		case len(u.GroupsInUse()) > 1 && !g.IsReplica(i):
		case links[i].Health <= session.Shedding:
			replicas = append(replicas, r)
		case links[i].Health <= session.Silent: // which it is after a few milliseconds, and a scan can wait those out
			silent = append(silent, r)
		}
	}
	return append(replicas, silent...)
}

// Now is the cluster's time, or this machine's until a replica has told it.
func (u *Uplink) Now() time.Time {
	if offset := u.clockOffset.Load(); offset != 0 {
		return time.Unix(0, offset).Add(u.state.Elapsed())
	}
	return time.Now()
}

// SlowestNow is the time of the group that is furthest behind, or the zero Time until each has told it.
func (u *Uplink) SlowestNow() time.Time {
	atZero := u.slowestAtZero.Load()
	if atZero == nil || atZero.IsZero() {
		return time.Time{}
	}
	return atZero.Add(u.state.Elapsed())
}

// KnowsTime implements submit.Browser.
func (u *Uplink) KnowsTime() bool { return u.clockOffset.Load() != 0 }
