package paxos_test

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
)

// The state machine is a set of notebooks. The command "name:text" appends to one, so
// two commands conflict if they name the same notebook.
type notebooks map[string]string

func (notebooks) Describe(command []byte, keys *paxos.Keys) (weight int, err error) {
	name, _, _ := bytes.Cut(command, []byte(":"))
	keys.Use(name, paxos.Write)
	return 0, nil
}

const replicas = 5

type replica struct {
	id    int
	node  *paxos.Node
	state notebooks
}

// timeAt is the time of day, on which these replicas agree.
func timeAt(now time.Duration) int64 { return int64(12*time.Hour + now) }

func found(id int) *replica {
	r := &replica{id: id, state: notebooks{}}
	r.node = paxos.New(paxos.Config{
		ID: id, Replicas: replicas, Commands: r.state, LaneBytes: 1 << 20, FoundingFormat: format.Eight, Rand: rand.New(rand.NewPCG(1, uint64(id))),
		Timeouts: timeouts.Protocol{Heartbeat: 10 * time.Millisecond, Dead: 50 * time.Millisecond, CoordinatorSilent: 50 * time.Millisecond},
	}, paxos.Cover{})
	r.node.Allow(paxos.Capacity{GroupBytes: math.MaxInt, LogBytes: math.MaxInt})
	for range r.node.Replay(0, paxos.Founding()) { // a restart would replay its whole log, and apply what that yields
	}
	r.node.Start(0, 0)
	return r
}

// turn does all that a replica can do at one moment, and returns the frames that it sends.
func (r *replica) turn(now time.Duration) map[int][]byte {
	r.node.Tick(now)
	r.node.SetTime(paxos.Time{Own: timeAt(now), Cluster: timeAt(now)})
	r.node.Flush()
	if group := r.node.Seal(nil, func(at uint64, size int) uint64 { return at + uint64(size) }); group != nil {
		r.node.Synced() // a real replica would first write the group to its disk
		r.node.Flush()
	}
	frames := map[int][]byte{}
	for to := range replicas {
		if frame, ok := r.node.Outbox(nil, to); ok {
			frames[to] = frame
		}
	}
	for learned, ok := r.node.LearnOrdered(); ok; learned, ok = r.node.LearnOrdered() {
		for _, chosen := range learned.Commands {
			r.apply(chosen, "classic")
		}
	}
	for chosen := range r.node.LearnFast() {
		r.apply(chosen, "fast")
	}
	return frames
}

func (r *replica) apply(chosen paxos.Chosen, path string) {
	for i := range chosen.Commands.All() {
		name, text, _ := bytes.Cut(chosen.Batch.Command(i), []byte(":"))
		if r.state[string(name)] += string(text); chosen.Batch.Lane.Replica == r.id {
			fmt.Printf("%s, by the %s path\n", chosen.Batch.Command(i), path)
		}
	}
}

func Example() {
	var cluster []*replica
	for id := range replicas {
		cluster = append(cluster, found(id))
	}
	decoder, now := paxos.Decoder{Commands: notebooks{}}, time.Duration(0)
	run := func(d time.Duration) { // every message takes a millisecond
		for end := now + d; now < end; now += time.Millisecond {
			var sent []map[int][]byte
			for _, r := range cluster {
				sent = append(sent, r.turn(now))
			}
			for from, frames := range sent {
				for to, data := range frames {
					frame, _ := decoder.Frame(data)
					cluster[to].node.Step(now, from, frame)
				}
			}
		}
	}
	run(time.Second) // they elect a coordinator, and join

	// Three of them propose a command at the same moment. The first two conflict, so only the one
	// that most acceptors hear first can be clean.
	for id, command := range []string{"diary:a", "diary:b", "ledger:c"} {
		var builder paxos.BatchBuilder
		builder.Add([]byte(command))
		cluster[id].node.Propose(&builder, timeAt(now))
	}
	run(10 * time.Millisecond)
	for _, r := range cluster {
		fmt.Println(r.state)
	}
	// Output:
	// diary:a, by the fast path
	// ledger:c, by the fast path
	// diary:b, by the classic path
	// map[diary:ab ledger:c]
	// map[diary:ab ledger:c]
	// map[diary:ab ledger:c]
	// map[diary:ab ledger:c]
	// map[diary:ab ledger:c]
}
