package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/check"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// probeLife outlasts any trial, so what is left of it shows how much a key has lost.
const probeLife = time.Hour

// probe is a key that is made through a machine in the moment after it was frozen.
type probe struct {
	key  string
	made *request
}

// freezeSome stops both clocks of any minority with their processes, as a hypervisor may. Calendars may be put right afterwards.
func (t *lagTrial) freezeSome() {
	frozenFor, count := t.upTo(pick(t.rand, 400*ms, 2*time.Second, 10*time.Second)), 1+t.rand.IntN(t.replicas/2)
	othersMayStop := t.chance(0.5)
	for i, id := range t.rand.Perm(t.replicas) {
		if m := t.machines[id]; i < count {
			t.tracef("freeze machine %d", m.id)
			t.frozen, m.process.paused = append(t.frozen, m), true
			t.isolate(id) // or it might read its peers' beacons before anything else
		} else if othersMayStop && t.chance(0.5) {
			m.kill()
		}
	}
	t.runFor(frozenFor)
	for _, m := range t.frozen {
		if m.gained -= frozenFor; t.chance(0.5) {
			m.skew += frozenFor
		}
	}
}

// thaw has each frozen one of some machines read a key and make one, before it has heard
// from anybody. It reports whether there was one.
func (t *lagTrial) thaw(machines []*machine) (some bool) {
	t.frozen = slices.DeleteFunc(t.frozen, func(m *machine) bool {
		if !slices.Contains(machines, m) || m.process == nil {
			return m.process == nil
		}
		m.process.resume()
		read := get(richKeys[0]) // the oracle checks its time
		t.dial(m).send(read.args, read.command)
		key := fmt.Sprint("probe", len(t.requests))
		s := say(command.Op{Kind: command.KindSet, Key: []byte(key), N: 1, TTLMs: probeLife.Milliseconds()}, "PSETEX", key, probeLife.Milliseconds(), 1)
		if t.scripted = true; t.chance(0.3) {
			s.command = eval(check.RelayScript, []string{key}, s.args...)
		}
		t.probes, some = append(t.probes, probe{key, t.dial(m).send(s.args, s.command)}), true
		return true
	})
	return some
}

// checkProbes requires that none has lost more of its life than has passed since it was sent.
func (t *lagTrial) checkProbes(through *machine) {
	for _, p := range t.probes {
		t.insist(through, func() spoken { return say(command.Op{Kind: command.KindPTTL, Key: []byte(p.key)}, "PTTL", p.key) })
		if t.err != nil {
			return
		}
		leftMs, _, _ := t.requests[len(t.requests)-1].reply.CutInt()
		left, passed := time.Duration(leftMs)*ms, t.now-p.made.sentAt
		if left < 0 && !p.made.ran() {
			continue
		}
		t.reach("made a key just after a freeze")
		if lost := probeLife - left - passed; lost > mostGain+passed/100 {
			t.failf("%s was made just after a freeze, and will end %v early", p.key, lost)
		}
	}
	t.probes = nil
}
