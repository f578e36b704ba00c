package replica

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/paxos"
	"github.com/tallyhouse/tallyhouse/internal/quota"
)

const noon = quota.Time(1_800_000_000 * time.Second)

// clockEnv is an Env of which only the clocks work.
type clockEnv struct {
	Env
	now, skew time.Duration
}

func (e *clockEnv) Now() time.Duration { return e.now }
func (e *clockEnv) Wall() quota.Time   { return noon + quota.Time(e.now+e.skew) }

// withClocks returns the first of five replicas. Its clock is out by own, and
// it has read those of the peers that are given.
func withClocks(own time.Duration, peers ...time.Duration) (*Node, *clockEnv) {
	env := &clockEnv{skew: own}
	n := newNode(Settings{Protocol: paxos.Config{Replicas: 5}}, env)
	for i, skew := range peers {
		n.peers[1+i].clock.showedBefore(noon+quota.Time(skew), 0)
		n.peers[1+i].clock.showedAfter(noon+quota.Time(skew), 0, 0)
	}
	return n, env
}

func TestStampsFollowTheMedianClock(t *testing.T) {
	const h, ms = time.Hour, time.Millisecond
	for name, c := range map[string]struct {
		own   time.Duration
		peers []time.Duration
		want  time.Duration
	}{
		"own clock ahead":                {h, []time.Duration{1 * ms, 2 * ms, 3 * ms, 4 * ms}, 3 * ms},
		"own clock behind":               {-h, []time.Duration{1 * ms, 2 * ms, 3 * ms, 4 * ms}, 2 * ms},
		"two peers ahead":                {0, []time.Duration{h, h, ms, 2 * ms}, 2 * ms},
		"one wild among a bare three":    {0, []time.Duration{h, ms}, ms},
		"the earlier of two middle ones": {0, []time.Duration{ms, h, h}, ms},
	} {
		n, env := withClocks(c.own, c.peers...)
		env.now = time.Minute // the readings keep running while the peers are silent
		if got := time.Duration(n.Stamp()-noon) - env.now; got != c.want || !n.knowsTime() {
			t.Errorf("%s: the stamp is out by %v, want %v; knows the time: %v", name, got, c.want, n.knowsTime())
		}
	}
	if n, _ := withClocks(0, 0); n.knowsTime() {
		t.Error("two clocks of five passed for a majority")
	}
}

func TestAPeersClockIsReadThroughDelaysAndJumps(t *testing.T) {
	var c peerClock
	var now time.Duration
	// read takes beacons for a while, of which all but every fifth are late.
	read := func(skew, d time.Duration) time.Duration {
		for i := range d / (30 * time.Millisecond) {
			now += 30 * time.Millisecond
			c.showedBefore(noon+quota.Time(now+skew-i%5*20*time.Millisecond), now)
		}
		return time.Duration(c.least.value - noon)
	}
	for _, step := range []struct {
		what           string
		skew, in, want time.Duration
	}{
		{"late beacons", 0, 5 * time.Second, 0},
		{"a jump forward, at once", time.Hour, 30 * time.Millisecond, time.Hour},
		{"a jump back, which at first looks like delay", -time.Hour, 300 * time.Millisecond, time.Hour},
		{"a jump back, in the end", -time.Hour, 2100 * time.Millisecond, -time.Hour},
	} {
		if got := read(step.skew, step.in); got != step.want {
			t.Errorf("%s: read as %v, want %v", step.what, got, step.want)
		}
	}
}

// A replica that has just started reads its first beacons behind a backlog.
func TestLateBeaconsDoNotHoldAGoodClockBack(t *testing.T) {
	const out, back = time.Millisecond, 80 * time.Millisecond
	for own, want := range map[time.Duration]time.Duration{0: 0, time.Hour: out, -time.Hour: -back} {
		n, env := withClocks(own)
		n.beaconName, env.now, n.now = 7, out+back, out+back
		hearThree := func(echo sending) {
			for peer := 1; peer <= 3; peer++ {
				n.hearBeacon(peer, 0, &beacon{wall: noon + quota.Time(out), echo: echo, echoWall: noon + quota.Time(out)})
			}
		}
		if hearThree(sending{node: 5}); n.knowsTime() {
			t.Fatal("it took an echo of an earlier process for its own")
		}
		hearThree(sending{node: 7})
		if got := time.Duration(n.Stamp()-noon) - env.now; got != want || !n.knowsTime() {
			t.Errorf("with its clock out by %v, the stamp is out by %v, want %v", own, got, want)
		}
	}
}
