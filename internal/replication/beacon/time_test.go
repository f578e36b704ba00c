package beacon

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/clock"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// Every clock is an hour behind, and is then set right. That looks like a wrong jump.
func TestAKeyFromWhileARightJumpIsHeldLivesItsTime(t *testing.T) {
	const h = time.Hour
	net, m := newBeaconNet(t), quota.NewMachine(quota.Config{Chunks: 1})
	apply := func(op command.Op) (reply string) {
		op.Key = []byte("k")
		m.Apply([]command.Command{op.Append(nil)}, net.nodes[0].Time.Stamp(0), func(_ int, r command.Reply) { reply = r.String() })
		return reply
	}
	isThere := func() bool { return apply(command.Op{Kind: command.KindGet}) == `"1"` }
	net.agreed = noon - command.Time(h)
	net.settle(-h, -h, -h)
	net.settle(0, 0, 0)
	apply(command.Op{Kind: command.KindSet, N: 1, TTLMs: (h / 2).Milliseconds()})
	madeAt := net.clocks[0].now
	if net.settle(0, 0, 0); !isThere() {
		t.Fatal("the key is gone while the jump is held")
	}
	for _, rebooted := range []bool{false, true} {
		net.restart(rebooted)
		if net.settle(0, 0, 0); !isThere() {
			t.Errorf("a key of half an hour is gone after %v; rebooted: %v", net.clocks[0].now-madeAt, rebooted)
		}
	}
}

// successor returns the Exchange of the next process on the same machine.
func successor(e *Exchange) *Exchange {
	cfg := e.cfg
	cfg.Calendar = &clock.Calendar{}
	return NewExchange(cfg)
}

// restart replaces every process, which finds what a replica would have left it.
func (net *beaconNet) restart(rebooted bool) {
	for id, n := range net.nodes {
		lag, _ := n.Time.LagToSave()
		reckoning := n.Time.Reckoning()
		if rebooted {
			reckoning = clock.Reckoning{}
		}
		net.nodes[id] = successor(n)
		net.nodes[id].Time.Recall(lag, reckoning)
	}
}

// The steady clocks stand still meanwhile, so each replica's readings of the others look fresh when it wakes.
func TestASuspensionOfEveryMachineIsNotConceded(t *testing.T) {
	const h = time.Hour
	net, slept := newBeaconNet(t), time.Duration(0)
	for _, n := range net.nodes {
		n.cfg.Calendar.Slept = func() time.Duration { return slept }
	}
	net.voting = true
	net.settle(0, 0, 0)
	slept = h
	net.settle(h, h, h)
	net.wantStampsOutBy(h, h, h)
	slept = 2 * h // too soon for the readings to be outdated again
	net.settle(2*h, 2*h, 2*h)
	net.wantStampsOutBy(2*h, 2*h, 2*h)
}

func TestAPauseAfterTheBeaconsTakesNothingFromTheNextProcess(t *testing.T) {
	net := newBeaconNet(t)
	net.settle(0, 0, 0)
	net.clocks[0].now += time.Second
	if behind := net.clocks[0].Wall() - net.nodes[0].Time.Reckoning().Calendar; behind != 0 {
		t.Errorf("it would start %v behind", time.Duration(behind))
	}
}

// The vote of one whose clock no longer counts must not make the other two look like a majority that could serve.
func TestNothingIsConcededToAReplicaThatDoesNotVote(t *testing.T) {
	net := newBeaconNet(t)
	net.voting, net.agreed = true, noon
	net.settle(0, 0, 0)
	net.nodes[2] = successor(net.nodes[2])
	net.mute, net.abstains = net.nodes[1], net.nodes[2]
	net.settle(0, 0, -200*time.Millisecond)
	if behind := net.clocks[0].Wall() - net.nodes[0].Time.Wall(); behind != 0 {
		t.Errorf("a right clock gave up %v", time.Duration(behind))
	}
}

func TestANewDiskJoinsOnlyOnceItHasReadMostVotersAndSavedItsLag(t *testing.T) {
	net := newBeaconNet(t)
	net.voting, net.agreed = true, noon
	net.settle(0, 0, 0)
	n := successor(net.nodes[2])
	n.Time.Recall(clock.UnknownLag, clock.Reckoning{})
	net.nodes[2], net.abstains, net.mute = n, n, net.nodes[1]
	save := func() {
		if lag, due := n.Time.LagToSave(); due {
			n.Time.SavedLag(lag)
		}
	}
	net.settle(0, 0, 0)
	if save(); !n.Time.KnowsTime() || n.Time.MayJoin(noon) {
		t.Errorf("having read one peer of two, it knows the time: %t, and may join: %t", n.Time.KnowsTime(), n.Time.MayJoin(noon))
	}
	net.mute = nil
	if net.settle(0, 0, 0); n.Time.MayJoin(noon) {
		t.Error("it may join, though a reboot would forget how its calendar stands")
	}
	if save(); !n.Time.MayJoin(noon) {
		t.Error("it may not join, though it has read both and saved its lag")
	}
}

// The rebooted machine takes the time from a message. If it lost that message's delay, the other would concede as much.
func TestTimeIsRightOnceASlowClockHasLeftABareMajority(t *testing.T) {
	net := newBeaconNet(t)
	lag := func() time.Duration { return time.Duration(net.clocks[1].Wall() - net.nodes[1].Time.Stamp(0)) }
	net.voting, net.agreed = true, noon
	net.settle(0, 0, 0)
	net.agreed, net.mute = net.clocks[0].Wall(), net.nodes[2]
	net.settle(0, 0, 0)
	saved, _ := net.nodes[0].Time.LagToSave()
	net.agreed, net.nodes[0] = net.clocks[0].Wall()-command.Second, successor(net.nodes[0])
	net.nodes[0].Time.Recall(saved, clock.Reckoning{})
	if net.settle(-5*time.Second, 0, 0); lag() > 2*beaconDelay+10*time.Millisecond {
		t.Fatalf("time lags by %v, which is well over a round trip", lag())
	}
	net.delay = time.Millisecond
	if net.settle(-5*time.Second, 0, 0); lag() > 5*time.Millisecond {
		t.Errorf("the links are quick, and time lags by %v", lag())
	}
	net.mute = nil
	net.settle(0, 0, 0)
	net.wantStampsOutBy(0, 0, 0)
}

func TestSlowClocksThatRebootTogetherDoNotPutTimeAhead(t *testing.T) {
	net := newBeaconNet(t)
	net.voting, net.agreed = true, noon
	net.settle(0, 0, 0)
	net.agreed = net.clocks[0].Wall() - command.Second
	for _, id := range []int{1, 2} {
		saved, _ := net.nodes[id].Time.LagToSave()
		net.nodes[id] = successor(net.nodes[id])
		net.nodes[id].Time.Recall(saved, clock.Reckoning{})
	}
	for _, net.delay = range []time.Duration{300 * time.Millisecond, time.Millisecond} {
		net.settle(0, -time.Hour, -time.Hour)
		for id, n := range net.nodes {
			if lead := time.Duration(max(n.Time.OwnTime(), n.Time.Stamp(0)) - net.clocks[0].Wall()); lead > 0 {
				t.Errorf("with links of %v, replica %d is %v ahead of every clock", net.delay, id, lead)
			}
		}
	}
}
