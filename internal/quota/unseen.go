package quota

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/command"
	"github.com/tallyhouse/tallyhouse/internal/tenant"
	"github.com/tallyhouse/tallyhouse/internal/timeouts"
)

// How a share holds when another proposer's commands are held up.
//
// A proposer's part of a share's margin is safe: it may land at any time. One that has more in flight is
// bold, and the others must not fill the room that it counts on. So they keep what it has bid for, and what
// it says has been in flight for long. They also keep its equal part of what was left when it was last heard.
//
// Nobody can tell whether it has died, and a dead one must not have a tenant's room for ever. So a bold
// proposer's batches are perishable. Once the agreed clock has passed them, none can run, and the room is free again.

const (
	// perishSpan is so long that the callers have been told UNKNOWN by then.
	perishSpan = command.Time(timeouts.GiveUp)
	// keepSpan also allows for the second for which a replica that hears nobody may go on proposing.
	keepSpan = perishSpan + command.Time(2*time.Second)
	// silenceSpan is three beacons, and noticeSpan many round trips.
	silenceSpan, noticeSpan = 100 * command.Millisecond, 50 * command.Millisecond

	// MaxNotices is how many more bids than MaxBids a proposer may list, for commands that are in flight already.
	MaxNotices = 64
	// noticeTime puts those before all other bids.
	noticeTime command.Time = 0
)

// peerNews is another proposer's last word, and what these tenants used when it came.
type peerNews struct {
	bids    []Bid
	heardAt command.Time
	tenants *tenant.Set
	used    []int64
}

// Hear takes in a proposer's Bids, and keeps the slice.
func (a *Admission) Hear(proposer int, bids []Bid, now command.Time, summary *Summary) {
	p := &a.shares.peers[proposer]
	*p = peerNews{bids, now, summary.ledger.tenants, p.used[:0]}
	for _, used := range summary.ledger.used {
		p.used = append(p.used, used.MemoryBytes)
	}
}

// livePeers are those whose bold commands may yet run.
func (s *tenantShares) livePeers(yield func(*peerNews) bool) {
	for i := range s.peers {
		if p := &s.peers[i]; p.heardAt != 0 && s.agreed <= p.heardAt+keepSpan && !yield(p) {
			return
		}
	}
}

func (s *tenantShares) isSilent(p *peerNews) bool { return s.now > p.heardAt+silenceSpan }

func (s *tenantShares) safeBytes(i int) int64 {
	share := s.tenants.All()[i].ShareBytes
	return (ceiling(share) - share) / s.proposers
}

func (s *tenantShares) isBold(i int) bool { return s.inFlight[i] > s.safeBytes(i) }

// appendNotices tells of the bold commands that are slow to land, as those of a proposer that was cut off are when it comes back.
func (s *tenantShares) appendNotices(bids []Bid, now command.Time) []Bid {
	for i, t := range s.tenants.All() {
		if s.isBold(i) && now > s.boldSince[i]+noticeSpan && len(bids) < MaxBids+MaxNotices {
			bids = append(bids, Bid{Tenant: t.Name, Bytes: s.inFlight[i] - s.safeBytes(i), MadeAt: noticeTime})
		}
	}
	return bids
}

// usedAt is what a tenant used when a peer was last heard. If the tenants have changed since, it errs low.
func (s *tenantShares) usedAt(p *peerNews, i int) int64 {
	if p.tenants != s.tenants {
		return 0
	}
	return p.used[i]
}

// keptFor is what a peer may add to a share unseen, beyond its safe part.
func (s *tenantShares) keptFor(p *peerNews, i int) (bytes int64) {
	t := &s.tenants.All()[i]
	for _, b := range p.bids {
		if b.Tenant == t.Name && !b.Landed {
			bytes += b.Bytes
		}
	}
	if s.isSilent(p) {
		left := t.ShareBytes - s.usedAt(p, i)
		bytes += max(min(left/s.proposers, left-s.safeBytes(i)), 0)
	}
	return bytes
}

// takesKeptRoom reports whether a demand fits only if some peer's commands never land.
func (s *tenantShares) takesKeptRoom(d demand) bool {
	share, used := s.ledger.shareBytes(d.tenant), s.ledger.used[d.tenant].MemoryBytes
	kept, least := int64(0), used
	for p := range s.livePeers {
		if bytes := s.keptFor(p, d.tenant); bytes > 0 {
			kept, least = kept+bytes, min(least, s.usedAt(p, d.tenant))
		}
	}
	// Those that win fit in the share together, so values that exist can go on growing into the margin.
	kept = min(kept, tenantLimit(share, needLargeGrowth)-least)
	return kept > 0 && used+kept+s.wonBytes(s.tenants.All()[d.tenant].Name)+s.inFlight[d.tenant]+d.bytes > tenantLimit(share, d.need)
}

// outrunsNews reports whether a demand fits only if the peers have sent less than they may, since they were last heard.
// Any of them may have been cut off just then, and it is too soon to tell.
func (s *tenantShares) outrunsNews(d demand) bool {
	most, used := ceiling(s.ledger.shareBytes(d.tenant)), s.ledger.used[d.tenant].MemoryBytes
	after := used + s.inFlight[d.tenant] + d.bytes
	for p := range s.livePeers {
		if p.tenants == s.tenants && !s.isSilent(p) {
			p.used[d.tenant] = min(p.used[d.tenant], used) // what is deleted is room for the peer too
			after += max(most-p.used[d.tenant], 0) / s.proposers
		}
	}
	return after > most
}

// HasNews reports whether each peer has been heard since a time, or has fallen silent.
func (a *Admission) HasNews(since, now command.Time) bool {
	return !slices.ContainsFunc(a.shares.peers, func(p peerNews) bool { return p.heardAt <= since && now <= p.heardAt+silenceSpan })
}
