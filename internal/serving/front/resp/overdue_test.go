package resp

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant/usage"
)

func TestALoadersRepliesKeepComingWhileItsCommandsRun(t *testing.T) {
	// A command that waits for another should cost a round trip or two.
	const mostTrips = 4
	for name, ordersWrites := range map[string]bool{"edge": false, "replica": true} {
		t.Run(name, func(t *testing.T) {
			if trips := longestSilence(t, ordersWrites, "first", "second"); trips > 0 {
				t.Errorf("with no key used twice, %d round trips gave no reply", trips)
			}
			knownbug.Expect(t, "A deep pipeline can get no reply for seconds, while its later commands run.", func() error {
				if trips := longestSilence(t, ordersWrites, "hot", "hot"); trips > mostTrips {
					return fmt.Errorf("%d round trips in a row gave no reply", trips)
				}
				return nil
			})
		})
	}
}

// longestSilence fills a pipeline with a read, a write, and writes of other keys. A slow cluster takes them
// from a real queue, a few in each round trip. It returns the most round trips in a row that gave the client nothing.
func longestSilence(t *testing.T, ordersWrites bool, read, written string) (longest int) {
	const perTrip = 128
	p := &pipeline{sawError: func(*usage.Account, command.Reply) {}}
	p.budget, p.gate.OrdersWrites = &fixedBudget{p, 100 * maxReplyBytes}, ordersWrites
	add := func(kind command.Kind, key string) {
		p.add(command.Op{Kind: kind, Key: []byte(key), N: 1}.Append(nil), nil, false, 0)
	}
	add(command.KindGet, read)
	add(command.KindIncrBy, written)
	for p.depth() < DefaultLimits.MaxPipeline {
		add(command.KindIncrBy, fmt.Sprint(p.depth()))
	}

	queue := admit.New(admit.Config{Deadline: time.Second, Bytes: 1 << 20, Turn: perTrip, StartingCredit: perTrip})
	var source admit.Source
	for silent := 0; p.depth() > 0; p.out = p.out[:0] {
		ready, _ := p.takeReady()
		queue.Submit(0, &source, ready, submit.Terms{Deep: true})
		if queue.Len() == 0 {
			t.Fatalf("%d commands are stuck", p.depth())
		}
		for range min(perTrip, queue.Len()) {
			next, _ := queue.Next(0)
			queue.Take()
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
