package backup

import (
	"bytes"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// heldCounters passes entries on. A counter with holds waits for them, since its entry leaves them in its balance.
type heldCounters struct {
	write   func(*entry.Entry) error
	waiting map[string]*entry.Entry
	// parts wait too, since a joint hold may come before its counters.
	parts []jointPart
	// longKeys has those with books, which may have no counter.
	longKeys map[record.KeyDigest][]byte
}

type jointPart struct {
	entry.HeldPart
	name []byte
}

func (h *heldCounters) add(e *entry.Entry) error {
	switch counter := h.waiting[string(e.Key)]; {
	case e.Kind == record.KindCounter && e.Generation != 0:
		kept := *e
		kept.Key = bytes.Clone(e.Key)
		h.waiting[string(e.Key)] = &kept
		return nil
	case e.Kind == record.KindHold && counter != nil:
		if e.Deadline <= counter.Time {
			return nil // it has come back already
		}
		counter.Balance = counter.Balance.Plus(-e.Amount)
	}
	return h.write(e)
}

func (h *heldCounters) noteJointHold(e *entry.Entry) {
	if key, isBooks := command.BooksOf(e.Key); isBooks && e.Kind == record.KindOnce && record.MayBeDigested(key) {
		h.longKeys[record.DigestOfKey(key)] = bytes.Clone(key)
	}
	for part := range e.HeldParts {
		part.Key = bytes.Clone(part.Key)
		h.parts = append(h.parts, jointPart{part, bytes.Clone(e.Key)})
	}
}

// finish writes all that waits, given the backup's clock, and which keys are wanted.
func (h *heldCounters) finish(clock command.Time, wanted func(key []byte) bool) error {
	for _, counter := range h.waiting {
		h.longKeys[record.DigestOfKey(counter.Key)] = counter.Key
	}
	for _, part := range h.parts {
		if part.Key == nil {
			part.Key = h.longKeys[part.Digest]
		}
		counter, amount := h.waiting[string(part.Key)], part.Advanced
		if part.Key == nil || part.Deadline <= clock || !wanted(part.Key) || counter != nil && part.Deadline <= counter.Time {
			continue
		}
		if counter != nil && counter.Generation == part.Generation {
			counter.Balance, amount = counter.Balance.Plus(-part.Amount), amount+part.Amount
		}
		if amount == 0 {
			continue
		}
		if err := h.write(&entry.Entry{Kind: record.KindHold, Key: part.Key, Hold: part.name, Deadline: part.Deadline, Amount: amount}); err != nil {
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
