package beacon

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/command"
	"github.com/tallyhouse/tallyhouse/internal/quota"
	"github.com/tallyhouse/tallyhouse/internal/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/wire"
)

// writeBids comes last in a beacon, and writes nothing for none.
func writeBids(w *wire.Writer, bids []quota.Bid) {
	for _, b := range bids {
		w.Bytes([]byte(b.Tenant))
		w.Uint(uint64(b.Bytes))
		w.Fixed(uint64(b.MadeAt))
		w.Int(b.Proposer)
	}
}

func readBids(r *wire.Reader) (bids []quota.Bid) {
	const mostBytes, mostProposers = 1 << 30, 1 << 8
	for len(r.Rest()) > 0 && r.Err() == nil {
		bids = append(bids, quota.Bid{
			Tenant: string(r.Bytes()), Bytes: int64(r.Below(mostBytes)), MadeAt: command.Time(r.Fixed()), Proposer: r.Below(mostProposers),
		})
		r.Require(len(bids) <= quota.MaxBids)
	}
	return bids
}

// AppendBids appends those of all peers, but for any that has long been silent.
func (e *Exchange) AppendBids(bids []quota.Bid, now time.Duration) []quota.Bid {
	for id := range e.peers {
		if p := &e.peers[id]; now-p.heardAt < timeouts.SilentBidder {
			bids = append(bids, p.Bids...)
		}
	}
	return bids
}

// EchoedByMajority reports whether a majority, with this replica, has heard a beacon that it sent after that time.
func (e *Exchange) EchoedByMajority(since time.Duration) bool {
	heard := 1
	for id := range e.peers {
		if echo := e.peers[id].echo; echo.name != 0 && echo.name == e.name && echo.at > since {
			heard++
		}
	}
	return heard > e.cfg.Replicas/2
}
