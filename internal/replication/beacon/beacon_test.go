package beacon

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/clock"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
)

const (
	noon        = command.Time(1_800_000_000 * time.Second)
	beaconDelay = 80 * time.Millisecond
)

type clocks struct{ now, skew time.Duration }

func (c *clocks) Now() time.Duration { return c.now }
func (c *clocks) Wall() command.Time { return noon + command.Time(c.now+c.skew) }

// beaconNet is three replicas that exchange nothing but beacons, over slow links.
type beaconNet struct {
	*testing.T
	nodes  []*Exchange
	clocks []*clocks
	onWay  []sentBeacon
	delay  time.Duration
	voting bool
	agreed command.Time
	// mute sends nothing, and abstains does not vote, if they are set.
	mute, abstains *Exchange
}

type sentBeacon struct {
	from, to int
	due      time.Duration
	frame    []byte
}

func newBeaconNet(t *testing.T) *beaconNet {
	net := &beaconNet{T: t, delay: beaconDelay}
	for id := range 3 {
		c := &clocks{}
		n := NewExchange(Config{ID: id, Replicas: 3, Timeouts: timeouts.Protocol{Heartbeat: 10 * time.Millisecond}, Clocks: c, Calendar: &clock.Calendar{}, Rand: rand.New(rand.NewPCG(uint64(id), 0))})
		net.nodes, net.clocks = append(net.nodes, n), append(net.clocks, c)
	}
	return net
}

// accept makes each replica believe its calendar anew, as a reboot that moved it would, but keeps what it has read of the others'.
func (net *beaconNet) accept() {
	for _, n := range net.nodes {
		*n.cfg.Calendar = clock.Calendar{}
	}
}

// settle sets how far out each clock is, and lets three seconds pass.
func (net *beaconNet) settle(skews ...time.Duration) {
	for range 3000 {
		for id, n := range net.nodes {
			clock := net.clocks[id]
			clock.now, clock.skew = clock.now+time.Millisecond, skews[id]
			if n.Due(clock.now) && n != net.mute {
				n.Send(clock.now, News{Voting: net.voting && n != net.abstains}, net.agreed, func(to int, b Beacon) {
					var w wire.Writer
					b.Write(&w, format.Supported.Newest)
					net.onWay = append(net.onWay, sentBeacon{id, to, clock.now + net.delay, w})
				})
			}
		}
		for now := net.clocks[0].now; len(net.onWay) > 0 && net.onWay[0].due <= now; net.onWay = net.onWay[1:] {
			sent := net.onWay[0]
			r := wire.NewReader(sent.frame)
			b := Read(r, format.Supported.Newest)
			if err := r.End(); err != nil {
				net.Fatal(err)
			}
			net.nodes[sent.to].Hear(now, sent.from, b)
		}
	}
}

func (net *beaconNet) wantStampsOutBy(want ...time.Duration) {
	net.Helper()
	for id, n := range net.nodes {
		if got := time.Duration(n.Time.Stamp(0)-noon) - net.clocks[id].now; got != want[id] || !n.Time.KnowsTime() {
			net.Errorf("replica %d's stamp is out by %v, want %v; knows the time: %v", id, got, want[id], n.Time.KnowsTime())
		}
	}
}

func TestEchoesKeepGoodClocksExactAndWildOnesWithinADelay(t *testing.T) {
	for skew, want := range map[time.Duration]time.Duration{0: 0, time.Hour: -beaconDelay, -time.Hour: -beaconDelay} {
		net := newBeaconNet(t)
		net.settle(skew, 0, 0)
		net.wantStampsOutBy(want, 0, 0)
	}
}

func TestBothBoundsFollowClocksThatAreSet(t *testing.T) {
	const h = time.Hour
	net := newBeaconNet(t)
	net.settle(0, 0, 0)
	net.accept()
	net.settle(h, h, h)
	net.wantStampsOutBy(h, h, h)
	net.accept()
	net.settle(3*h, 2*h, 2*h)
	net.wantStampsOutBy(2*h-beaconDelay, 2*h, 2*h)
}

func TestAJumpOfEveryClockIsNotFollowed(t *testing.T) {
	const h = time.Hour
	net := newBeaconNet(t)
	net.settle(0, 0, 0)
	net.settle(h, h, 2*h)
	net.settle(0, 0, 0)
	net.settle(0, 0, 0)
	for id, n := range net.nodes {
		if lead := time.Duration(n.Time.Stamp(0)-noon) - net.clocks[id].now; lead != 0 {
			t.Errorf("replica %d's time leads by %v", id, lead)
		}
	}
}

// A time service steps a clock that is out by an eighth of a second.
func TestSmallJumpsOfEveryClockDoNotAddUp(t *testing.T) {
	net := newBeaconNet(t)
	net.settle(0, 0, 0)
	for skew := 900 * time.Millisecond; skew < 5*time.Second; skew += 900 * time.Millisecond {
		before := net.nodes[0].Time.Stamp(0)
		net.settle(skew, skew, skew)
		if passed := time.Duration(net.nodes[0].Time.Stamp(0) - before); passed > 3031*time.Millisecond {
			t.Errorf("in three seconds, %v passed", passed)
		}
	}
}

func TestBeaconsCarryTimeOnWhenClocksAreSetBack(t *testing.T) {
	const h = time.Hour
	net := newBeaconNet(t)
	net.settle(h, h, h)
	net.settle(0, 0, 0)
	net.settle(0, 0, 0)
	for id, n := range net.nodes {
		if lost := h - (time.Duration(n.Time.Stamp(0)-noon) - net.clocks[id].now); lost < 0 || lost > 3*beaconDelay {
			t.Errorf("replica %d's time has lost %v in six seconds", id, lost)
		}
	}
}

func TestMoreRoomCountsAtOnceAndLessOnlyFromAVoter(t *testing.T) {
	n := newBeaconNet(t).nodes[0]
	own := price.Footprint{MemoryBytes: 9000, SnapshotBytes: 9000}
	least := own
	for i, step := range []struct {
		voting     bool
		room, want int64
	}{{false, 100, 9000}, {true, 2000, 2000}, {false, 100, 2000}, {false, 4000, 4000}, {true, 3000, 3000}} {
		if n.Hear(0, 1, &Beacon{News: News{Voting: step.voting, Room: price.Footprint{MemoryBytes: step.room, SnapshotBytes: step.room}}}) {
			least = n.Rooms.Least(own)
		}
		if got := least.SnapshotBytes; got != step.want {
			t.Errorf("after beacon %d it goes by %d, not %d", i, got, step.want)
		}
	}
}

// A replica that has just started reads its first beacons behind a backlog.
func TestLateBeaconsDoNotHoldAGoodClockBack(t *testing.T) {
	const out, back = time.Millisecond, 80 * time.Millisecond
	for own, want := range map[time.Duration]time.Duration{0: 0, time.Hour: -back, -time.Hour: -back} {
		c := &clocks{now: out + back, skew: own}
		n := NewExchange(Config{Replicas: 5, Clocks: c})
		n.name = 7
		hearThree := func(echo sending) {
			for peer := 1; peer <= 3; peer++ {
				n.Hear(c.now, peer, &Beacon{time: clock.Reading{Wall: noon + command.Time(out)}, echo: echo, echoWall: noon + command.Time(out)})
			}
		}
		if hearThree(sending{name: 5}); n.Time.KnowsTime() {
			t.Fatal("it took an echo of an earlier process for its own")
		}
		hearThree(sending{name: 7})
		if got := time.Duration(n.Time.Stamp(0)-noon) - c.now; got != want || !n.Time.KnowsTime() {
			t.Errorf("with its clock out by %v, the stamp is out by %v, want %v", own, got, want)
		}
	}
}

func TestALateBeaconOfAReplacedProcessLeavesTheRoom(t *testing.T) {
	const old, replacement = 1, 3
	e := newBeaconNet(t).nodes[0]
	for i, step := range []struct {
		process    uint64
		room, want int64
	}{{old, 10, 10}, {replacement, 50, 50}, {old, 10, 50}, {replacement, 20, 50}, {replacement, 20, 20}} {
		e.Hear(0, 1, &Beacon{News: News{Voting: true, Room: price.Footprint{MemoryBytes: step.room}}, sent: sending{name: step.process}})
		if least := e.Rooms.Least(price.Footprint{MemoryBytes: 100}); least.MemoryBytes != step.want {
			t.Errorf("after beacon %d the room is %d, and not %d", i, least.MemoryBytes, step.want)
		}
	}
}

func TestAnyNumberOfLateBeaconsLeaveTheRoom(t *testing.T) {
	const old, replacement = 1, 3
	e := newBeaconNet(t).nodes[0]
	for i, step := range []struct {
		process    uint64
		echoed     time.Duration
		room, want int64
	}{
		{old, 0, 10, 10}, {replacement, 0, 50, 50}, {old, 0, 10, 50}, {old, 0, 10, 50}, {old, 0, 10, 50},
		{replacement, 4, 20, 50}, {replacement, 5, 20, 20},
	} {
		news := News{Voting: true, Room: price.Footprint{MemoryBytes: step.room}}
		e.Hear(time.Duration(i), 1, &Beacon{News: news, sent: sending{name: step.process}, echo: sending{e.name, step.echoed}})
		if least := e.Rooms.Least(price.Footprint{MemoryBytes: 100}); least.MemoryBytes != step.want {
			t.Errorf("after beacon %d the room is %d, and not %d", i, least.MemoryBytes, step.want)
		}
	}
}

// The receiver bounds our calendar by the echo, so it must show ours, and as of when the beacon came.
func TestAnEchoShowsTheCalendarOfItsSenderWhenItHeard(t *testing.T) {
	net := newBeaconNet(t)
	n, c := net.nodes[0], net.clocks[0]
	c.now, c.skew = time.Second, time.Hour
	heard, want := sending{name: 7, at: time.Minute}, c.Wall()
	n.Hear(c.now, 1, &Beacon{time: clock.Reading{Wall: noon}, sent: heard})
	c.now += beaconDelay
	n.Send(c.now, News{}, 0, func(to int, b Beacon) {
		if to == 1 && (b.echo != heard || b.echoWall != want) {
			t.Errorf("it echoes %v with the time %d, want %v and %d", b.echo, b.echoWall, heard, want)
		}
	})
}

func TestTheDistanceLeavesOutHowLongAnEchoWasKept(t *testing.T) {
	net := newBeaconNet(t)
	net.settle(0, time.Hour, 0)
	n, now := net.nodes[0], net.clocks[0].now
	if got := n.Distance(now); got != 2*beaconDelay {
		t.Errorf("it is %v", got)
	}
	if got := n.RoundTrips(1).Mean(); got != 2*beaconDelay {
		t.Errorf("a round trip takes %v on average", got)
	}
	if got := n.Distance(now + 2*tripSpan); got != 0 {
		t.Errorf("with nobody heard, it is %v", got)
	}
}
