package library

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
)

// Exchange is a replica's side of telling its peers. It has one piece of
// news on its way at a time, so that a flood cannot crowd the links.
type Exchange struct {
	turns  *share.Turns
	number uint64
	// receipts has the number of each peer's latest, and received is signalled for each.
	receipts []atomic.Uint64
	received chan struct{}
}

// NewExchange is for a cluster of so many replicas.
func NewExchange(replicas int) *Exchange {
	return &Exchange{turns: share.NewTurns(1), receipts: make([]atomic.Uint64, replicas), received: make(chan struct{}, 1)}
}

// Tell numbers a user's news, and returns once the peers to which send could give it have confirmed that.
// It does not wait for one that has yet to confirm the last, so a peer that is down delays only one caller.
func (x *Exchange) Tell(ctx context.Context, user string, send func(peer int, number uint64) bool) {
	if !x.turns.Take(submit.PayerOf(user), ctx.Done()) {
		return
	}
	defer x.turns.Release()
	x.number++
	var awaited []int
	for peer := range x.receipts {
		if level := x.receipts[peer].Load() == x.number-1; send(peer, x.number) && level {
			awaited = append(awaited, peer)
		}
	}
	x.await(awaited)
}

func (x *Exchange) await(peers []int) {
	late := time.After(timeouts.SpreadScript)
	for _, peer := range peers {
		for x.receipts[peer].Load() != x.number {
			select {
			case <-x.received:
			case <-late:
				return
			}
		}
	}
}

// Confirm takes a peer's receipt.
func (x *Exchange) Confirm(peer int, number uint64) {
	x.receipts[peer].Store(number)
	select {
	case x.received <- struct{}{}:
	default:
	}
}
