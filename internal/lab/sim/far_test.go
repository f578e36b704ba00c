//go:build !race

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/check"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// farApart is a cluster with the default timeouts, whose links have all just become that slow.
func farApart(replicas int, oneWay time.Duration) *story {
	shape := plainShape(replicas)
	shape.deadline, shape.electionTimeout, shape.barrierEvery = time.Second, 100*ms, time.Second
	s := newStory(shape)
	s.heal(s.machines)
	s.requireAnswers(s.machines)
	s.do("lag * <> * " + oneWay.String())
	return s
}

// answersFromAfar sends colliding writes to every replica that runs, and requires them to need no election.
func (s *story) answersFromAfar(oneWay time.Duration) error {
	var sent []*request
	before := s.elections()
	for range 3 {
		for _, m := range s.machines {
			if m.process != nil {
				sent = append(sent, s.sendVia(m, []string{"INCRBY", "k", "1"}))
			}
		}
		s.runFor(oneWay)
	}
	s.runFor(time.Second + 4*oneWay)
	for _, r := range sent {
		if !r.ran() {
			return fmt.Errorf("%v got %s", r.args, outcome(r))
		}
	}
	if s.elections() > before {
		return fmt.Errorf("there were %d elections", s.elections()-before)
	}
	return s.err
}

func TestADistantMajorityAnswersAndOutlivesItsCoordinator(t *testing.T) {
	longtest.Mark(t)
	for _, oneWay := range []time.Duration{600 * ms, 2500 * ms} {
		t.Run(oneWay.String(), func(t *testing.T) {
			t.Parallel()
			s := farApart(5, oneWay)
			s.runFor(20 * oneWay)
			if err := s.answersFromAfar(oneWay); err != nil {
				t.Fatal(err)
			}
			s.coordinator().crash()
			s.runFor(8 * oneWay)
			if err := s.answersFromAfar(oneWay); err != nil {
				t.Fatal("after the failover:", err)
			}
		})
	}
}

// After an outage, commands wait for a barrier that agrees on the time.
func TestADistantMajorityAnswersAfterAnOutage(t *testing.T) {
	t.Parallel()
	const oneWay = 1500 * ms
	s := farApart(3, oneWay)
	s.runFor(20 * oneWay)
	s.do("cut * <> *")
	s.runFor(3 * time.Second)
	s.do("mend * <> *")
	s.do("lag * <> * " + oneWay.String())
	s.runFor(20 * oneWay)
	if err := s.answersFromAfar(oneWay); err != nil {
		t.Fatal(err)
	}
}

func TestAnEmptyReplicaCatchesUpFromAfar(t *testing.T) {
	t.Parallel()
	const oneWay = 900 * ms
	s := farApart(3, oneWay)
	s.runFor(10 * oneWay)
	s.machines[2].wipe()
	s.machines[2].crash()
	s.machines[2].start()
	s.runFor(30 * oneWay)
	if err := s.answersFromAfar(oneWay); err != nil {
		t.Fatal(err)
	}
}

func TestAKeyThatIsMadeOverSlowLinksLastsWhenTheyHeal(t *testing.T) {
	t.Parallel()
	const oneWay, life = 1400 * ms, 20 * time.Second
	s := farApart(3, oneWay)
	s.runFor(12 * oneWay)
	set := s.sendVia(s.machines[0], []string{"PSETEX", "brief", fmt.Sprint(life.Milliseconds()), "1"})
	s.runFor(5 * oneWay)
	s.do("mend * <> *")
	s.runFor(set.sentAt + life - 100*ms - s.now)
	if s.do("ask via 1 GET brief"); !set.ran() || s.err != nil {
		t.Fatal(outcome(set), s.err)
	}
	requireLastLine(t, s, `GET brief via 1: "1"`)
}

// That replica has the time only from its peers, and so is behind by their messages' delay.
func TestADistantReplicaThatHasRebootedMakesNoKeyThatEndsEarly(t *testing.T) {
	t.Parallel()
	const oneWay, life = 1600 * ms, 20 * time.Second
	s := farApart(3, oneWay)
	s.do("crash 2", "start 2")
	s.runFor(20 * oneWay)
	set := s.sendVia(s.machines[2], []string{"PSETEX", "brief", fmt.Sprint(life.Milliseconds()), "1"})
	s.runFor(5 * oneWay)
	s.do("mend * <> *")
	s.runFor(set.sentAt + life - 100*ms - s.now)
	want := `GET brief via 1: "1"`
	if !set.ran() {
		want = "GET brief via 1: nil"
	}
	if s.do("ask via 1 GET brief"); s.err != nil {
		t.Fatal(s.err)
	}
	requireLastLine(t, s, want)
}

func TestReplicasThatAreManySecondsApart(t *testing.T) {
	for name, c := range map[string]struct {
		oneWay  time.Duration
		restart bool
	}{"a start": {1600 * ms, true}, "beyond every deadline": {5500 * ms, false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			knownbug.Expect(t, "K61", "got TRYAGAIN", func() error {
				s := farApart(3, c.oneWay)
				if c.restart {
					s.machines[2].crash()
					s.machines[2].start()
				}
				if s.runFor(20 * c.oneWay); s.err != nil {
					t.Fatal(s.err)
				}
				return s.answersFromAfar(c.oneWay)
			})
		})
	}
}

// The writers would wait for long enough, but only if the script asks them to.
func TestAScriptGetsItsTurnOnAHotKeyFromAfar(t *testing.T) {
	for _, oneWay := range []time.Duration{100 * ms, 300 * ms} {
		t.Run(oneWay.String(), func(t *testing.T) {
			t.Parallel()
			shape := plainShape(3)
			shape.deadline, shape.electionTimeout = 20*time.Second, 100*ms
			s := newStory(shape)
			s.heal(s.machines)
			s.requireAnswers(s.machines)
			s.do("lag * <> * "+oneWay.String(), "wait 4s")
			var script *request
			for began := s.now; s.err == nil && (script == nil || script.reply == nil); s.runFor(oneWay / 4) {
				for _, m := range s.machines {
					s.sendVia(m, []string{"TH.ADD", "k", "1"})
				}
				if script == nil && s.now > began+4*oneWay {
					script = s.dial(s.machines[1]).send([]string{"INCRBY", "k", "1000"}, eval(check.IncrScript, []string{"k"}, "1000"))
				}
			}
			if s.err != nil || !script.ran() {
				t.Fatalf("the script got %s: %v", outcome(script), s.err)
			}
		})
	}
}

// The coordinator always has another call ready. So it would win every race.
func TestADistantReplicasScriptIsNotStarvedByANearOnes(t *testing.T) {
	t.Parallel()
	shape := plainShape(5)
	shape.deadline, shape.electionTimeout = time.Second, 100*ms
	s := newStory(shape)
	s.heal(s.machines)
	s.requireAnswers(s.machines)
	near := s.coordinator()
	far := s.machines[(near.id+1)%5]
	s.do(fmt.Sprintf("lag %d <> * 10ms", far.id), "wait 2s")
	incr := func(m *machine) *request {
		return s.dial(m).send([]string{"INCRBY", "k", "1"}, eval(check.IncrScript, []string{"k"}, "1"))
	}
	var all []*request
	var gateways [4]*request
	for range 5 {
		lone := incr(far)
		for all = append(all, lone); lone.reply == nil && s.err == nil; s.runFor(ms / 4) {
			for i, r := range gateways {
				if r == nil || r.reply != nil {
					gateways[i] = incr(near)
					all = append(all, gateways[i])
				}
			}
		}
	}
	s.runFor(time.Second)
	for _, r := range all {
		if !r.ran() || s.err != nil {
			t.Fatalf("a script got %s: %v", outcome(r), s.err)
		}
	}
}
