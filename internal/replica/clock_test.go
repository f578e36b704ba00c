package replica

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/clock"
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

// A replica that has just started reads its first beacons behind a backlog.
func TestLateBeaconsDoNotHoldAGoodClockBack(t *testing.T) {
	const out, back = time.Millisecond, 80 * time.Millisecond
	for own, want := range map[time.Duration]time.Duration{0: 0, time.Hour: out, -time.Hour: -back} {
		env := &clockEnv{skew: own}
		n := newNode(Settings{Protocol: paxos.Config{Replicas: 5}}, env)
		n.beaconName, env.now, n.now = 7, out+back, out+back
		hearThree := func(echo sending) {
			for peer := 1; peer <= 3; peer++ {
				n.hearBeacon(peer, 0, &beacon{time: clock.Reading{Wall: noon + quota.Time(out)}, echo: echo, echoWall: noon + quota.Time(out)})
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
