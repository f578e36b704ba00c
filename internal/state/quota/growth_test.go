package quota

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func (l *lanes) put(key string, bytes int) command.Reply {
	return l.do(putting(l.m, l.now, key, make([]byte, bytes), 0))
}

func TestValuesThatExistCanGrowWhenThereIsNoRoomForNewOnes(t *testing.T) {
	t.Parallel()
	for name, shareBytes := range map[string]int64{"in a full store": 0, "in a full share": testShareBytes} {
		t.Run(name, func(t *testing.T) {
			l, i := newTenantsLanes(sharing(shareBytes, "a:")), 0
			small, large := l.m.config.smallValueBytes(), l.m.config.maxValueBytes()
			l.do(parse("set a:number 10"))
			l.put("a:log", small)
			l.put("a:long log", large-500)
			l.put("a:log", 1) // the flood takes what this frees
			for ; l.do(grabs["long keys"](l.m, "a:", i)).Code() == 0; i++ {
			}
			if reply := l.put("a:long log", large); reply.Code() != 0 {
				t.Errorf("a large value gets %v", reply)
			}
			grown := 0
			for grown < i && l.put(fmt.Sprintf("a:%0500d", grown), small+1).Code() == 0 {
				grown++
			}
			if grown == 0 || grown == i {
				t.Fatalf("%d of %d keys were given large values", grown, i)
			}
			for key, bytes := range map[string]int{"a:number": len("9.7"), "a:log": small} {
				if reply := l.put(key, bytes); reply.Code() != 0 {
					t.Errorf("once large values have all that they may, %s gets %v", key, reply)
				}
			}
			if reply := l.put("a:"+strings.Repeat("n", 500), small); reply.Code() != command.CodeOOM {
				t.Errorf("a new key gets %v", reply)
			}
		})
	}
}

func TestNoKeyThatExistsIsRefusedInAFullStore(t *testing.T) {
	t.Parallel()
	l, keys := newTenantsLanes(sharing(0, "a:")), 0
	for ; l.do(grabs["long keys"](l.m, "a:", keys)).Code() == 0; keys++ {
	}
	if reply := l.put(fmt.Sprintf("a:%0500d", 0), l.m.config.smallValueBytes()); reply.Code() != 0 {
		t.Fatalf("the first to grow gets %v", reply)
	}
	knownbug.Expect(t, "In a full store, a value that exists cannot grow without end.", func() error {
		for i := range keys {
			if reply := l.put(fmt.Sprintf("a:%0500d", i), l.m.config.smallValueBytes()); reply.Code() == command.CodeOOM {
				return fmt.Errorf("key %d of %d gets %v", i, keys, reply)
			}
		}
		return nil
	})
}

func TestEndlessGrowthStaysInsideTheBound(t *testing.T) {
	t.Parallel()
	l, keys := newLanes(leastConfig), 0
	l.grab("keys", "", &keys)
	for _, bytes := range []int{l.m.config.maxValueBytes(), l.m.config.smallValueBytes()} {
		i := 0
		for l.flood(func() command.Command { i++; return putting(l.m, l.now, fmt.Sprint(i), make([]byte, bytes), 0) }) > 0 {
			l.land()
		}
	}
	if limits := &l.m.limits; !l.m.recordsFootprint().within(limits.smallGrowth.plus(limits.inFlight)) {
		t.Errorf("the records take %+v of %+v", l.m.recordsFootprint(), limits.smallGrowth)
	}
}

// manyKeys is one command that makes so many.
func manyKeys(prefix string, count int) command.Command {
	var sets []command.Command
	for i := range count {
		sets = append(sets, parse(fmt.Sprintf("set %s%d 1", prefix, i)))
	}
	return groupOf(command.KindMSet, sets...)
}

func TestLargeCommandsAtEveryProposerCannotPassAShare(t *testing.T) {
	t.Parallel()
	for _, shareBytes := range []int64{1 << 10, 64 << 10, 128 << 10} {
		for _, count := range []int{1, 5, 50, 200, 500, 900} {
			l, i := newTenantsLanes(sharing(shareBytes, "a:")), 0
			for _, keys := range []int{count, 1} {
				for l.flood(func() command.Command { i++; return manyKeys(fmt.Sprintf("a:%d:", i), keys) }) > 0 {
					l.land()
				}
			}
			if used := l.usedBytes(0); used > ceiling(shareBytes) || used < shareBytes-100 {
				t.Errorf("with commands of %d keys, a tenant has %d bytes of %d", count, used, shareBytes)
			}
		}
	}
}

// Proposers do not keep step. One has its commands back, and sends more, before it sees the others'.
func TestAProposerThatIsARoundAheadCannotPassAShare(t *testing.T) {
	l, i := newTenantsLanes(sharing(testShareBytes, "a:")), 0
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
	if l.land(); l.usedBytes(0) > ceiling(testShareBytes) {
		t.Errorf("the tenant has %d bytes of %d", l.usedBytes(0), testShareBytes)
	}
}

func TestATenantThatGrewFastMaySoonSendLargeCommandsAgain(t *testing.T) {
	l := newTenantsLanes(sharing(testShareBytes, "a:"))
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
	if l.land(); l.usedBytes(0) > ceiling(testShareBytes) {
		return fmt.Errorf("it has %d bytes of %d", l.usedBytes(0), testShareBytes)
	}
	return nil
}

// Here the share fills before anybody can notice that a proposer is silent.
func TestCommandsThatAreHeldUpCannotPassAShare(t *testing.T) {
	l := newTenantsLanes(sharing(testShareBytes, "a:"))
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
	l := newTenantsLanes(sharing(testShareBytes, "a:"))
	l.fillBeside(30 * command.Second)
	if l.usedBytes(0) < testShareBytes*99/100 {
		t.Errorf("the tenant has %d bytes of %d", l.usedBytes(0), testShareBytes)
	}
}

// The proposer is heard all the time, but has yet to apply what filled the share.
func TestAProposerThatLagsCannotPassAShare(t *testing.T) {
	l := newTenantsLanes(sharing(testShareBytes, "a:"))
	old := l.fillBeside(lagSpan)
	a, claim := l.admissions[1], new(Claim)
	a.Begin(claim, l.now, old)
	d := a.Admit(manyKeys("a:late:", 300))
	if a.End(); d.Propose == nil || l.usedBytes(0) < testShareBytes/2 {
		t.Fatalf("it gets %v, and the others have made %d bytes", d.Refusal, l.usedBytes(0))
	}
	l.flying = []proposed{{1, d.Propose, l.now, claim}}
	if l.land(); l.usedBytes(0) > ceiling(testShareBytes) {
		t.Errorf("the tenant has %d bytes of %d", l.usedBytes(0), testShareBytes)
	}
}

func TestAProposerThatWasNeverHeardCannotPassAShare(t *testing.T) {
	l := newTenantsLanes(sharing(testShareBytes, "a:"))
	l.offer(1, manyKeys("a:late:", 400))
	heldUp := l.flying
	l.flying = nil
	knownbug.Expect(t, "A tenant can pass its share while a replica is not heard.", func() error { return l.fillThenLand(heldUp) })
}

// bid offers a command that needs a bid, and lets every other proposer hear that.
func (l *lanes) bid(t *testing.T, lane int, c command.Command) *Tender {
	if d := l.offer(lane, c); !d.NeedsBid {
		t.Fatalf("it gets %v", d.Refusal)
	}
	tender := l.admissions[lane].Bid(lane)
	l.exchangeBids()
	return tender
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

// offerAgain follows a bid.
func (l *lanes) offerAgain(lane int, c command.Command, tender *Tender) Decision {
	a, claim := l.admissions[lane], new(Claim)
	a.Begin(claim, l.now, l.m.Summary())
	d := a.AdmitFound(c, l.m.Find(nil, c, l.now), tender)
	a.End()
	if a.Withdraw(tender); d.Propose != nil {
		l.flying = append(l.flying, proposed{lane, d.Propose, l.now, claim})
	}
	return d
}

func TestALargeValueThatFitsAShareIsTaken(t *testing.T) {
	config := leastConfig
	config.OffHeap = true // for values of that size
	l := newLanes(config)
	defer l.m.Close()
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
		l, i := newTenantsLanes(sharing(shareBytes, "a:")), 0
		var tenders []*Tender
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
		if l.land(); l.usedBytes(0) > ceiling(shareBytes) {
			t.Errorf("with commands of %d keys, a tenant has %d bytes", count, l.usedBytes(0))
		}
	}
}

// What one bid leaves of a share is enough for any one proposer's small commands, but not for all of theirs.
func TestSmallCommandsDivideWhatABidLeavesOfAShare(t *testing.T) {
	const shareBytes = 64 << 10
	l, i := newTenantsLanes(sharing(shareBytes, "a:")), 0
	large := manyKeys("a:large:", 700)
	if d := l.offerAgain(0, large, l.bid(t, 0, large)); d.Refusal != nil {
		t.Fatalf("the only bidder gets %v", d.Refusal)
	}
	l.flood(func() command.Command { i++; return grabs["keys"](l.m, "a:", i) })
	if l.land(); l.usedBytes(0) > ceiling(shareBytes) {
		t.Errorf("the tenant has %d bytes of %d", l.usedBytes(0), shareBytes)
	}
}

func TestACommitThatGoesStaleLeavesItsBidToTheNextRun(t *testing.T) {
	l := newTenantsLanes(sharing(128<<10, "a:"))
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
