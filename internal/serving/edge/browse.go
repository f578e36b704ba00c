package edge

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/edge/upstream"
	"github.com/tallyhouse/tallyhouse/internal/serving/session"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

var errNoReplica = errors.New("no replica is ready")

type question func(context.Context, *upstream.Client) page

// page is what a replica answers to any of the questions here.
type page struct {
	number uint64
	items  [][]byte
	err    error
}

// Scan returns about count keys of one replica, from the cursor on.
func (e *Edge) Scan(ctx context.Context, cursor uint64, count int) (next uint64, keys [][]byte, err error) {
	p := e.browse(ctx, func(ctx context.Context, c *upstream.Client) (p page) {
		p.number, p.items, p.err = c.Scan(ctx, cursor, count)
		return p
	})
	return p.number, p.items, p.err
}

// List is Scan for TH.ONCE ids or holds.
func (e *Edge) List(ctx context.Context, l command.Listing) (next uint64, items [][]byte, err error) {
	l.Prefix = bytes.Clone(l.Prefix) // a question that has lost the race may outlive this call
	p := e.browse(ctx, func(ctx context.Context, c *upstream.Client) (p page) {
		p.number, p.items, p.err = c.List(ctx, l)
		return p
	})
	return p.number, p.items, p.err
}

// Keys counts the keys of one replica.
func (e *Edge) Keys(ctx context.Context) (int64, error) {
	p := e.browse(ctx, func(ctx context.Context, c *upstream.Client) page {
		keys, err := c.Keys(ctx)
		return page{number: uint64(keys), err: err}
	})
	return int64(p.number), p.err
}

// SpreadScript tells one replica, which tells the others.
func (e *Edge) SpreadScript(ctx context.Context, news submit.ScriptNews) {
	news.User, news.Source = submit.PayerOf(news.User), bytes.Clone(news.Source) // the edge vouches only for its own users
	e.browse(ctx, func(ctx context.Context, c *upstream.Client) page { return page{err: c.Announce(ctx, news)} })
}

// FetchScript asks for the script that has a hash. One replica may lack what the others have, as after a restart.
func (e *Edge) FetchScript(ctx context.Context, user string, hash []byte) (source []byte, ok bool) {
	hash = bytes.Clone(hash)
	find := func(ctx context.Context, c *upstream.Client) (p page) {
		p.items, p.err = c.FindScript(ctx, submit.PayerOf(user), hash)
		return p
	}
	p := e.browse(ctx, find)
	if p.err == nil && len(p.items) == 0 {
		p.items = e.askAll(ctx, find)
	}
	if len(p.items) == 0 {
		return nil, false
	}
	return p.items[0], true
}

// askAll returns the first items that any replica has. Once most have answered with none, the
// rest get only a moment more, so that a frozen replica does not hold up every miss.
func (e *Edge) askAll(ctx context.Context, ask question) [][]byte {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replicas := e.browsable()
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

// browse waits out a time in which no replica is ready, for as long as a command would.
func (e *Edge) browse(ctx context.Context, ask question) page {
	for began := time.Now(); ; {
		p := e.askReplicas(ctx, ask)
		if p.err != errNoReplica || time.Since(began) >= timeouts.DefaultDeadline {
			return p
		}
		select {
		case <-time.After(timeouts.BrowseHedge):
		case <-ctx.Done():
			return p
		}
	}
}

// askReplicas asks one replica after another, whenever one fails or is slow, and returns the first
// answer. These questions do no harm twice, and a cursor is good on any replica.
func (e *Edge) askReplicas(ctx context.Context, ask question) page {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	left := e.browsable()
	answers, failure := make(chan page, len(left)), page{err: errNoReplica}
	for waiting := 0; waiting+len(left) > 0; {
		var slow <-chan time.Time
		if len(left) > 0 {
			r := left[0]
			left, waiting, slow = left[1:], waiting+1, time.After(timeouts.BrowseHedge)
			go func() {
				p := ask(ctx, r.client)
				if p.err == nil && ctx.Err() == nil {
					e.browsedLast.Store(int32(r.link))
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
func (e *Edge) browsable() (replicas []browsableReplica) {
	e.mu.Lock()
	defer e.mu.Unlock()
	links, first := e.cluster.Stats(e.now()).Links, int(e.browsedLast.Load())
	var silent []browsableReplica
	for turn := range links {
		i := (first + turn) % len(links)
		switch r := (browsableReplica{i, e.links[i].client}); {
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
