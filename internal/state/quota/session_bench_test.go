package quota

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
)

// BenchmarkNumbersOutOfOrder has an edge deal its numbers to five replicas, so many at a time, whose batches are unequally late.
func BenchmarkNumbersOutOfOrder(b *testing.B) {
	const replicas, perRound, lagRounds = 5, 320, 3
	for _, turn := range []uint64{1, 32} {
		b.Run(fmt.Sprint("turn=", turn), func(b *testing.B) {
			m := NewMachine(capacity.Config{Chunks: 16})
			defer m.Close()
			cmd, n := parse("add k 1"), command.Numbering{Session: command.NewSessionID(epoch, 1)}
			var log []byte
			var commands []command.Command
			var spent time.Duration
			for round := uint64(replicas * lagRounds); b.Loop(); round++ {
				log, commands = log[:0], commands[:0]
				for replica := range uint64(replicas) {
					first := (round - replica*lagRounds) * perRound
					for i := range uint64(perRound) {
						if start := len(log); i/turn%replicas == replica {
							n.Number, n.Acked = first+i+1, (round-replicas*lagRounds)*perRound
							log = command.AppendChained(log, cmd, n, nil)
							commands = append(commands, log[start:])
						}
					}
				}
				began := time.Now()
				m.Apply(commands, epoch, nil)
				if spent += time.Since(began); round%1000 == 0 {
					m.Barrier(epoch)
					m.Recycle(m.TakeChanges())
				}
			}
			b.ReportMetric(float64(spent)/float64(b.N*perRound), "ns/command")
		})
	}
}
