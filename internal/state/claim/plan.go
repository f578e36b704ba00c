package claim

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

// How much a proposer claims. It claims ahead, several times what it has lately had unsettled, so that ordinary
// commands never wait. But all such claims together leave half of what is left of a share, and they give way to
// the claims for commands that wait. Among those, the one that has waited longest comes first.

const (
	// A claim is made for headroom times the peak, once the window has less than leastHeadroom times that.
	headroom, leastHeadroom = 8, 4
	// peakSpan is how long a peak is remembered at least.
	peakSpan = command.Second

	// landingSpan is what a List must have left for a command to rely on it. So none lapses before its caller has been told UNKNOWN.
	landingSpan = command.Time(timeouts.GiveUp)
	// A List is renewed after renewalSpan, and can be relied on for twice as long.
	renewalSpan = command.Second
	// settlingTrips is how many round trips a List is given on top of that.
	settlingTrips = 4
	// restPerByte follows each List, so that those of a thousand tenants take little of the log.
	restPerByte = command.Time(2 * time.Microsecond)
	// restPerHundred follows a look at that many busy accounts, so that those looks take little of the processor.
	restPerHundred = command.Time(300 * time.Microsecond)
)

// ownLists follows this proposer's Lists, of which one at most is unsettled.
type ownLists struct {
	state listState
	// position is that of the unsettled one.
	position uint64
	// ends is the latest end of any, and settledEnds of any that is settled.
	ends, settledEnds command.Time
	// The next may be made at restsUntil, and is due at renewAt unless the last was empty.
	restsUntil, renewAt command.Time
	// claims counts the accounts that are listed.
	claims  int
	peaksAt command.Time
}

type listState uint8

const (
	noneMade listState = iota
	made
	unsettled
	settled
)

func (l *ownLists) proposed(position uint64) {
	if l.state == made {
		l.state, l.position = unsettled, position
	}
}

func (l *ownLists) settlesBy(position uint64) bool {
	return l.state == unsettled && l.position <= position
}

func (l *ownLists) settle() { l.state, l.settledEnds = settled, l.ends }

func (l *ownLists) usableUntil() command.Time { return l.settledEnds - landingSpan }

// noteLoad is told of a command that is about to be judged.
func (b *Book) noteLoad(a *account, bytes int64) {
	if load := a.unsettled + a.neededBytes + bytes; load > a.peak {
		if a.peak = load; !a.isIdle() {
			b.markBusy(a)
		}
	}
}

func (b *Book) markBusy(a *account) {
	if !a.busy {
		a.busy, b.busy = true, append(b.busy, a)
	}
}

// MayPlan reports whether Plan could have anything to say, in a state with that board.
func (b *Book) MayPlan(board *Board) bool {
	if b.lists.state == noneMade {
		return len(b.busy) > 0 || board[b.self] != nil
	}
	return len(b.busy) > 0 && b.lists.state == settled
}

// Plan returns this proposer's next List if one is due, and otherwise nil. The caller
// must propose it at once. distance is the round trip in which it reaches a majority.
func (b *Book) Plan(distance time.Duration) *List {
	l := &b.lists
	if l.state == made || l.state == unsettled || b.now < l.restsUntil {
		return nil
	}
	b.tidy()
	inherited := l.state == noneMade && b.board[b.self] != nil
	if !inherited && (l.claims == 0 || b.now < l.renewAt) && !slices.ContainsFunc(b.busy, b.needsListing) {
		l.restsUntil = b.now + command.Time(len(b.busy)/100)*restPerHundred
		return nil
	}
	var claims wire.Writer
	for _, a := range b.busy {
		if b.list(a); a.listed > 0 {
			claim{a.listed, a.asked.since}.write(&claims, a.id)
		}
	}
	l.state, l.ends = made, max(l.ends, b.now+landingSpan+2*renewalSpan+settlingTrips*command.Time(distance))
	l.restsUntil, l.renewAt = b.now+command.Time(len(claims))*restPerByte, b.now+renewalSpan
	if l.claims == 0 {
		return &List{Proposer: b.self} // it has ended already, and so leaves nothing in the state
	}
	return &List{Proposer: b.self, Ends: l.ends, Claims: claims}
}

// tidy forgets old peaks, the needs that have stopped waiting, and the accounts that are idle.
func (b *Book) tidy() {
	ages := b.now >= b.lists.peaksAt+peakSpan
	if ages {
		b.lists.peaksAt = b.now
	}
	b.busy = slices.DeleteFunc(b.busy, func(a *account) bool {
		if a.needs = slices.DeleteFunc(a.needs, func(n *need) bool { return n.state != wanting }); ages {
			a.lastPeak, a.peak = a.peak, 0
		}
		a.busy = !a.isIdle()
		return !a.busy
	})
}

func (b *Book) needsListing(a *account) bool {
	return a.listed > a.asked.bytes || b.nextClaim(a).bytes != a.asked.bytes
}

// list moves an account on to the next List.
func (b *Book) list(a *account) {
	if a.listed > 0 {
		b.lists.claims--
	}
	next := b.nextClaim(a)
	a.listed = max(a.asked.bytes, next.bytes)
	a.asked, a.usable = next, min(a.usable, next.bytes)
	if a.listed > 0 {
		b.lists.claims++
	}
}

// nextClaim keeps the present one while that is near enough, since each change is a command in the log.
func (b *Book) nextClaim(a *account) claim {
	present := a.asked.bytes
	spent := max(min(a.unsettled-a.standing, present), 0)
	if a.index == tenant.None || a.listed == 0 && b.lists.claims == maxClaims {
		return claim{bytes: spent}
	}
	used := b.ledger.UsedBytes(a.index)
	needed, fair := b.claimForNeeds(a, used), b.fairClaim(a, used)
	var ahead int64
	if peak := max(a.peak, a.lastPeak); peak*leastHeadroom > a.standing {
		ahead = min(peak*headroom-a.standing, fair)
	}
	wish := min(max(spent, needed.bytes, ahead), maxBytes)
	tooSmall, tooLarge := needed.bytes > present || ahead > 2*present, present > 2*wish || present > max(wish, 2*fair)
	if tooSmall || tooLarge {
		return claim{wish, needed.since}
	}
	return claim{present, needed.since}
}

// fairClaim is the most that a proposer claims ahead. It keeps that until half of what was left is gone.
func (b *Book) fairClaim(a *account, used int64) int64 {
	left := a.share - used
	for _, peer := range a.peers {
		if peer.since != 0 {
			left -= peer.bytes
		}
	}
	return max(left, 0) / int64(2*b.proposers)
}

// claimForNeeds covers the waiting commands that fit beside the claims for those that have waited longer.
func (b *Book) claimForNeeds(a *account, used int64) (c claim) {
	own := a.unsettled
	for _, n := range a.needs {
		since := cmp.Or(c.since, n.since)
		if used+b.claimedBefore(a, since)+own+n.bytes <= n.limitBytes+a.standing {
			own, c.since = own+n.bytes, since
		}
	}
	if c.since == 0 || own <= a.standing {
		return claim{}
	}
	return claim{own - a.standing, c.since}
}

func (b *Book) claimedBefore(a *account, since command.Time) (bytes int64) {
	for proposer, peer := range a.peers[:b.proposers] {
		if peer.since != 0 && cmp.Or(cmp.Compare(peer.since, since), cmp.Compare(proposer, b.self)) < 0 {
			bytes += peer.bytes
		}
	}
	return bytes
}
