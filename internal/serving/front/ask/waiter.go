package ask

import (
	"context"
	"time"
)

// Waiter is how Run waits for its replies.
type Waiter interface {
	// Wake must not block.
	Wake()
	// Wait returns after a Wake since it last did, once the context has ended, or for no reason. It is told the context's deadline, or zero.
	Wait(deadline time.Time)
	// HasGone reports that the caller is known to have left. It never waits.
	HasGone() bool
}

type waiterKey struct{}

// WithWaiter is for a caller that must not block in any other way.
func WithWaiter(ctx context.Context, w Waiter) context.Context {
	return context.WithValue(ctx, waiterKey{}, w)
}

func waiterOf(ctx context.Context) Waiter {
	if w, ok := ctx.Value(waiterKey{}).(Waiter); ok {
		return w
	}
	return blocking{ctx, make(chan struct{}, 1)}
}

// blocking is for one Wake.
type blocking struct {
	ctx   context.Context
	woken chan struct{}
}

func (b blocking) Wake() { b.woken <- struct{}{} }

func (b blocking) Wait(time.Time) {
	select {
	case <-b.woken:
	case <-b.ctx.Done():
	}
}

func (b blocking) HasGone() bool { return b.ctx.Err() != nil }
