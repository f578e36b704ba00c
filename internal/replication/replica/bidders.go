package replica

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/replication/beacon"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// A command that needs much of what is left of its tenant's share waits while its bid stands: see
// quota.Bid. It leaves the lookups meanwhile, and so do the later commands of a connection that relies on
// order, so that nobody else waits. They come back by way of the lookups, and then have their one try.
// One that has outrun the peers' beacons waits here too, for their next.
const (
	bidSpan = time.Duration(quota.BidSpan)
	// bidPoll is how often it is asked whether they may go on.
	bidPoll = 5 * time.Millisecond
)

// bidders has the commands that wait, oldest first. Their memory counts as the lookups'.
type bidders struct {
	commands []bidder
	// leading counts, by source, those that the source's later commands must not pass.
	leading  map[*admit.Source]int
	polledAt time.Duration
}

type bidder struct {
	admit.Command
	// tender is nil for a command that makes no bid.
	tender *quota.Tender
	bidAt  time.Duration
	// newsSince, unless it is zero, means that it waits for beacons from after that time.
	newsSince command.Time
}

func (b *bidders) holdsBack(s *admit.Source) bool { return len(b.commands) > 0 && b.leading[s] > 0 }

// due is when to look at them.
func (b *bidders) due() time.Duration {
	if len(b.commands) == 0 {
		return never
	}
	return b.polledAt + bidPoll
}

// putsOff has the command that was judged last wait, if that may help, and there is time and room for it.
func (in *intake) putsOff(d quota.Decision, c *admit.Command) bool {
	switch {
	case !d.NeedsBid && !d.NeedsNews, in.lookups.bytes > in.Bounds.lookupBytes()/2:
		return false
	case d.NeedsNews:
		in.await(c, nil).newsSince = in.beacons.Estimate(in.executor.Summary().Clock)
		return true
	case in.now+bidSpan > in.bidsUntil(c):
		return false
	}
	tender := in.admission.Bid(in.Protocol.ID)
	if tender != nil {
		in.await(c, tender)
		in.beacons.Hurry()
	}
	return tender != nil
}

// bidsUntil leaves a quarter of the caller's patience for the command itself.
func (in *intake) bidsUntil(c *admit.Command) time.Duration {
	deadline := in.queue.Extend(in.now, c.Source, c.Deadline)
	return deadline - min(deadline-c.ArrivedAt, time.Second)/4
}

func (in *intake) await(c *admit.Command, tender *quota.Tender) *bidder {
	b := bidder{Command: *c, tender: tender, bidAt: in.now}
	b.Body = slices.Clone(b.Body)
	in.bidders.commands = append(in.bidders.commands, b)
	in.countBidder(&b, +1)
	return &in.bidders.commands[len(in.bidders.commands)-1]
}

func (in *intake) countBidder(b *bidder, sign int) {
	in.lookups.bytes += sign * (len(b.Body) + lookupOverheadBytes)
	if in.bidders.leading == nil {
		in.bidders.leading = map[*admit.Source]int{}
	}
	if leading := in.bidders.leading; b.leads() {
		if leading[b.Source] += sign; leading[b.Source] == 0 {
			delete(leading, b.Source)
		}
	}
}

func (b *bidder) leads() bool { return leads(b.Body) }

// tendBidders sends on the commands whose wait is over, and refuses those that cannot go on.
func (in *intake) tendBidders(obstacle health.Reason) {
	all := &in.bidders
	if len(all.commands) == 0 || isWaitedOut(obstacle) && in.now < all.due() {
		return
	}
	all.polledAt = in.now
	// A source's commands must come back in order, and not before those that have yet to join them.
	stays := map[*admit.Source]bool{}
	for _, b := range all.commands {
		stays[b.Source] = in.lookups.holdsBack(b.Source)
	}
	all.commands = slices.DeleteFunc(all.commands, func(b bidder) (gone bool) {
		in.countBidder(&b, -1)
		if !isWaitedOut(obstacle) || in.lookups.isLate(&lookup{Command: b.Command}) {
			in.admission.Withdraw(b.tender)
			in.shed(&b.Command, obstacle)
			return true
		}
		if obstacle == health.None && !stays[b.Source] && in.comeBack(&b) {
			return true
		}
		stays[b.Source] = stays[b.Source] || b.leads()
		in.countBidder(&b, +1)
		return false
	})
}

// comeBack reports whether a command has stopped waiting, and is in the lookups again.
func (in *intake) comeBack(b *bidder) bool {
	// The first beacon after the bid has it for sure, and more follow soon.
	stood := in.now >= b.bidAt+bidSpan && in.beacons.EchoedByMajority(b.bidAt+bidSpan/4)
	machine := in.executor.Summary()
	stamp := in.beacons.Estimate(machine.Clock)
	hopeful := b.tender != nil && (!stood || in.admission.IsContested(b.tender, stamp, machine)) ||
		b.newsSince != 0 && !in.admission.HasNews(b.newsSince, stamp)
	if hopeful && in.now < in.bidsUntil(&b.Command) || !in.lookups.add(b.Command) {
		return false
	}
	c := in.lookups.newest()
	if c.waited = true; stood {
		c.tender = b.tender
	} else {
		in.admission.Withdraw(b.tender)
	}
	return true
}

// hearBids tells the admission of a peer's beacon. One that does not vote says nothing of what
// its replica has proposed before it restarted, which may still land.
func (in *intake) hearBids(from int, news *beacon.News) {
	if news.Voting {
		machine := in.executor.Summary()
		in.admission.Hear(from, news.Sight, news.Bids, in.beacons.Estimate(machine.Clock), machine)
	}
}
