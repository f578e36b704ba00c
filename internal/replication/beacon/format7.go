package beacon

import (
	"math"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/quorum"
	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

// ranksAnchors reports whether a format can say that an anchor is tentative. In format 7 all pass for firm.
func ranksAnchors(f format.Number) bool { return f >= format.Eight }

// Bidding ends a beacon of format 7, which has no claims. It is how replicas then keep tenants inside their shares.
type Bidding struct {
	Sight quota.Sight
	Bids  []quota.Bid
}

func (b *Bidding) write(w *wire.Writer, f format.Number) {
	if f < format.Eight {
		writeSight(w, b.Sight)
		writeBids(w, b.Bids)
	}
}

func readBidding(r *wire.Reader, f format.Number) Bidding {
	if f >= format.Eight {
		return Bidding{}
	}
	return Bidding{readSight(r), readBids(r)}
}

func writeSight(w *wire.Writer, sight quota.Sight) {
	if w.Int(len(sight.Used)); len(sight.Used) > 0 {
		w.Uint(uint64(sight.Order))
	}
	for _, bytes := range sight.Used {
		w.Uint(uint64(bytes))
	}
}

func readSight(r *wire.Reader) (sight quota.Sight) {
	const mostBytes = 1 << 50
	count := r.Below(tenant.MaxTenants + 1)
	if count == 0 {
		return sight
	}
	order := r.Uint()
	r.Require(order <= math.MaxUint32)
	sight = quota.Sight{Order: uint32(order), Used: make([]int64, count)}
	for i := range sight.Used {
		sight.Used[i] = int64(min(r.Uint(), mostBytes))
	}
	return sight
}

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
	return heard >= quorum.Majority(e.cfg.Replicas)
}
