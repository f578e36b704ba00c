package beacon

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/command"
	"github.com/tallyhouse/tallyhouse/internal/quota"
	"github.com/tallyhouse/tallyhouse/internal/wire"
)

// writeBids comes last in a beacon, and writes nothing for none.
func writeBids(w *wire.Writer, bids []quota.Bid) {
	for _, b := range bids {
		w.Bytes([]byte(b.Tenant))
		w.Uint(uint64(b.Bytes))
		w.Fixed(uint64(b.MadeAt))
		w.Int(b.Proposer)
		w.Bool(b.Landed)
	}
}

func readBids(r *wire.Reader) (bids []quota.Bid) {
	const mostBytes, mostProposers = 1 << 30, 1 << 8
	for len(r.Rest()) > 0 && r.Err() == nil {
		bids = append(bids, quota.Bid{
			Tenant: string(r.Bytes()), Bytes: int64(r.Below(mostBytes)), MadeAt: command.Time(r.Fixed()), Proposer: r.Below(mostProposers),
			Landed: r.Bool(),
		})
		r.Require(len(bids) <= quota.MaxBids+quota.MaxNotices)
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
