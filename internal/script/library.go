package script

import (
	"context"

	"github.com/tallyhouse/tallyhouse/internal/submit"
)

// Library is a Cache that knows the scripts which were loaded through other processes. A client
// behind a load balancer loads a script on one connection, and calls it by its hash on another.
//
// The replicas are told of each such script, and an edge asks them for one that it lacks. None of
// this is durable or certain: as with Redis, a client that gets NOSCRIPT must load its script again.
// The zero value stands alone.
type Library struct {
	Cache
	// Spread, if set, tells the replicas.
	Spread func(context.Context, submit.ScriptNews)
	// Fetch, if set, asks one of them.
	Fetch func(ctx context.Context, hash []byte) (source []byte, ok bool)
}

// Hear takes news that has been spread already.
func (c *Cache) Hear(news submit.ScriptNews) {
	if news.Flush {
		c.Flush()
	} else {
		c.Add(news.User, news.Source)
	}
}

// Announce implements submit.Scripts.
func (l *Library) Announce(ctx context.Context, news submit.ScriptNews) {
	if l.Hear(news); l.Spread != nil {
		l.Spread(ctx, news)
	}
}

// Find implements submit.Scripts.
func (l *Library) Find(ctx context.Context, user string, hash []byte) (source []byte, ok bool) {
	h, ok := ParseHash(hash)
	if !ok {
		return nil, false
	}
	if source, ok = l.Get(user, h); ok || l.Fetch == nil {
		return source, ok
	}
	if source, ok = l.Fetch(ctx, hash); ok {
		l.Add(user, source)
	}
	return l.Get(user, h)
}
