package session

import (
	"bytes"
	"container/heap"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

const horizon = 10 * time.Second

// world is a client, its load, and five fake replicas in front of one real
// state machine, in simulated time.
type world struct {
	*testing.T
	*Client
	now     time.Duration
	random  *rand.Rand
	agenda  agenda
	flushAt time.Duration

	machine  *quota.Machine
	format   format.Number
	replicas [5]fakeReplica
	// The cluster takes commands one at a time, each for cost.
	cost, busyUntil time.Duration
	// Commands on "hot" keys have no outcome before electedAt.
	electedAt time.Duration
	hotShare  float64
	// Commands on "new" keys get OOM.
	newShare float64
	// mischief is the chance of each kind of accident, for each pack or command.
	mischief float64
	// reportsNothing has the replicas keep their queue to themselves, as those of version 0.3 do.
	reportsNothing bool
	// inOrder leaves out the jitter, by which a replica's packs pass each other.
	inOrder bool
	steps   time.Duration

	sources    [64]Source
	timeout    time.Duration
	persistent bool
	requests   []request
}

type fakeReplica struct {
	connection  int // changes when the link breaks
	frozenUntil time.Duration
	// It answers pings, but no command, before stalledUntil.
	stalledUntil time.Duration
	slowness     time.Duration
	refuses      command.Code
}

// request is an INCR of a key of its own, so the key tells how often it ran.
type request struct {
	key          string
	at, answered time.Duration
	reply        command.Reply
}

func newWorld(t *testing.T, seed uint64, config Config) *world {
	config.Replicas, config.Seed = 5, [32]byte{byte(seed)}
	w := &world{T: t, Client: New(config), random: rand.New(rand.NewPCG(seed, 0))}
	w.format = []format.Number{format.First, format.Eight}[seed%2]
	w.machine = quota.NewMachine(quota.Config{Chunks: 16, SessionHorizon: horizon})
	t.Cleanup(w.machine.Close)
	for i := range w.replicas {
		w.LinkUp(0, i, w.pong(i))
	}
	w.every(0, never, 100*ms, func() { w.machine.Barrier(w.stamp()) })
	return w
}

func (w *world) stamp() command.Time { return command.Time(epoch.Add(w.now).UnixNano()) }

func (w *world) pong(i int) Pong {
	return Pong{Clock: epoch.Add(w.now), Ready: w.replicas[i].refuses == 0 || w.replicas[i].refuses == command.CodeTryAgain, Format: w.format}
}

func (w *world) at(when time.Duration, do func()) { heap.Push(&w.agenda, appointment{when, do}) }

func (w *world) every(from, to, gap time.Duration, do func()) {
	if from < to {
		w.at(from, func() { do(); w.every(from+gap, to, gap, do) })
	}
}

// offer submits commands at a steady rate, whatever becomes of them.
func (w *world) offer(from, to time.Duration, perSecond int) {
	w.every(from, to, time.Second/time.Duration(perSecond), func() {
		tag := len(w.requests)
		key := fmt.Sprint("key", tag)
		if w.random.Float64() < w.hotShare {
			key = fmt.Sprint("hot", tag)
		} else if w.newShare > 0 && w.random.Float64() < w.newShare {
			key = fmt.Sprint("new", tag)
		}
		w.requests = append(w.requests, request{key: key, at: w.now})
		cmd := command.Op{Kind: command.KindIncrBy, Key: []byte(key), N: 1}.Append(nil)
		w.Submit(w.now, &w.sources[tag%len(w.sources)], submit.Pack(nil).Append(uint64(tag), cmd), submit.Terms{Timeout: w.timeout, Persistent: w.persistent})
		w.flush()
	})
}

func (w *world) kill(i int, from, to time.Duration) {
	w.at(from, func() { w.replicas[i].connection++; w.LinkDown(w.now, i); w.flush() })
	w.at(to, func() { w.replicas[i].connection++; w.LinkUp(w.now, i, w.pong(i)); w.flush() })
}

func (w *world) freeze(i int, from, to time.Duration) {
	w.at(from, func() { w.replicas[i].frozenUntil = to })
}

func (w *world) refuse(i int, from, to time.Duration, code command.Code) {
	w.at(from, func() { w.replicas[i].refuses = code })
	w.at(to, func() { w.replicas[i].refuses = 0 })
}

// run plays the world until the given time, and then checks every answer
// against what the state machine did.
func (w *world) run(until time.Duration) {
	for w.now < until {
		if next := w.agenda[0]; next.at <= w.flushAt {
			heap.Pop(&w.agenda)
			w.now = next.at
			next.do()
		} else {
			w.now = w.flushAt
			w.flush()
		}
	}
	for _, r := range w.requests {
		runs := w.apply(get(r.key)).String()
		var truthful bool
		switch code := r.reply.Code(); {
		case r.reply == nil:
		case code == 0:
			truthful = runs == `"1"` && r.reply.String() == "1"
		case code == command.CodeUnknown:
			truthful = runs == `"1"` || runs == "nil"
		default:
			truthful = runs == "nil"
		}
		if !truthful {
			w.Fatalf("%s, offered at %v, was answered %v, and its counter is %s", r.key, r.at, r.reply, runs)
		}
	}
	if !w.Idle() || w.queue.InFlight() != 0 || w.queue.Len() != 0 {
		w.Fatalf("left over: %d bytes, %d in flight, %d queued", w.ledger.bytes, w.queue.InFlight(), w.queue.Len())
	}
}

func (w *world) flush() {
	out := w.Flush(w.now)
	if w.flushAt = out.Next; out.Next <= w.now {
		w.Fatalf("at %v the client asks to be woken at %v", w.now, out.Next)
	}
	for _, send := range out.Sends {
		commands, connection := bytes.Clone(send.Commands), w.replicas[send.Replica].connection
		w.travel(send.Replica, func() { w.propose(send.Replica, connection, commands) })
	}
	for _, i := range append(out.Questions, out.Pings...) {
		connection := w.replicas[i].connection
		w.travel(i, func() { w.tell(i, connection, func() { w.Pong(w.now, i, w.pong(i)) }) })
	}
	for _, answer := range out.Answers {
		if hear, ok := answer.Source.Owner.(func(submit.Pack)); ok {
			replies := bytes.Clone(answer.Replies)
			w.at(w.now, func() { hear(replies) })
			continue
		}
		for tag, reply, rest, ok := answer.Replies.Next(); ok; tag, reply, rest, ok = rest.Next() {
			r := &w.requests[tag]
			if r.reply != nil || answer.Source != &w.sources[int(tag)%len(w.sources)] {
				w.Fatalf("%s was answered twice, or on another source", r.key)
			}
			r.reply, r.answered = slices.Clone(reply), w.now
		}
	}
}

func (w *world) accident() bool { return w.random.Float64() < w.mischief }

func (w *world) jitterOf(most time.Duration) time.Duration {
	if w.inOrder {
		w.steps++ // the agenda keeps no order among equal times
		return w.steps
	}
	return time.Duration(w.random.Int64N(int64(most)))
}

// travel carries a message to or from a replica, once that is not frozen.
func (w *world) travel(i int, arrive func()) {
	delay := 100*time.Microsecond + w.jitterOf(100*time.Microsecond)
	switch {
	case w.accident():
		return
	case w.accident():
		delay += time.Duration(w.random.Int64N(int64(2 * time.Second)))
	}
	w.at(w.now+delay, func() { w.at(max(w.now, w.replicas[i].frozenUntil), arrive) })
}

func (w *world) tell(i, connection int, hear func()) {
	w.travel(i, func() {
		if w.replicas[i].connection == connection {
			hear()
			w.flush()
		}
	})
}

func (w *world) propose(i, connection int, commands submit.Pack) {
	var quick, hot submit.Pack
	refuses := w.replicas[i].refuses
	for tag, cmd, rest, ok := commands.Next(); ok; tag, cmd, rest, ok = rest.Next() {
		if err := command.Command(cmd).Validate(); err != nil {
			w.Fatal(err)
		}
		if op, _ := command.Command(cmd).Op(); bytes.HasPrefix(op.Key, []byte("hot")) {
			hot = hot.Append(tag, cmd)
		} else {
			quick = quick.Append(tag, cmd)
		}
		if refuses == 0 {
			w.busyUntil = max(w.busyUntil, w.now) + w.cost
		}
	}
	chosen, queued := w.now, max(w.busyUntil-w.now, 0)
	if refuses == 0 {
		chosen = max(w.busyUntil, w.replicas[i].stalledUntil) + w.replicas[i].slowness + ms + w.jitterOf(ms/2)
	}
	w.at(chosen, func() { w.decide(i, connection, quick, refuses, queued) })
	w.at(max(chosen, w.electedAt)+ms, func() { w.decide(i, connection, hot, refuses, queued) })
}

func (w *world) decide(i, connection int, commands submit.Pack, refuses command.Code, queued time.Duration) {
	var replies submit.Pack
	for tag, cmd, rest, ok := commands.Next(); ok; tag, cmd, rest, ok = rest.Next() {
		replies = replies.Append(tag, w.outcome(cmd, refuses))
	}
	if len(replies) == 0 {
		return
	}
	hear := func() {
		if !w.reportsNothing {
			w.HearQueued(i, queued)
		}
		w.Receive(w.now, i, replies)
	}
	if w.tell(i, connection, hear); w.accident() {
		w.tell(i, connection, hear)
	}
}

func (w *world) outcome(cmd command.Command, refuses command.Code) command.Reply {
	switch op, _ := cmd.Op(); {
	case refuses != 0:
		return failure(refuses)
	case bytes.HasPrefix(op.Key, []byte("new")):
		return failure(command.CodeOOM)
	case w.accident():
		return failure(refusals[w.random.IntN(len(refusals))])
	case w.accident():
		w.at(w.now+time.Duration(w.random.Int64N(int64(time.Second))), func() { w.apply(cmd) })
		return failure(command.CodeUnknown)
	}
	return w.apply(cmd)
}

func (w *world) apply(cmd command.Command) (reply command.Reply) {
	w.machine.Apply([]command.Command{cmd}, w.stamp(), func(_ int, r command.Reply) { reply = slices.Clone(r) })
	return reply
}

// tally sums up the requests offered in a span of time.
type tally struct {
	offered, failed, missed int // missed: failed, or slower than 20 ms
	longest                 time.Duration
}

func (w *world) tally(from, to time.Duration, prefix string) (t tally) {
	for _, r := range w.requests {
		if r.at < from || r.at >= to || r.key[:len(prefix)] != prefix {
			continue
		}
		t.offered++
		t.longest = max(t.longest, r.answered-r.at)
		if r.reply.Code() != 0 {
			t.failed++
		}
		if r.reply.Code() != 0 || r.answered-r.at > 20*ms {
			t.missed++
		}
	}
	return t
}

// extraCopies is the share of copies beyond one for each command.
func (w *world) extraCopies() float64 {
	return float64(w.stats.Hedges+w.stats.Reroutes+w.stats.Retries) / float64(w.queue.Offered())
}

type appointment struct {
	at time.Duration
	do func()
}

type agenda []appointment

func (a agenda) Len() int           { return len(a) }
func (a agenda) Less(i, j int) bool { return a[i].at < a[j].at }
func (a agenda) Swap(i, j int)      { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(x any)        { *a = append(*a, x.(appointment)) }

func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}
