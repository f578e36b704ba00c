package quota

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

func newBiddingLanes(tenants *tenant.Set) *lanes {
	l := newTenantsLanes(tenants)
	l.m.SetFormat(format.First)
	return l
}

func TestInFormat7ATenantGetsItsShareAndLittleMore(t *testing.T) {
	t.Parallel()
	requireShareAndLittleMore(t, newBiddingLanes)
}

func TestInFormat7LargeCommandsAtEveryProposerCannotPassAShare(t *testing.T) {
	t.Parallel()
	requireShareBesideLargeCommands(t, newBiddingLanes)
}

// The first proposer has reached the barrier that activates format 8. The second admitted a command before it.
func TestRoomIsKeptThroughTheActivationForWhatWasAdmittedBefore(t *testing.T) {
	l := newBiddingLanes(sharing(testShareBytes, "a:"))
	l.exchangeBids()
	l.offer(1, manyKeys("a:late:", 400))
	heldUp := l.flying
	l.flying, l.now = nil, l.now+command.Second
	l.m.SetFormat(format.Eight)
	if err := l.fillThenLand(heldUp); err != nil || len(heldUp) != 1 {
		t.Errorf("beside %d commands: %v", len(heldUp), err)
	}
	l.now += keepSpan
	l.m.Barrier(l.now)
	if i := 1 << 20; l.usedBytes(0) < testShareBytes {
		l.grab("keys", "a:", &i)
	}
	if l.usedBytes(0) < testShareBytes-100 {
		t.Errorf("in the end the tenant has only %d bytes", l.usedBytes(0))
	}
}

// Proposers do not keep step. One has its commands back, and sends more, before it sees the others'.
func TestAProposerThatIsARoundAheadCannotPassAShare(t *testing.T) {
	l, i := newBiddingLanes(sharing(testShareBytes, "a:")), 0
	burst := func(lane int) {
		for i++; l.offer(lane, grabs["keys"](l.m, "a:", i)).Refusal == nil; i++ {
		}
	}
	for lane := 1; lane < len(l.admissions); lane++ {
		burst(lane)
	}
	unseen := l.flying
	l.flying = nil
	for range 3 {
		burst(0)
		l.land()
	}
	l.flying = unseen
	if l.land(); l.usedBytes(0) > claim.Ceiling(testShareBytes) {
		t.Errorf("the tenant has %d bytes of %d", l.usedBytes(0), testShareBytes)
	}
}

func TestATenantThatGrewFastMaySoonSendLargeCommandsAgain(t *testing.T) {
	l := newBiddingLanes(sharing(testShareBytes, "a:"))
	l.do(manyKeys("a:first:", 700))
	next := manyKeys("a:next:", 300)
	if reply := l.do(next); !reply.IsHurried() {
		t.Errorf("at once it gets %v", reply)
	}
	l.now += 2 * hasteSpan
	if reply := l.do(next); reply.Code() != 0 {
		t.Errorf("later it gets %v", reply)
	}
}

// fillThenLand fills a share from the first lane, and then lands commands that were held up.
func (l *lanes) fillThenLand(heldUp []proposed) error {
	for i := 0; l.do(grabs["keys"](l.m, "a:", i)).Code() == 0; i++ {
	}
	l.flying = heldUp
	if l.land(); l.usedBytes(0) > claim.Ceiling(testShareBytes) {
		return fmt.Errorf("it has %d bytes of %d", l.usedBytes(0), testShareBytes)
	}
	return nil
}

// Here the share fills before anybody can notice that a proposer is silent.
func TestCommandsThatAreHeldUpCannotPassAShare(t *testing.T) {
	l := newBiddingLanes(sharing(testShareBytes, "a:"))
	l.exchangeBids()
	l.offer(1, manyKeys("a:late:", 400))
	heldUp := l.flying
	l.flying = nil
	if err := l.fillThenLand(heldUp); err != nil || len(heldUp) != 1 {
		t.Errorf("beside %d commands: %v", len(heldUp), err)
	}
}

// fillBeside offers keys for some time, while the second proposer says that the share is as it was at first. It returns that view.
func (l *lanes) fillBeside(span command.Time) Summary {
	const steps = 10_000
	old, i := l.m.Summary(), 0
	for range steps {
		l.now += span / steps
		l.exchangeBids()
		summary := l.m.Summary()
		l.admissions[0].Hear(1, old.Sight(), nil, l.now, &summary)
		if l.do(grabs["keys"](l.m, "a:", i)).Code() == 0 {
			i++
		}
	}
	return old
}

func TestAProposerThatHasSweptMoreCostsATenantNothing(t *testing.T) {
	l := newBiddingLanes(sharing(testShareBytes, "a:"))
	l.fillBeside(30 * command.Second)
	if l.usedBytes(0) < testShareBytes*99/100 {
		t.Errorf("the tenant has %d bytes of %d", l.usedBytes(0), testShareBytes)
	}
}

// The proposer is heard all the time, but has yet to apply what filled the share.
func TestAProposerThatLagsCannotPassAShare(t *testing.T) {
	l := newBiddingLanes(sharing(testShareBytes, "a:"))
	old := l.fillBeside(lagSpan)
	a, allotment := l.admissions[1], new(Allotment)
	a.Begin(allotment, l.now, old)
	d := a.Admit(manyKeys("a:late:", 300).Decoded())
	if a.End(); d.Propose == nil || l.usedBytes(0) < testShareBytes/2 {
		t.Fatalf("it gets %v, and the others have made %d bytes", d.Refusal, l.usedBytes(0))
	}
	l.flying = []proposed{{1, d.Propose, l.now, allotment, 0}}
	if l.land(); l.usedBytes(0) > claim.Ceiling(testShareBytes) {
		t.Errorf("the tenant has %d bytes of %d", l.usedBytes(0), testShareBytes)
	}
}

// bid offers a command that needs a bid, and lets every other proposer hear that.
func (l *lanes) bid(t *testing.T, lane int, c command.Command) Ticket {
	if d := l.offer(lane, c); !d.NeedsBid {
		t.Fatalf("it gets %v", d.Refusal)
	}
	tender := l.admissions[lane].Bid(lane)
	l.exchangeBids()
	return Ticket{Tender: tender}
}

func (l *lanes) exchangeBids() {
	summary := l.m.Summary()
	for hearer, a := range l.admissions {
		for bidder, other := range l.admissions {
			if bidder != hearer {
				a.Hear(bidder, summary.Sight(), other.Bids(l.now), l.now, &summary)
			}
		}
	}
}

func TestALargeValueThatFitsAShareIsTaken(t *testing.T) {
	config := leastConfig
	config.OffHeap = true // for values of that size
	l := newLanes(config)
	defer l.m.Close()
	l.m.SetFormat(format.First)
	l.m.SetTenants(sharing(128<<10, "a:"))
	put := putting(l.m, l.now, "a:k", make([]byte, 40<<10), 0)
	if d := l.offerAgain(0, put, l.bid(t, 0, put)); d.Refusal != nil {
		t.Fatalf("with nothing used, it gets %v", d.Refusal)
	}
	if reply := l.land(); l.usedBytes(0) < 40<<10 {
		t.Errorf("it gets %v, and the tenant has %d bytes", reply, l.usedBytes(0))
	}
	l.admissions[0].Bids(l.now)
	if left := l.admissions[0].Bids(l.now + hasteSpan); len(left) > 0 {
		t.Errorf("%v still stand", left)
	}
}

func TestBidsAndSmallCommandsTogetherCannotPassAShare(t *testing.T) {
	const shareBytes = 64 << 10
	for _, count := range []int{250, 300, 450, 900} {
		l, i := newBiddingLanes(sharing(shareBytes, "a:")), 0
		var tenders []Ticket
		large := func(lane int) command.Command { return manyKeys(fmt.Sprintf("a:%d:", lane), count) }
		for lane := range l.admissions {
			tenders = append(tenders, l.bid(t, lane, large(lane)))
		}
		for lane, tender := range slices.Backward(tenders) {
			l.offerAgain(lane, large(lane), tender)
		}
		if len(l.flying) == 0 {
			t.Errorf("no command of %d keys is taken", count)
		}
		l.flood(func() command.Command { i++; return grabs["keys"](l.m, "a:", i) })
		if l.land(); l.usedBytes(0) > claim.Ceiling(shareBytes) {
			t.Errorf("with commands of %d keys, a tenant has %d bytes", count, l.usedBytes(0))
		}
	}
}

// What one bid leaves of a share is enough for any one proposer's small commands, but not for all of theirs.
func TestSmallCommandsDivideWhatABidLeavesOfAShare(t *testing.T) {
	const shareBytes = 64 << 10
	l, i := newBiddingLanes(sharing(shareBytes, "a:")), 0
	large := manyKeys("a:large:", 700)
	if d := l.offerAgain(0, large, l.bid(t, 0, large)); d.Refusal != nil {
		t.Fatalf("the only bidder gets %v", d.Refusal)
	}
	l.flood(func() command.Command { i++; return grabs["keys"](l.m, "a:", i) })
	if l.land(); l.usedBytes(0) > claim.Ceiling(shareBytes) {
		t.Errorf("the tenant has %d bytes of %d", l.usedBytes(0), shareBytes)
	}
}

func TestACommitThatGoesStaleLeavesItsBidToTheNextRun(t *testing.T) {
	l := newBiddingLanes(sharing(128<<10, "a:"))
	run := func() command.Command {
		return putting(l.m, l.now, "a:k", make([]byte, 40<<10), int64(l.now/command.Millisecond)+60_000)
	}
	first := run()
	tender := l.bid(t, 0, first)
	l.now += BidSpan
	l.exchangeBids()
	l.m.clock = l.now - command.Millisecond // as a barrier does
	if d := l.offerAgain(0, first, tender); !d.Refusal.NeedsRunner() {
		t.Fatalf("the first run gets %v", d.Refusal)
	}
	if d := l.offer(0, run()); d.Refusal != nil {
		t.Errorf("the second gets %v", d.Refusal)
	}
}

// A proposer sets room aside for commands that it has not looked up, though their keys exist.
func TestInFormat7TrafficOnOldKeysDoesNotCrowdOutANewOne(t *testing.T) {
	l := newBiddingLanes(sharing(testShareBytes, "a:"))
	l.do(parse("add a:old 1"))
	for range 400 {
		if d := l.offer(0, parse("add a:old 1")); d.Refusal != nil {
			t.Fatalf("an old key gets %v", d.Refusal)
		}
	}
	admitted := 0
	for ; l.offer(0, parse(fmt.Sprint("add a:", admitted, " 1"))).Refusal == nil; admitted++ {
	}
	if reply := l.offer(0, parse("add a:new 1")).Refusal; admitted < 300 || !reply.IsHurried() {
		t.Errorf("after %d new keys in flight: %v", admitted, reply)
	}
	if l.land(); l.do(parse("add a:new 1")).Code() != 0 {
		t.Error("it is refused with nothing in flight")
	}
}
