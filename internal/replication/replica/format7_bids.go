package replica

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/replication/beacon"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// Format 7 has no claims. A command that needs much of what is left of its tenant's share waits while
// its bid stands: see quota.Bid. One that has outrun the peers' beacons waits for their next.

const bidSpan = time.Duration(quota.BidSpan)

func (in *intake) putsOffToBid(d quota.Decision, c *admit.Command) bool {
	switch {
	case d.NeedsNews:
		in.await(c, quota.Ticket{}).newsSince = in.beacons.Time.Estimate(in.executor.Summary().Clock)
		return true
	case !d.NeedsBid, in.now+bidSpan > in.waitsUntil(c):
		return false
	}
	tender := in.admission.Bid(in.Protocol.ID)
	if tender != nil {
		in.await(c, quota.Ticket{Tender: tender})
		in.beacons.Hurry()
	}
	return tender != nil
}

// hasStood goes by the beacons' echoes. The first beacon after the bid has it for sure, and more follow soon.
func (in *intake) hasStood(w *waitingCommand) bool {
	return in.now >= w.since+bidSpan && in.beacons.EchoedByMajority(w.since+bidSpan/4)
}

// hasBid reports that a command waits for no bid and no beacon.
func (in *intake) hasBid(w *waitingCommand) bool {
	machine := in.executor.Summary()
	stamp := in.beacons.Time.Estimate(machine.Clock)
	if tender := w.ticket.Tender; tender != nil {
		return in.hasStood(w) && !in.admission.IsContested(tender, stamp, machine)
	}
	return w.newsSince == 0 || in.admission.HasNews(w.newsSince, stamp)
}

// withoutEarlyBid returns a command's ticket, unless that is a bid which has not stood for long enough.
func (in *intake) withoutEarlyBid(w *waitingCommand) quota.Ticket {
	if w.ticket.Tender != nil && !in.hasStood(w) {
		in.admission.Withdraw(w.ticket)
		return quota.Ticket{}
	}
	return w.ticket
}

// bidding is for the next beacon. One that proposes nothing needs no room kept for it, however far behind it is.
func (in *intake) bidding(obstacle health.Reason) (b beacon.Bidding) {
	machine := in.executor.Summary()
	if b.Bids = in.admission.Bids(in.beacons.Time.Estimate(machine.Clock)); obstacle == health.None && machine.Format < format.Eight {
		b.Sight = machine.Sight()
	}
	return b
}

// hearBids tells the admission of a peer's beacon. One that does not vote says nothing of what
// its replica has proposed before it restarted, which may still land. Nor does one of a later format.
func (in *intake) hearBids(from int, news *beacon.News) {
	if machine := in.executor.Summary(); news.Voting && in.Handover.format.Get() < format.Eight {
		in.admission.Hear(from, news.Bidding.Sight, news.Bidding.Bids, in.beacons.Time.Estimate(machine.Clock), machine)
	}
}
