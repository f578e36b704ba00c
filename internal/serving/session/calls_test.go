package session

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// One runner takes the calls in turn, and refuses those that have waited a second.
func TestADeepPipelineOfCallsGoesAsFastAsItsRunnerAndNoFaster(t *testing.T) {
	const calls = 2000
	for _, each := range []time.Duration{5 * ms, 10 * time.Microsecond} {
		s := newScript(t, Config{Replicas: 1})
		var pack submit.Pack
		for tag := range uint64(calls) {
			pack = pack.Append(tag, command.Call{Program: []byte("script")}.Append(nil, [][]byte{fmt.Append(nil, tag)}))
		}
		s.Submit(s.now, &s.source, pack, submit.Terms{Patient: true})
		type job struct {
			wired
			doneAt time.Duration
		}
		var jobs []job
		var freeAt time.Duration
		for ; len(s.answers) < calls; s.wait(ms) {
			for _, w := range s.take() {
				if freeAt = max(freeAt, s.now) + each; freeAt-s.now > time.Second {
					t.Fatalf("at %v, the runner had %d calls of %v to run", s.now, len(jobs), each)
				}
				jobs = append(jobs, job{w, freeAt + 2*ms})
			}
			for ; len(jobs) > 0 && jobs[0].doneAt <= s.now; jobs = jobs[1:] {
				s.reply(jobs[0].wired, ok)
			}
		}
		for tag := range uint64(calls) {
			s.wantAnswer(tag, 0)
		}
		if s.now > calls*each*3/2+40*ms {
			t.Errorf("calls of %v took %v", each, s.now)
		}
	}
}
