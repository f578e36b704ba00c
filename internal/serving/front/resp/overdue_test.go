package resp

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/admittest"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestALoadersRepliesKeepComingWhileItsCommandsRun(t *testing.T) {
	// A command that waits for another should cost a round trip or two.
	const mostTrips = 4
	for name, ordersWrites := range map[string]bool{"edge": false, "replica": true} {
		t.Run(name, func(t *testing.T) {
			if trips := longestSilence(t, ordersWrites, "first", "second"); trips > 0 {
				t.Errorf("with no key used twice, %d round trips gave no reply", trips)
			}
			if trips := longestSilence(t, ordersWrites, "hot", "hot"); trips > mostTrips {
				t.Errorf("%d round trips in a row gave no reply", trips)
			}
		})
	}
}

// longestSilence fills a pipeline with a read, a write, and writes of other keys. A slow cluster takes them
// from a real queue, a few in each round trip. It returns the most round trips in a row that gave the client nothing.
func longestSilence(t *testing.T, ordersWrites bool, read, written string) (longest int) {
	const perTrip, trip = 128, 150 * time.Millisecond
	p := &pipeline{sawError: func(command.Command, command.Reply) {}}
	p.budget, p.gate.OrdersWrites = &fixedBudget{p, 100 * maxReplyBytes}, ordersWrites
	add := func(kind command.Kind, key string) {
		p.add(command.Op{Kind: kind, Key: []byte(key), N: 1}.Append(nil), false, dates{})
	}
	add(command.KindGet, read)
	add(command.KindIncrBy, written)
	for p.depth() < DefaultLimits.MaxPipeline {
		add(command.KindIncrBy, fmt.Sprint(p.depth()))
	}

	queue := admit.New(admit.Config{Deadline: time.Second, Bytes: 1 << 20, Turn: perTrip, StartingCredit: perTrip})
	var source admit.Source
	for silent, now := 0, time.Duration(0); p.depth() > 0; p.out, now = p.out[:0], now+trip {
		ready, _ := p.takeReady()
		queue.Submit(now, &source, ready, submit.Terms{Patient: true, Ranked: true})
		queue.Tend(now, admit.Overloaded)
		if queue.Len() == 0 {
			t.Fatalf("%d commands are stuck", p.depth())
		}
		for range min(perTrip, queue.Len()) {
			next, _ := admittest.Take(queue, now)
			queue.Reply(next.Source, next.Tag, command.AppendInt(nil, 1))
		}
		queue.Deliver(func(_ *admit.Source, replies submit.Pack) { p.completeAll(replies) })
		if silent++; len(p.out) > 0 {
			silent = 0
		}
		longest = max(longest, silent)
	}
	return longest
}

// A replica's gate lets a write go as soon as those before it are queued, so sorting that queue must not part them.
func TestAPipelineKeepsItsOrderInAQueueThatIsSorted(t *testing.T) {
	random, serial, store := rand.New(rand.NewPCG(1, 2)), submittest.New(submittest.Options{}), submittest.New(submittest.Options{})
	keys := rand.NewZipf(random, 1.1, 5, 2000)
	op := func(kind command.Kind) command.Command {
		return command.Op{Kind: kind, Key: fmt.Append(nil, keys.Uint64()), N: 1 + random.Int64N(9)}.Append(nil)
	}
	p := &pipeline{sawError: func(command.Command, command.Reply) {}}
	p.budget, p.gate.OrdersWrites = &fixedBudget{p, 100 * maxReplyBytes}, true
	var want []byte
	for p.depth() < DefaultLimits.MaxPipeline {
		cmd := op([]command.Kind{command.KindAdd, command.KindIncrBy, command.KindIncrBy}[random.IntN(3)])
		if random.IntN(5) == 0 {
			cmd = slices.Concat(command.AppendGroup(nil, command.KindAll, 2), op(command.KindDebit), op(command.KindDebit))
		}
		p.add(cmd, false, dates{})
		want = appendReply(want, serial.Do(cmd), false)
	}
	queue := admit.New(admit.Config{Deadline: time.Second, Bytes: 1 << 20, Turn: 1, StartingCredit: 1})
	var source admit.Source
	for now := time.Duration(0); p.depth() > 0; now += 300 * time.Millisecond {
		ready, _ := p.takeReady()
		queue.Submit(now, &source, ready, submit.Terms{Patient: true, Ranked: true})
		queue.Tend(now, admit.Overloaded)
		for range min(64, queue.Len()) {
			next, _ := admittest.Take(queue, now)
			queue.Reply(next.Source, next.Tag, store.Do(next.Body))
		}
		queue.Deliver(func(_ *admit.Source, replies submit.Pack) { p.completeAll(replies) })
	}
	if string(p.out) != string(want) || queue.Bytes() != 0 {
		t.Errorf("the replies differ from those of one command at a time, or the queue still counts %d bytes", queue.Bytes())
	}
}
