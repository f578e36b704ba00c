package backup

import (
	"bytes"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// heldCounters passes entries on. A counter with holds waits for them, since its entry leaves them in its balance.
type heldCounters struct {
	write   func(*quota.Entry) error
	waiting map[string]*quota.Entry
	// parts wait too, since a joint hold may come before its counters.
	parts []jointPart
}

type jointPart struct {
	quota.HeldPart
	name []byte
}

func (h *heldCounters) add(e *quota.Entry) error {
	switch counter := h.waiting[string(e.Key)]; {
	case e.Kind == quota.EntryCounter && e.Generation != 0:
		kept := *e
		kept.Key = bytes.Clone(e.Key)
		h.waiting[string(e.Key)] = &kept
		return nil
	case e.Kind == quota.EntryHold && counter != nil:
		if e.Deadline <= counter.Time {
			return nil // it has come back already
		}
		counter.Balance = counter.Balance.Plus(-e.Amount)
	}
	return h.write(e)
}

func (h *heldCounters) noteJointHold(e *quota.Entry) {
	for part := range e.HeldParts {
		part.Key = bytes.Clone(part.Key)
		h.parts = append(h.parts, jointPart{part, bytes.Clone(e.Key)})
	}
}

// finish writes all that waits, given the backup's clock.
func (h *heldCounters) finish(clock command.Time) error {
	byDigest := map[quota.KeyDigest]*quota.Entry{}
	for _, counter := range h.waiting {
		byDigest[quota.DigestOfKey(counter.Key)] = counter
	}
	for _, part := range h.parts {
		counter := h.waiting[string(part.Key)]
		if part.Key == nil {
			counter = byDigest[part.Digest]
		}
		if counter == nil || counter.Generation != part.Generation || part.Deadline <= clock {
			continue
		}
		if err := h.add(&quota.Entry{Kind: quota.EntryHold, Key: counter.Key, Hold: part.name, Deadline: part.Deadline, Amount: part.Amount}); err != nil {
			return err
		}
	}
	for _, counter := range h.waiting {
		if err := h.write(counter); err != nil {
			return err
		}
	}
	return nil
}
