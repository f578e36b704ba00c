//go:build !race

package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// An outage begins once replica 4 is cut off. It returns the machines that come together in the end.
type outage func(*lagTrial) []*machine

func noOutage(t *lagTrial) []*machine { return t.machines }

var outages = map[string]outage{
	"two others pause": func(t *lagTrial) []*machine {
		t.machines[0].process.paused, t.machines[1].process.paused = true, true
		return t.machines[2:]
	},
	"all links break": func(t *lagTrial) []*machine {
		for _, m := range t.machines {
			t.isolate(m.id)
		}
		return t.machines
	},
	"all are killed": func(t *lagTrial) []*machine {
		for _, m := range t.machines {
			m.kill()
		}
		return t.machines
	},
}

// longOutage is beyond a reserve's grace.
const longOutage = 12 * time.Second

// strand cuts replica 4 off for some time, as it proposes a try on a counter of 100. Before the outage, the try is
// repeated elsewhere, and any further commands follow it. They must leave 90. It returns what is left in the end.
func strand(t *testing.T, during outage, lasting time.Duration, try spoken, further ...spoken) (left string) {
	s := plainShape(5)
	s.barrierEvery = timeouts.BarrierEvery
	withShapedLagTrial(t, s, func(t *lagTrial) {
		m := t.machines[4]
		t.replyTo(incrBy("k", 100))
		t.tap = func(from, _ int, frame []byte) {
			if from == m.id && bytes.Contains(frame, []byte(strandedName)) {
				t.tap = nil
				t.isolate(m.id)
			}
		}
		t.dial(m).send(try.args, try.command)
		if t.runFor(300 * ms); t.tap != nil || t.replyTo(get("k")).String() != `"100"` {
			t.failf("%v was not stranded", try.args)
		}
		t.replyTo(try)
		for _, s := range further {
			t.replyTo(s)
		}
		if got := t.replyTo(get("k")).String(); got != `"90"` {
			t.failf("before the outage, the counter is %s", got)
		}
		together := during(t)
		t.runFor(lasting)
		t.heal(together)
		t.runFor(3 * time.Second)
		left = t.replyTo(get("k")).String()
	})
	return left
}

const strandedName = "stranded"

var (
	strandedReserve = say(command.Op{Kind: command.KindReserve, Key: []byte("k"), Hold: []byte(strandedName), N: 60, TTLMs: 600_000}, "TH.RESERVE", "k", strandedName, 60, 600_000)
	strandedSettle  = say(command.Op{Kind: command.KindSettle, Key: []byte("k"), Hold: []byte(strandedName), N: 10}, "TH.SETTLE", "k", strandedName, 10)
)

func strandAReserve(t *testing.T, during outage, lasting time.Duration) error {
	if left := strand(t, during, lasting, strandedReserve, strandedSettle); left != `"90"` {
		return fmt.Errorf("a settled hold is open again, and took the counter from 90 to %s", left)
	}
	return nil
}

func TestAReserveThatIsStrandedWhileTheOthersServeDoesNotRun(t *testing.T) {
	if err := strandAReserve(t, noOutage, longOutage); err != nil {
		t.Error(err)
	}
}

func TestAReserveThatIsStrandedThroughAnOutageDoesNotRun(t *testing.T) {
	for name, during := range outages {
		t.Run(name, func(t *testing.T) {
			if err := strandAReserve(t, during, longOutage); err != nil {
				t.Error(err)
			}
		})
	}
}

// It is still within its grace, so only the tombstone stops it.
func TestAReserveThatIsStrandedBrieflyOpensNoSettledHold(t *testing.T) {
	if err := strandAReserve(t, noOutage, 2*time.Second); err != nil {
		t.Error(err)
	}
}

func TestStrandedReservesOpenNoSettledHold(t *testing.T) {
	longtest.Mark(t)
	wantTrialToPass(t, (*world).tryStrandedHolds, 60)
}

// The id's life and its grace both end in the outage. But its record goes by the same clock that judges the try.
func TestATryThatIsStrandedThroughAnOutageChargesOnce(t *testing.T) {
	once := func(s spoken) spoken {
		return spoken{append([]string{"TH.ONCE", strandedName, "2000"}, s.args...), append(command.AppendOnce(nil, []byte(strandedName), 2000), s.command...)}
	}
	for name, during := range outages {
		t.Run(name, func(t *testing.T) {
			if left := strand(t, during, longOutage, once(incrBy("k", -10))); left != `"90"` {
				t.Errorf("two tries with one id took the counter to %s", left)
			}
			if left := strand(t, during, longOutage, once(strandedReserve), strandedSettle); left != `"90"` {
				t.Errorf("a reserve with an id opened a settled hold again, and left %s", left)
			}
		})
	}
}
