package draft

import (
	"bytes"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/eval"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/txn"
)

// Loader copies a machine's records into a draft.
type Loader struct {
	draft *Draft
	// LoadedAt is the latest time for which records were copied.
	LoadedAt    command.Time
	loadedBytes int
	loadedReads int
	standIns    standIns
	// unsummed has the keys whose advances the Load in hand has met. It leaves those of earlier Loads alone.
	unsummed []store.AdvanceKey
}

func newLoader(d *Draft) Loader {
	return Loader{draft: d, standIns: standIns{map[string]command.Time{}, map[[2]string]bool{}, map[store.AdvanceKey]advancesSeen{}}}
}

func (ld *Loader) begin() {
	ld.LoadedAt, ld.loadedBytes = 0, 0
	ld.loadedReads = 0
	clear(ld.standIns.endingAt)
	clear(ld.standIns.left)
	clear(ld.standIns.advances)
}

// Load copies the records of a command, for a Start with the same arguments. If the draft is full
// before it has them all, it returns those that it took to fill it.
//
// Holds are copied as they stand at one time, which for the first command is its own. A later
// command may run when one more has ended, and then its commit fails.
func (ld *Loader) Load(from *store.Store, reads eval.Reads, ticks int) (tooMany eval.Reads) {
	earliest := eval.TimeOfReads(from, reads, ld.draft.stamp) + command.Time(ticks)*txn.DraftStep
	ld.LoadedAt = max(ld.LoadedAt, earliest)
	ld.draft.M.Txn.Stamp = ld.LoadedAt
	ld.loadedReads += len(reads)
	defer ld.summarizeAdvances(from, reads)
	for i := range reads {
		switch op := &reads[i]; op.Kind {
		case command.KindExpectKey:
			ld.loadKey(from, op.Key, earliest)
		case command.KindExpectHold:
			ld.loadHold(from, op)
		case command.KindExpectID:
			ld.loadID(from, op.Key)
		}
		if ld.loadedBytes > MaxDraftBytes || ld.draft.Collections.loadedBytes > MaxDraftPagesBytes {
			return reads[:i+1]
		}
	}
	return nil
}

// loadKey is for a command that runs at that time or later.
func (ld *Loader) loadKey(from *store.Store, name []byte, earliest command.Time) {
	key := ld.draft.key(name)
	if ld.draft.M.Store.Get(key) != nil {
		return
	}
	var c record.Cell
	from.Hash(&from.PartKey, record.SpaceKeys, name)
	if from.Load(&c, &from.PartKey); c.Deadline() <= from.Clock {
		return
	}
	if c.Kind.IsOpaque() {
		if c.Deadline() <= earliest {
			c.Data = nil
		}
		from.CheckWhole(&from.PartKey)
		if ld.loadedBytes += len(c.Data); c.Kind == record.KindPaged {
			ld.draft.Collections.load(from, name, c.Data)
		}
		c.Data = ld.draft.keep(bytes.Clone(c.Data))
	}
	if c.Holds.Any() {
		ld.summarizeHolds(from, name, &c.Value)
	}
	ld.draft.M.Store.Put(&record.Cell{Value: c.Value, Key: key})
}

func (ld *Loader) loadID(from *store.Store, id []byte) {
	from.Hash(&from.PartKey, record.SpaceOnce, id)
	if b := from.Get(&from.PartKey); b != nil {
		ld.draft.M.Store.Hash(&ld.draft.M.Store.PartKey, record.SpaceOnce, id)
		ld.draft.M.Store.IDs.Put(&ld.draft.M.Store.PartKey, record.DecodeRemembered(b))
		ld.loadedBytes += len(b)
		ld.loadDraws(from, id, record.DecodeRemembered(b))
		ld.noteAdvances(record.DecodeRemembered(b))
	}
}

// enoughReads take a few milliseconds to copy.
const enoughReads = 8192

// HasCopiedEnough reports that the machine's other work should not wait for another Load.
func (ld *Loader) HasCopiedEnough() bool {
	return ld.draft.Collections.copiedBytes > MaxDraftBytes || ld.loadedReads >= enoughReads
}
