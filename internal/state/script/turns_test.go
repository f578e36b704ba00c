package script

import (
	"bytes"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/tracelog"
	"github.com/tallyhouse/tallyhouse/internal/base/tracelog/tracelogtest"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/admittest"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/eval"
)

// promptHost does at once whatever a runner asks, and counts the commits.
type promptHost struct {
	machine *quota.Machine
	due     []func()
}

func (h *promptHost) Read(work func(*quota.Machine), done func()) {
	work(h.machine)
	done()
}

func (h *promptHost) Work(_ int, work, done func()) {
	work()
	h.due = append(h.due, done)
}

func (h *promptHost) Distance() time.Duration { return 0 }

func (h *promptHost) Contests() eval.Contests { return eval.Contests{} }

func (h *promptHost) Stamp() command.Time { return 1 }

func TestUsersTakeTurnsAtAKey(t *testing.T) {
	host := &promptHost{machine: quota.NewMachine(quota.Config{Chunks: 4})}
	queue := admit.New(admit.Config{Deadline: time.Second, Bytes: 1 << 20, Turn: 1})
	traced := map[string]int{}
	r := NewRunner(host, queue, 1<<20, tracelogtest.Counter(traced))
	var heavy, light admit.Source
	add := func(source *admit.Source, user, script, keys string) {
		queue.Submit(0, source, nil, submit.Terms{User: user})
		cmd := new(Builder).Eval([]byte(script), bytes.Fields([]byte(keys)), nil, true)
		r.Add(Request{Command: cmd, Source: source, Deadline: time.Second})
	}
	// The key that is wanted is held up both directly and by way of another.
	for _, keys := range []string{"other", "wanted other", "wanted"} {
		for range 5 {
			add(&heavy, "heavy", "while true do end", keys)
		}
	}
	add(&light, "light", "return 1", "wanted")

	for turns := 0; !r.Idle(); turns++ {
		if turns > 100 {
			t.Fatal("the runner is stuck")
		}
		r.Turn(0, nil)
		for _, done := range host.due {
			done()
		}
		host.due = nil
		for c, ok := admittest.Take(queue, 0); ok; c, ok = admittest.Take(queue, 0) {
			queue.Reply(c.Source, c.Tag, command.AppendOK(nil))
		}
		queue.Deliver(func(s *admit.Source, replies submit.Pack) {
			if s.Owner == r {
				r.Deliver(replies)
			} else if s == &light && traced[tracelog.Drafted] > 5 {
				t.Errorf("the light user was answered after %d scripts", traced[tracelog.Drafted])
			}
		})
	}
}

// A pipeline's first calls leave the queue before it has grown deep, with the default deadline.
func TestADeepPipelinesCallsWaitInTheRunnerHoweverSlowItIs(t *testing.T) {
	for terms, wantCommits := range map[submit.Terms]int{{Patient: true}: 1, {}: 0, {Patient: true, Timeout: time.Second}: 0} {
		host := &promptHost{machine: quota.NewMachine(quota.Config{Chunks: 4})}
		queue := admit.New(admit.Config{Deadline: time.Second, Bytes: 1 << 20, Turn: 1})
		traced := map[string]int{}
		r := NewRunner(host, queue, 1<<20, tracelogtest.Counter(traced))
		var source admit.Source
		queue.Submit(0, &source, nil, terms)
		r.Add(Request{Command: new(Builder).Eval([]byte("return 1"), [][]byte{[]byte("k")}, nil, true), Source: &source, Deadline: time.Second})
		r.Turn(time.Minute, nil)
		for _, done := range host.due {
			done()
		}
		if traced[tracelog.Drafted] != wantCommits {
			t.Errorf("after a minute, a call with %+v made %d commits", terms, traced[tracelog.Drafted])
		}
	}
}

func (*promptHost) SharesGlance(_, _ eval.Reads) bool { return true }
