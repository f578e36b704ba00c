// Hold-back counts how many commands one pipelined connection completes in a
// round trip, under each way of keeping the order on a key. It is a model: all
// that is sent in one round is answered in it, and replies leave in order.
// Journal entry 18 has the results.
package main

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/order"
	"github.com/tallyhouse/tallyhouse/internal/quota"
)

const depth, total = 1024, 200_000

func main() {
	fmt.Println("keys                 stop at a conflict   gate   gate, writes ordered")
	for _, offset := range []float64{10_000, 100, 1} {
		commands := draw(offset)
		fmt.Printf("Zipf, offset %-7.0f %18.0f %6.0f %22.0f\n", offset,
			total/float64(stopAtConflict(commands)), total/float64(gated(commands, false)), total/float64(gated(commands, true)))
	}
}

// draw gives half debits, a quarter adds and a quarter reads. The smaller the
// offset, the hotter the hottest keys.
func draw(offset float64) []quota.Command {
	random := rand.New(rand.NewPCG(1, 2))
	keys := rand.NewZipf(random, 1.01, offset, 20_000_000)
	kinds := []quota.Kind{quota.KindDebit, quota.KindDebit, quota.KindAdd, quota.KindGet}
	commands := make([]quota.Command, total)
	for i := range commands {
		commands[i] = quota.Op{Kind: kinds[random.IntN(len(kinds))], Key: fmt.Append(nil, keys.Uint64()), N: 1}.Append(nil)
	}
	return commands
}

// stopAtConflict sends commands in order, up to the first that must wait.
func stopAtConflict(commands []quota.Command) (rounds int) {
	for ; len(commands) > 0; rounds++ {
		sent := 0
		for sent < min(depth, len(commands)) &&
			!slices.ContainsFunc(commands[:sent], func(c quota.Command) bool { return quota.Conflicts(c, commands[sent]) }) {
			sent++
		}
		commands = commands[sent:]
	}
	return rounds
}

func gated(commands []quota.Command, ordersWrites bool) (rounds int) {
	gate := order.Gate{OrdersWrites: ordersWrites}
	tickets, answered := make([]*order.Ticket, len(commands)), make([]bool, len(commands))
	var sent []uint64
	for head, tail := 0, 0; head < len(commands); rounds++ {
		for ; tail < min(head+depth, len(commands)); tail++ {
			var now bool
			if tickets[tail], now = gate.Admit(uint64(tail), commands[tail]); now {
				sent = append(sent, uint64(tail))
			}
		}
		for _, tag := range sent {
			gate.Done(tickets[tag])
			answered[tag] = true
		}
		sent = sent[:0]
		for tag, ok := gate.Release(); ok; tag, ok = gate.Release() {
			sent = append(sent, tag)
		}
		for head < tail && answered[head] {
			head++
		}
	}
	return rounds
}
