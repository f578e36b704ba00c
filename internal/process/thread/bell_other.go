//go:build !linux

package thread

import "time"

// bell is left to Go's scheduler where there is no futex.
type bell struct{ rung chan struct{} }

func newBell() *bell { return &bell{make(chan struct{}, 1)} }

func (b *bell) wait() { <-b.rung }

func (b *bell) waitAtMost(d time.Duration) {
	select {
	case <-b.rung:
	case <-time.After(d):
	}
}

func (b *bell) ring() {
	select {
	case b.rung <- struct{}{}:
	default:
	}
}
