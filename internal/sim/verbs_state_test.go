package sim

import (
	"bytes"
	"fmt"

	"github.com/tallyhouse/tallyhouse/internal/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/disk"
	"github.com/tallyhouse/tallyhouse/internal/paxos"
	"github.com/tallyhouse/tallyhouse/internal/quota"
)

// newestOn opens the newest snapshot on a copy of a machine's disk, if it has one.
func newestOn(m *machine) *checkpoint.Snapshot { return must(checkpoint.Open(m.disk.Clone())).Newest() }

// valueIn reads a key from a snapshot, by way of a state machine of its own.
func (s *story) valueIn(snapshot *checkpoint.Snapshot, key string) (value string) {
	machine := quota.NewMachine(s.bounds().Machine)
	defer machine.Close()
	machine.SetSeed(must(paxos.ParseCover(snapshot.Cover)).Identity.Seed)
	for i := range snapshot.Digests {
		must(0, machine.Load(i, must(checkpoint.Unpack(nil, must(snapshot.Packed(i))))))
	}
	machine.Apply([]quota.Command{get(key).command}, epoch, func(_ int, r quota.Reply) { value = r.String() })
	return value
}

// saved prints a key as each replica's newest checkpoint has it. Their covers
// must be the same, byte for byte.
func (s *story) saved(words []string) {
	s.runFor(heartbeat)
	first := newestOn(s.machines[0])
	s.report(func(m *machine) string {
		snapshot := newestOn(m)
		if !bytes.Equal(snapshot.Cover, first.Cover) {
			return "another cover"
		}
		return fmt.Sprintf("the checkpoint has %s = %s", words[0], s.valueIn(snapshot, words[0]))
	})
}

// badMemory stands between a Node and its state machine, in the oracle's place.
// It flips a bit in the amount of the next command.
type badMemory struct {
	w    *world
	done bool
}

func miscount(m *machine) { m.process.node.Observer = &badMemory{w: m.w} }

func (b *badMemory) Applied(batch *paxos.Batch, _ paxos.Bits, _ bool) {
	if c := batch.Command(0); !b.done {
		b.done = true
		c[len(c)-1] ^= 16
	}
}

func (*badMemory) Resumed(uint64)               {}
func (*badMemory) Capturing(uint64)             {}
func (*badMemory) Passed(uint64, paxos.Barrier) {}
func (*badMemory) Saved(_, _ uint64)            {}

// evidence says who has kept the manifest of a checkpoint that differed.
func (s *story) evidence([]string) {
	s.report(func(m *machine) string {
		data, err := disk.ReadChecked(m.disk, "diverged")
		if err != nil {
			return "no evidence"
		}
		manifest := must(checkpoint.ParseManifest(data))
		return fmt.Sprint("evidence; its digest differs: ", manifest.Digest() != s.oracle.digests[manifest.ID])
	})
}

func (s *story) nameCoordinator([]string) {
	s.printf("there is a coordinator: %v", s.coordinator() != nil)
}
