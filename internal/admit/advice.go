package admit

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/call"
)

// Advice is what front ends may know of a Queue. A storm is mostly commands to
// refuse, and a front end that does so itself spares translating and queueing
// them. It is safe for concurrent use, and may outlive its Queue.
type Advice struct {
	overloaded, crowded atomic.Bool
	// These are the Queue's, as of its last Publish.
	share, perSecond atomic.Int64
	lately, stale    atomic.Int64
}

// Credit implements call.Port's.
func (a *Advice) Credit(s *Source, terms call.Terms) call.Credit {
	slack := time.Duration(0)
	switch {
	case terms.Patience > 0:
		if slack = mayWait(terms.Patience, time.Duration(a.lately.Load())) - terms.Age; slack < 0 {
			return call.Credit{}
		}
	case s.bulk.Load():
		return call.Credit{Commands: math.MaxInt, Pause: a.crowded.Load()}
	}
	u := s.user.Load()
	if !a.overloaded.Load() || u == nil {
		return call.Unlimited
	}
	if terms.Age > time.Duration(a.stale.Load())+terms.Patience/shortShare {
		return call.Credit{}
	}
	room := a.share.Load() - u.spent.Load() + int64(float64(a.perSecond.Load())*(slack/shortShare).Seconds())
	// One always gets in, so that a user's pipelines cannot shut out its lone requests.
	return call.Credit{Commands: int(max(room, 1))}
}

// Spend notes commands that are on their way to Queue.Submit.
func (a *Advice) Spend(s *Source, commands call.Pack) {
	if u := s.user.Load(); u != nil && a.overloaded.Load() {
		u.spent.Add(int64(commands.Count()))
	}
}

// Publish brings the advice up to date. Call it at the end of each turn.
func (q *Queue) Publish(a *Advice) {
	// Loads are cheaper than stores, on a line that every front end reads.
	if crowded := q.bytes > q.config.Bytes/4; crowded != a.crowded.Load() {
		a.crowded.Store(crowded)
	}
	if lately := int64(q.credit.lately.Truncate(time.Millisecond)); lately != a.lately.Load() {
		a.lately.Store(lately)
	}
	if q.Overloaded() {
		a.share.Store(int64(q.share()))
		a.perSecond.Store(int64(q.credit.best()))
		a.stale.Store(int64(q.stale()))
		for _, u := range q.known {
			u.spent.Store(int64(u.queued))
		}
	}
	if q.Overloaded() != a.overloaded.Load() {
		a.overloaded.Store(q.Overloaded())
	}
}
