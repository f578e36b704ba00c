package session

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/command"
	"github.com/tallyhouse/tallyhouse/internal/submit"
)

func try() command.Command { return append(command.AppendOnce(nil, []byte("id"), 1000), add("k")...) }

// hearOfGain has a pong show the cluster's time to be further on than the last did.
func (s *script) hearOfGain(gain time.Duration) {
	s.now, s.leap = s.now+ms, s.leap+gain
	s.Pong(s.now, 0, Pong{Clock: epoch.Add(s.now + s.leap), Ready: true})
}

// wantDates checks the one command that leaves now.
func (s *script) wantDates(earliest, latest time.Duration) {
	s.Helper()
	s.flush()
	_, sent, _ := s.takeOne().command.Numbering()
	got := time.Unix(0, int64(sent.Arrival())).Sub(epoch)
	if got-sent.Doubt() != earliest || got != latest {
		s.Errorf("it is dated from %v to %v; want from %v to %v", got-sent.Doubt(), got, earliest, latest)
	}
}

func TestATryThatWaitsThroughAFreezeIsNotDatedAfterIt(t *testing.T) {
	const cameAt, frozen = 100 * ms, 1600 * ms
	for name, wait := range map[string]func(s *script, cmd command.Command){
		"in the queue": func(s *script, cmd command.Command) {
			s.Submit(s.now, &s.source, submit.Pack(nil).Append(1, cmd), submit.Terms{})
			s.hearOfGain(frozen)
		},
		"in the queue, and frozen twice": func(s *script, cmd command.Command) {
			s.Submit(s.now, &s.source, submit.Pack(nil).Append(1, cmd), submit.Terms{Timeout: 3 * time.Second})
			s.hearOfGain(frozen / 2)
			s.now += 2 * time.Second
			s.hearOfGain(frozen / 2)
		},
		"in a gate": func(s *script, cmd command.Command) {
			s.hearOfGain(frozen)
			s.now += ms
			s.Submit(s.now, &s.source, submit.Pack(nil).Append(1, cmd), submit.Terms{Age: s.now - cameAt})
		},
		"in its socket": func(s *script, cmd command.Command) {
			s.hearOfGain(frozen)
			s.now += ms
			cmd.Backdate(s.now - cameAt)
			s.Submit(s.now, &s.source, submit.Pack(nil).Append(1, cmd), submit.Terms{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, Config{Replicas: 1})
			s.wait(cameAt)
			wait(s, try())
			s.wantDates(cameAt, cameAt+frozen)
		})
	}
}

func TestATryWhoseDoubtSpansAFreezeIsNotDatedAfterIt(t *testing.T) {
	s, cmd := newScript(t, Config{Replicas: 1}), try()
	s.wait(100 * ms)
	s.hearOfGain(time.Second)
	s.now = 110 * ms
	cmd.AddDoubt(10 * ms) // a later packet has renewed its socket's date
	s.submit(cmd)
	s.wantDates(100*ms, 1110*ms)
}

func TestALeapCastsNoDoubtOnALaterTry(t *testing.T) {
	s := newScript(t, Config{Replicas: 1})
	s.hearOfGain(time.Minute)
	s.now += ms
	s.submit(try())
	s.wantDates(s.now+time.Minute, s.now+time.Minute)
}

func TestJitterNeitherMovesADateNorCastsDoubtOnIt(t *testing.T) {
	s := newScript(t, Config{Replicas: 1})
	s.wait(100 * ms)
	s.Submit(s.now, &s.source, submit.Pack(nil).Append(1, try()), submit.Terms{})
	for range 20 { // as from replicas whose clocks differ
		s.hearOfGain(10 * ms)
		s.links[0].distance.pinged(s.now)
		s.hearOfGain(-10 * ms)
	}
	s.hearOfGain(20 * ms)
	s.wantDates(100*ms, 100*ms)
}

func TestOldReadingsAreForgotten(t *testing.T) {
	s := newScript(t, Config{Replicas: 1})
	for range 100 {
		s.now += time.Second
		s.hearOfGain(ms)
	}
	if len(s.readings) > int(readingsKept/time.Second)+1 {
		t.Errorf("%d are kept", len(s.readings))
	}
}
