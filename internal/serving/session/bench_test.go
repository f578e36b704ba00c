package session

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// mixedPacks has limits, ids and checks of four budgets, on long and skewed keys.
func mixedPacks(packs, commands int) (all []submit.Pack) {
	random := rand.New(rand.NewPCG(1, 2))
	zipf := rand.NewZipf(random, 1.1, 1, 1<<20)
	op := func(kind command.Kind) command.Command {
		return command.Op{Kind: kind, Key: fmt.Appendf(nil, "%d:%046d", kind, zipf.Uint64()), N: 1, Limit: 9000, PeriodMs: 1000}.Append(nil)
	}
	for range packs {
		var pack submit.Pack
		for tag := range uint64(commands) {
			cmd := op(command.KindTake)
			switch random.IntN(7) {
			case 0:
				cmd = slices.Concat(command.AppendGroup(nil, command.KindAll, 4), op(command.KindDebit), op(command.KindDebit), op(command.KindDebit), op(command.KindDebit))
			case 1:
				cmd = append(command.AppendOnce(nil, fmt.Append(nil, random.Uint64()), 1000), op(command.KindDebit)...)
			}
			pack = pack.Append(tag, cmd)
		}
		all = append(all, pack)
	}
	return all
}

// BenchmarkBusyEdge has connections send 400,000 commands a second, which are answered 5 ms later.
func BenchmarkBusyEdge(b *testing.B) {
	const perRound, roundsInFlight, round = 128, 16, 320 * time.Microsecond
	for _, load := range []struct {
		name               string
		sources, perSource int
		ordered            bool
	}{{"unordered", 16, perRound, false}, {"ordered", 16, perRound, true}, {"short runs", 16, 4, true}, {"lone", 40_000, 1, true}} {
		b.Run(load.name, func(b *testing.B) {
			c, packs := New(Config{Replicas: 5}), mixedPacks(8192/load.perSource, load.perSource)
			for i := range 5 {
				c.LinkUp(0, i, Pong{Clock: epoch, Ready: true, Format: format.Nine})
			}
			sources, random := make([]*Source, load.sources), rand.New(rand.NewPCG(3, 4))
			for i := range sources {
				sources[i] = new(Source)
			}
			random.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
			var replies [roundsInFlight][5]submit.Pack
			b.ReportAllocs()
			for i, sent, now := 0, 0, time.Duration(0); b.Loop(); i, now = i+1, now+round {
				due := &replies[i%roundsInFlight]
				for replica := range due {
					c.Receive(now, replica, due[replica])
					due[replica] = due[replica][:0]
				}
				for range perRound / load.perSource {
					c.Lend(now, sources[sent%len(sources)], packs[sent%len(packs)], submit.Terms{Ordered: load.ordered})
					sent++
				}
				out := c.Flush(now)
				for _, send := range out.Sends {
					for tag, _, rest, more := send.Commands.Next(); more; tag, _, rest, more = rest.Next() {
						due[send.Replica] = due[send.Replica].Append(tag, ok)
					}
				}
				for _, pinged := range [][]int{out.Questions, out.Pings} {
					for _, replica := range pinged {
						c.Pong(now, replica, Pong{Clock: epoch.Add(now), Ready: true, Format: format.Nine})
					}
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(max(c.Verdicts(), 1)), "ns/command")
		})
	}
}
