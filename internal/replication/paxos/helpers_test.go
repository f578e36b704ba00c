package paxos

import (
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Whole clusters are tested in package sim. The tests here are of the parts.

func commandOn(kind command.Kind, key string) command.Command {
	op := command.Op{Kind: kind, Key: []byte(key)}
	if kind != command.KindGet {
		op.N = 1
	}
	return op.Append(nil)
}

func batchOf(kind BatchKind, commands ...command.Command) *Batch {
	var d BatchBuilder
	for _, c := range commands {
		d.Add(c)
	}
	return d.finish(Batch{Lane: LaneID{1, 1 << 32}, Position: 2, Kind: kind, Stamp: 7}, newDecoder())
}

// testCommands are the store's, whose conflicts a second definition can check.
type testCommands struct{}

func (testCommands) Describe(cmd []byte, keys *Keys) (weight int, err error) {
	touches, err := command.Command(cmd).ValidTouches(nil)
	for _, t := range touches {
		keys.Use(t.Key, map[command.Mode]Mode{command.ModeRead: Read, command.ModeAdd: Add, command.ModeWrite: Write}[t.Mode])
	}
	return len(cmd), err
}

func newDecoder() *Decoder { return &Decoder{Commands: testCommands{}} }

var unlimited = Capacity{GroupBytes: math.MaxInt, LogBytes: math.MaxInt}

func newTestNode(id int, cover Cover) *Node {
	n := New(Config{
		ID: id, Replicas: 3, Commands: testCommands{}, LaneBytes: 1 << 20,
		Timeouts: timeouts.Protocol{Heartbeat: 10 * time.Millisecond, Dead: 30 * time.Millisecond},
		Rand:     rand.New(rand.NewPCG(1, uint64(id))),
	}, cover)
	n.Allow(unlimited)
	return n
}

func replay(n *Node, group []byte) error {
	for _, err := range n.Replay(0, group) {
		if err != nil {
			return err
		}
	}
	return nil
}

// learnAll counts the commands that it learns.
func learnAll(n *Node) (commands int) {
	var all []Chosen
	for learned, ok := n.LearnOrdered(); ok; learned, ok = n.LearnOrdered() {
		all = append(all, learned.Commands...)
	}
	for _, c := range slices.AppendSeq(all, n.LearnFast()) {
		commands += len(slices.Collect(c.Commands.All()))
	}
	return commands
}

// recording is what three replicas produce as they found a cluster and run a
// few commands: real input for the fuzzers to start from.
type recording struct {
	frames, covers [][]byte
	// log is the first replica's groups, end to end.
	log []byte
}

func record(t testing.TB) (r recording) {
	var nodes [3]*Node
	for id := range nodes {
		nodes[id] = newTestNode(id, Cover{})
		if err := replay(nodes[id], Founding()); err != nil {
			t.Fatal(err)
		}
		nodes[id].Start(0, 0)
	}
	r.log = Founding()
	for now := time.Duration(0); nodes[0].Base() < 8; now += 5 * time.Millisecond {
		if now > time.Minute {
			t.Fatal("the cluster makes no progress")
		}
		for _, n := range nodes {
			r.turn(t, now, n, nodes[:])
		}
	}
	r.covers = append(r.covers, Cover{}.Encode(), nodes[0].Cover().Encode())
	return r
}

func (r *recording) turn(t testing.TB, now time.Duration, n *Node, all []*Node) {
	if n.Tick(now); n.CanPropose() {
		var d BatchBuilder
		d.Add(commandOn(command.KindDebit, "hot"))
		d.Add(commandOn(command.KindAdd, "usage"))
		n.Propose(&d, int64(now))
	}
	n.Flush()
	if group := n.Seal(nil, func(at uint64, size int) uint64 { return at + uint64(size) }); group != nil {
		if n.Synced(); n.cfg.ID == 0 {
			r.log = append(r.log, group...)
		}
	}
	learnAll(n)
	for to, peer := range all {
		if data, ok := n.Outbox(nil, to); ok {
			frame, err := newDecoder().Frame(data)
			if err != nil {
				t.Fatal(err)
			}
			peer.Step(now, n.cfg.ID, frame)
			r.frames = append(r.frames, data)
		}
	}
}

// requireFrugal fails if parse allocates out of proportion to its input.
func requireFrugal(t *testing.T, input []byte, parse func()) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	parse()
	runtime.ReadMemStats(&after)
	if used := after.TotalAlloc - before.TotalAlloc; used > 256*uint64(len(input))+1<<20 {
		t.Fatalf("%d bytes of input took %d bytes of memory", len(input), used)
	}
}
