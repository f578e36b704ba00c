package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// BenchmarkVoting has five Nodes choose a workload's commands, with no sockets, disks or machines. Each proposes
// a batch in each step, and a message takes a step. It reports what one of them spends on a command and sends
// of it, on average. The proposer's decoding is left out, since admission needs that anyway.
func BenchmarkVoting(b *testing.B) {
	for _, name := range []string{"norrland", "metered", "calls"} {
		for _, f := range []format.Number{format.Nine, format.Ten} {
			for _, size := range []int{batchCommands, 5 * batchCommands} {
				b.Run(fmt.Sprintf("%s/format=%d/batch=%d", name, f, size), func(b *testing.B) {
					c := newVoters(b, f, drawBatches(b, name, size))
					for b.Loop() {
						c.step()
					}
					commands := float64(b.N * proposers * size)
					b.ReportMetric(float64(c.busy)/proposers/commands, "ns/op")
					b.ReportMetric(float64(c.sentBytes)/(proposers-1)/commands, "sent-bytes")
					b.ReportMetric(float64(c.loggedBytes)/proposers/commands, "logged-bytes")
					b.ReportMetric(float64(c.fast)/commands, "fast")
				})
			}
		}
	}
}

func drawBatches(b *testing.B, name string, size int) (batches [][]command.Command) {
	r := newReplay(b, name)
	defer r.executor.Close()
	for range 500 {
		var batch []command.Command
		for len(batch) < size {
			r.now += batchCommands * command.Second / command.Time(r.perSecond)
			r.source.SetTime(int64(r.now))
			batch = append(batch, r.batch()...)
		}
		batches = append(batches, batch)
	}
	return batches
}

type voters struct {
	b       *testing.B
	all     [proposers]voter
	batches [][]command.Command
	drawn   int
	now     time.Duration

	busy                         time.Duration
	sentBytes, loggedBytes, fast int
}

type voter struct {
	*paxos.Node
	decoder   *paxos.Decoder
	conflicts propose.Conflicts
	builder   paxos.BatchBuilder
	decoded   [paxos.MaxBatchCommands]command.Decoded
	// frames are by their receivers.
	frames   [proposers][]byte
	group    []byte
	commands []command.Command
}

func newVoters(b *testing.B, f format.Number, batches [][]command.Command) *voters {
	c := &voters{b: b}
	for id := range c.all {
		v, key := &c.all[id], keyed.Random()
		v.decoder, v.Node = propose.NewDecoder(key), paxos.New(paxos.Config{
			ID: id, Replicas: proposers, Commands: new(propose.Conflicts), LaneBytes: 8 << 20, FoundingFormat: f, Timeouts: timeouts.Defaults(0),
			HashKey: key, Secret: keyed.Random(), Rand: rand.New(rand.NewPCG(1, uint64(id))),
		}, paxos.Cover{})
		v.Allow(paxos.Capacity{GroupBytes: math.MaxInt, LogBytes: math.MaxInt})
		for range v.Replay(0, paxos.Founding()) {
		}
		v.Start(0, 0)
	}
	for c.now < 2*time.Second {
		c.step()
	}
	c.batches, c.busy, c.sentBytes, c.loggedBytes = batches, 0, 0, 0
	return c
}

func (c *voters) step() {
	c.now += 500 * time.Microsecond
	var inboxes [proposers][proposers][]byte
	for from := range c.all {
		for to, frame := range c.all[from].frames {
			inboxes[to][from], c.sentBytes = slices.Clone(frame), c.sentBytes+len(frame)
		}
	}
	for id := range c.all {
		v, batch := &c.all[id], []command.Command(nil)
		if c.batches != nil {
			batch, c.drawn = c.batches[c.drawn%len(c.batches)], c.drawn+1
		}
		for i, cmd := range batch {
			v.decoded[i].Decode(cmd)
		}
		c.busy += timed(func() { c.turn(v, inboxes[id][:], batch) })
	}
}

func (c *voters) turn(v *voter, inbox [][]byte, batch []command.Command) {
	stamp := int64(time.Hour + c.now)
	v.SetTime(paxos.Time{Own: stamp, Cluster: stamp})
	for from, data := range inbox {
		if len(data) > 0 {
			frame, err := v.decoder.Frame(data)
			if err != nil {
				c.b.Fatal(err)
			}
			v.Step(c.now, from, frame)
		}
	}
	if v.Tick(c.now); batch != nil {
		v.Begin(&v.builder)
		for i, cmd := range batch {
			v.conflicts.Add(&v.builder, cmd, &v.decoded[i])
		}
		v.Propose(&v.builder, stamp)
	}
	v.Flush()
	if group := v.Seal(v.group, func(at uint64, size int) uint64 { return at + uint64(size) }); group != nil {
		v.group, c.loggedBytes = group, c.loggedBytes+len(group)
		v.Synced()
		v.Flush()
	}
	for to := range v.frames {
		v.frames[to], _ = v.Outbox(v.frames[to][:0], to)
	}
	for learned, ok := v.LearnOrdered(); ok; learned, ok = v.LearnOrdered() {
		for _, chosen := range learned.Commands {
			v.commands, _ = paxos.AppendCommands(v.commands[:0], chosen)
		}
	}
	for chosen := range v.LearnFast() {
		v.commands, _ = paxos.AppendCommands(v.commands[:0], chosen)
		c.fast += len(v.commands)
	}
}
