package script

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/tracelog"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/admittest"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

const (
	ms = time.Millisecond
	// slowScript has so long a reply that a job ends after two or three.
	slowScript = "redis.call('INCR', KEYS[1]) return string.rep(string.rep('x', 1024), 50)"
	// A job takes jobTime, and its commit commitTime. So one such call in each slowGap is about half of what a key carries.
	jobTime, commitTime = 2 * ms, 2 * ms
	slowGap             = 4 * ms
	giveUp              = 250 * ms
)

// timedBench is a runner whose jobs and commits take time, and whose callers may retry.
type timedBench struct {
	promptHost
	queue  *admit.Queue
	runner *Runner
	now    time.Duration
	// No commit is answered between these times.
	stallsAt, resumesAt time.Duration
	events              map[time.Duration][]func()
	calls               []*timedCall
}

type timedCall struct {
	source             admit.Source
	user, script, key  string
	sentAt, answeredAt time.Duration
	retries            int
	refused            bool
}

func newTimedBench() *timedBench {
	b := &timedBench{events: map[time.Duration][]func(){}}
	b.machine = quota.NewMachine(quota.Config{Chunks: 1})
	b.queue = admit.New(admit.Config{Deadline: time.Second, Bytes: 1 << 20, Turn: 1, StartingCredit: 512})
	b.runner = NewRunner(b, b.queue, 64<<20, tracelog.Log{})
	return b
}

func (b *timedBench) at(when time.Duration, event func()) {
	b.events[when] = append(b.events[when], event)
}

func (b *timedBench) Work(_ int, work, done func()) {
	work()
	b.at(b.now+jobTime, done)
}

func (b *timedBench) send(c *timedCall) {
	c.sentAt = b.now
	c.source.Owner = c
	b.calls = append(b.calls, c)
	b.queue.Submit(b.now, &c.source, nil, submit.Terms{User: c.user})
	cmd := new(Builder).Eval([]byte(c.script), [][]byte{[]byte(c.key)}, nil, false)
	b.runner.Add(Request{Command: cmd, Source: &c.source, At: b.now, Deadline: b.now + time.Second})
	b.at(b.now+giveUp, func() {
		if c.retries > 0 && (c.answeredAt == 0 || c.refused) {
			b.send(&timedCall{user: c.user, script: c.script, key: c.key, retries: c.retries - 1})
		}
	})
}

// offer sends a call after each gap, until some time.
func (b *timedBench) offer(gap, until time.Duration, next func(i int) *timedCall) {
	for i := range int(until / gap) {
		b.at(time.Duration(i)*gap, func() { b.send(next(i)) })
	}
}

func (b *timedBench) run(until time.Duration) {
	for ; b.now < until; b.now += ms {
		for _, event := range b.events[b.now] {
			event()
		}
		delete(b.events, b.now)
		b.queue.Deliver(b.deliver)
		b.runner.Turn(b.now, nil)
		for c, ok := admittest.Take(b.queue, b.now); ok; c, ok = admittest.Take(b.queue, b.now) {
			answerAt := b.now + commitTime
			if b.stallsAt <= answerAt && answerAt < b.resumesAt {
				answerAt = b.resumesAt
			}
			b.at(answerAt, func() { b.queue.Reply(c.Source, c.Tag, command.AppendOK(nil)) })
		}
	}
}

func (b *timedBench) deliver(s *admit.Source, replies submit.Pack) {
	c, isCall := s.Owner.(*timedCall)
	if !isCall {
		b.runner.Deliver(replies)
		return
	}
	_, reply, _, _ := replies.Next()
	c.answeredAt = b.now
	c.refused = command.Reply(reply).Code() != 0
}

// count returns how many calls were sent in a span and pass a test.
func (b *timedBench) count(from, to time.Duration, test func(*timedCall) bool) (n int) {
	for _, c := range b.calls {
		if from <= c.sentAt && c.sentAt < to && test(c) {
			n++
		}
	}
	return n
}

func (c *timedCall) missed() bool {
	return c.refused || c.answeredAt == 0 || c.answeredAt-c.sentAt > 50*ms
}

func TestAStormOfScriptsEnds(t *testing.T) {
	t.Parallel()
	for _, users := range []int{1, 50} {
		b := newTimedBench()
		b.stallsAt, b.resumesAt = 500*ms, 1500*ms
		b.offer(slowGap, 4*time.Second, func(i int) *timedCall {
			return &timedCall{user: fmt.Sprint(i % users), script: slowScript, key: "hot", retries: 3}
		})
		b.offer(20*ms, 4*time.Second, func(int) *timedCall { return &timedCall{user: "light", script: count, key: "other"} })
		b.run(4100 * ms)
		if missed := b.count(3500*ms, 4*time.Second, (*timedCall).missed); missed > 0 {
			t.Errorf("with %d users, %d missed from two seconds after the stall", users, missed)
		}
		if refused := b.count(b.resumesAt, b.now, func(c *timedCall) bool { return c.user == "light" && c.refused }); refused > 0 {
			t.Errorf("beside %d users, %d of a light user's calls were refused", users, refused)
		}
	}
}

func TestScriptsAreNotRefusedForAStallWhoseBacklogDrains(t *testing.T) {
	t.Parallel()
	b := newTimedBench()
	b.stallsAt, b.resumesAt = 500*ms, 1300*ms
	b.offer(slowGap, 3*time.Second, func(int) *timedCall { return &timedCall{script: slowScript, key: "hot"} })
	b.run(3 * time.Second)
	if refused := b.count(0, b.now, func(c *timedCall) bool { return c.refused }); refused > 0 {
		t.Errorf("%d were refused", refused)
	}
}
