// Hold-back counts how many commands one pipelined connection completes in a
// round trip, under each way of keeping the order on a key. It is a model: all
// that is sent in one round is answered in it, and replies leave in order.
// Journal entry 18 has the results.
package main

import (
	"fmt"
	"math/rand/v2"

	"github.com/tallyhouse/tallyhouse/internal/serving/order"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const depth, total = 1024, 200_000

func main() {
	fmt.Println("keys               stop at a shared key   gate   gate, writes ordered")
	for _, offset := range []float64{10_000, 100, 1} {
		commands := draw(offset)
		fmt.Printf("Zipf, offset %-7.0f %18.0f %6.0f %22.0f\n", offset,
			total/float64(stopAtSharedKey(commands)), total/float64(gated(commands, false)), total/float64(gated(commands, true)))
	}
}

// draw gives half debits, a quarter adds and a quarter reads. The smaller the
// offset, the hotter the hottest keys.
func draw(offset float64) []command.Command {
	random := rand.New(rand.NewPCG(1, 2))
	keys := rand.NewZipf(random, 1.01, offset, 20_000_000)
	kinds := []command.Kind{command.KindDebit, command.KindDebit, command.KindAdd, command.KindGet}
	commands := make([]command.Command, total)
	for i := range commands {
		commands[i] = command.Op{Kind: kinds[random.IntN(len(kinds))], Key: fmt.Append(nil, keys.Uint64()), N: 1}.Append(nil)
	}
	return commands
}

// stopAtSharedKey sends commands in order, up to the first that must wait.
func stopAtSharedKey(commands []command.Command) (rounds int) {
	for ; len(commands) > 0; rounds++ {
		sent := map[string]bool{}
		for len(sent) < depth && len(commands) > 0 {
			op, _ := commands[0].Op()
			if sent[string(op.Key)] {
				break
			}
			sent[string(op.Key)], commands = true, commands[1:]
		}
	}
	return rounds
}

func gated(commands []command.Command, ordersWrites bool) (rounds int) {
	gate := order.Gate{Backend: order.Backend{OrdersWrites: ordersWrites}}
	answered := make([]bool, len(commands))
	for head, tail := 0, 0; head < len(commands); rounds++ {
		for ; tail < min(head+depth, len(commands)); tail++ {
			gate.Admit(uint64(tail), commands[tail])
		}
		var sent []*order.Ticket
		for ticket := gate.Release(); ticket != nil; ticket = gate.Release() {
			sent = append(sent, ticket)
		}
		for _, ticket := range sent {
			for _, tag := range ticket.Tags() {
				answered[tag] = true
			}
			gate.Done(ticket)
		}
		for head < tail && answered[head] {
			head++
		}
	}
	return rounds
}
