package quota

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

// How, in format 7, a share holds when another proposer's commands are held up.
//
// A proposer's part of a share's margin is safe: it may land at any time. One that has more in flight is
// bold, and the others must not fill the room that it counts on. So they keep what it has bid for, and what
// it says has been in flight for long. They also keep its equal part of what was left when it was last heard,
// or of what it then thought was left, if it lags.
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

	// lagSpan is more than a replica can lag and still propose. Beyond that, one that sees less in use
	// has merely swept more away, and to keep room for it would cost the tenant half of its share.
	lagSpan = command.Second

	// MaxNotices is how many more bids than MaxBids a proposer may list, for commands that are in flight already.
	MaxNotices = 64
	// noticeTime puts those before all other bids.
	noticeTime command.Time = 0
)

// Sight is what a proposer takes its tenants to use, in memory. The zero value says nothing.
type Sight struct {
	// Order is that of its tenants.
	Order uint32
	Used  []int64
}

// Sight returns that of a proposer which goes by this summary.
func (s *Summary) Sight() Sight {
	sight := Sight{s.ledger.tenants.Order(), make([]int64, len(s.ledger.used))}
	for i, used := range s.ledger.used {
		sight.Used[i] = used.MemoryBytes
	}
	return sight
}

// peerNews is another proposer's last word, and what these tenants used when it came: as seen here or there, whichever is less.
type peerNews struct {
	bids    []Bid
	heardAt command.Time
	tenants *tenant.Set
	used    []int64
	// earlier is the least that they have used here in the last one or two lagSpans, and later since notedAt.
	earlier, later []int64
	notedAt        command.Time
}

// Hear takes in a proposer's Sight and its Bids, and keeps the slice of those.
func (a *Admission) Hear(proposer int, sight Sight, bids []Bid, now command.Time, summary *Summary) {
	p := &a.bids.peers[proposer]
	p.used = p.used[:0]
	for _, used := range summary.ledger.used {
		p.used = append(p.used, used.MemoryBytes)
	}
	if p.tenants != summary.ledger.tenants {
		p.earlier, p.later, p.notedAt = slices.Clone(p.used), slices.Clone(p.used), now
	} else if now >= p.notedAt+lagSpan {
		p.earlier, p.later, p.notedAt = p.later, append(p.earlier[:0], p.used...), now
	}
	p.bids, p.heardAt, p.tenants = bids, now, summary.ledger.tenants
	alike := sight.Order == p.tenants.Order() && len(sight.Used) == len(p.used)
	for i, here := range p.used {
		if p.earlier[i], p.later[i] = min(p.earlier[i], here), min(p.later[i], here); alike {
			p.used[i] = min(here, max(sight.Used[i], p.earlier[i]))
		}
	}
}

// livePeers are those whose bold commands may yet run.
func (s *biddingRule) livePeers(yield func(*peerNews) bool) {
	for i := range s.peers {
		if p := &s.peers[i]; p.heardAt != 0 && s.agreed <= p.heardAt+keepSpan && !yield(p) {
			return
		}
	}
}

func (s *biddingRule) isSilent(p *peerNews) bool { return s.now > p.heardAt+silenceSpan }

func (s *biddingRule) safeBytes(i int) int64 {
	share := s.tenants.All()[i].ShareBytes
	return (claim.Ceiling(share) - share) / s.proposers
}

func (s *biddingRule) isBold(i int) bool { return s.inFlight[i] > s.safeBytes(i) }

// appendNotices tells of the bold commands that are slow to land, as those of a proposer that was cut off are when it comes back.
func (s *biddingRule) appendNotices(bids []Bid, now command.Time) []Bid {
	for i, t := range s.tenants.All() {
		if s.isBold(i) && now > s.boldSince[i]+noticeSpan && len(bids) < MaxBids+MaxNotices {
			bids = append(bids, Bid{Tenant: t.Name, Bytes: s.inFlight[i] - s.safeBytes(i), MadeAt: noticeTime})
		}
	}
	return bids
}

// usedAt is what a tenant used when a peer was last heard. If the tenants have changed since, it errs low.
func (s *biddingRule) usedAt(p *peerNews, i int) int64 {
	if p.tenants != s.tenants {
		return 0
	}
	return p.used[i]
}

// keptFor is what a peer may add to a share unseen, beyond its safe part.
func (s *biddingRule) keptFor(p *peerNews, i int) (bytes int64) {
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
func (s *biddingRule) takesKeptRoom(d demand) bool {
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
func (s *biddingRule) outrunsNews(d demand) bool {
	most, used := claim.Ceiling(s.ledger.shareBytes(d.tenant)), s.ledger.used[d.tenant].MemoryBytes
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
	return !slices.ContainsFunc(a.bids.peers, func(p peerNews) bool { return p.heardAt <= since && now <= p.heardAt+silenceSpan })
}
