package sim

import (
	"bytes"
	"fmt"

	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// valueIn reads a key from a saved state, by way of a state machine of its own.
func (s *story) valueIn(store *checkpoint.Store, key string) (value string) {
	machine := quota.NewMachine(s.bounds().Machine)
	defer machine.Close()
	machine.SetSecrets(must(paxos.ParseCover(store.View().Head.Cover)).Identity.Secrets)
	must(0, store.Load(machine, s.machines[0].process.Each))
	machine.Apply([]command.Command{get(key).command}, epoch, func(_ int, r command.Reply) { value = r.String() })
	return value
}

// saved prints a key as each replica's newest cut has it. Their covers must be
// the same, byte for byte.
func (s *story) saved(words []string) {
	s.runFor(heartbeat)
	first := storeOn(s.machines[0])
	s.report(func(m *machine) string {
		store := storeOn(m)
		if !bytes.Equal(store.View().Head.Cover, first.View().Head.Cover) {
			return "another cover"
		}
		return fmt.Sprintf("the checkpoint has %s = %s", words[0], s.valueIn(store, words[0]))
	})
}

// badMemory stands between a Node and its state machine, behind the oracle.
// It flips a bit in the amount of the next command.
type badMemory struct {
	observer
	done bool
}

func miscount(m *machine) {
	m.w.memoryFailed, m.process.observer = true, &badMemory{observer: m.process.observer}
}

func (b *badMemory) applying(chosen paxos.Chosen, fast bool) {
	b.observer.applying(chosen, fast)
	if c := chosen.Batch.Command(0); !b.done {
		b.done = true
		c[len(c)-1] ^= 16
	}
}

func (b *badMemory) merged(base, digest uint64) {
	if !b.done {
		b.observer.merged(base, digest)
	}
}

// evidence says who has kept the digests of a checkpoint that differed.
func (s *story) evidence([]string) {
	s.report(func(m *machine) string {
		data, err := disk.ReadChecked(m.disk, "diverged")
		if err != nil {
			return "no evidence"
		}
		var id, digest uint64
		must(fmt.Sscanf(string(data), "checkpoint %d\ndigest %x", &id, &digest))
		return fmt.Sprint("evidence; its digest differs: ", digest != s.oracle.digests[id])
	})
}

func (s *story) nameCoordinator([]string) {
	s.printf("there is a coordinator: %v", s.coordinator() != nil)
}
