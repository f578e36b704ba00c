// Package library shares scripts between processes. A client behind a load balancer
// loads a script on one connection, and calls it by its hash on another.
//
// The replicas are told of each such script, and an edge asks them for one that it lacks. None of
// this is durable or certain: as with Redis, a client that gets NOSCRIPT must load its script again.
package library

import (
	"context"
	"sync"

	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/script"
)

// errandsAtOnce is well under the questions that a replica takes at once from an
// edge. One user's flood would otherwise get everybody's refused, scans among them.
const errandsAtOnce = 4

// Library is a cache that knows the scripts which were loaded through other processes. The zero value stands alone.
type Library struct {
	script.Cache
	// Spread, if set, tells the replicas.
	Spread func(context.Context, submit.ScriptNews)
	// Fetch, if set, asks one of them.
	Fetch func(ctx context.Context, user string, hash []byte) (source []byte, ok bool)

	begin   sync.Once
	errands *share.Turns
}

// Hear takes news that has been spread already.
func (l *Library) Hear(news submit.ScriptNews) {
	if news.Flush {
		l.Flush()
	} else {
		l.Add(news.User, news.Source)
	}
}

// Announce implements submit.Scripts.
func (l *Library) Announce(ctx context.Context, news submit.ScriptNews) {
	if l.Hear(news); l.Spread != nil {
		l.inTurn(ctx, news.User, func() { l.Spread(ctx, news) })
	}
}

// Find implements submit.Scripts.
func (l *Library) Find(ctx context.Context, user string, hash []byte) (source []byte, ok bool) {
	h, ok := script.ParseHash(hash)
	if !ok {
		return nil, false
	}
	if source, ok = l.Get(user, h); ok || l.Fetch == nil {
		return source, ok
	}
	l.inTurn(ctx, user, func() {
		if source, ok := l.Fetch(ctx, user, hash); ok {
			l.Lend(user, source)
		}
	})
	return l.Get(user, h)
}

// SentBy implements submit.Scripts.
func (l *Library) SentBy(hash []byte) (users []string) {
	if h, ok := script.ParseHash(hash); ok {
		return l.Senders(h)
	}
	return nil
}

// inTurn runs an errand to other processes, unless ctx ends before its user's turn.
func (l *Library) inTurn(ctx context.Context, user string, errand func()) {
	l.begin.Do(func() { l.errands = share.NewTurns(errandsAtOnce) })
	if l.errands.Take(submit.PayerOf(user), ctx.Done()) {
		defer l.errands.Release()
		errand()
	}
}
