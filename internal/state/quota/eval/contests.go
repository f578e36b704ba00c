package eval

import (
	"bytes"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/txn"
)

// Contests lists the keys on which other writes keep failing a commit.
//
// A commit needs its keys to stay as they are for a round trip, and a hot key never does: every
// replica proposes writes to it. But every replica also applies the commit that fails. If
// that insists, they all learn from it to hold those writes back, until a later run has succeeded.
//
// This is advice to proposers, and affects no command's result. A list is never changed, only
// replaced, so another goroutine may keep one.
type Contests struct {
	byKey []contest
	// ends is when the last of them does.
	ends command.Time
}

type contest struct {
	key []byte
	// One that is not won ends by itself. The writers then have the key for as long again.
	ends, rested command.Time
}

// maxContests keeps a list small enough to copy.
const maxContests = 256

// Any reports whether some key may be contested at that time.
func (c Contests) Any(now command.Time) bool { return now < c.ends }

// Empty reports that none is, at any time.
func (c Contests) Empty() bool { return len(c.byKey) == 0 }

// Has reports whether that key is.
func (c Contests) Has(key []byte, now command.Time) bool {
	i, found := searchContests(c.byKey, key)
	return found && now < c.byKey[i].ends
}

func searchContests(byKey []contest, key []byte) (i int, found bool) {
	return slices.BinarySearchFunc(byKey, key, func(c contest, key []byte) int { return bytes.Compare(c.key, key) })
}

func (cm *Committer) setContests(byKey []contest) {
	cm.Contests = Contests{byKey: byKey}
	for _, c := range byKey {
		cm.Contests.ends = max(cm.Contests.ends, c.ends)
	}
}

// beginContests follows a commit that has failed. It takes only the keys that were written meanwhile.
func (cm *Committer) beginContests(h *command.CommitHead, parts command.Parts) {
	if h.Insists == 0 {
		return
	}
	byKey := slices.DeleteFunc(slices.Clone(cm.Contests.byKey), func(c contest) bool { return c.rested <= h.Stamp })
	ends, rested := h.Stamp.PlusMs(h.Insists.Ms()), h.Stamp.PlusMs(2*h.Insists.Ms())
	for op := range parts.Ops {
		key, overtaken := cm.overtakenKey(h, op)
		if i, found := searchContests(byKey, key); overtaken && !found && len(byKey) < maxContests {
			byKey = slices.Insert(byKey, i, contest{bytes.Clone(key), ends, rested})
		}
	}
	cm.setContests(byKey)
}

// overtakenKey is wasOvertaken, but also takes changed books for a write to their key, which may be missing and so have no time.
func (cm *Committer) overtakenKey(h *command.CommitHead, op *command.Op) (key []byte, overtaken bool) {
	if key, isBooks := command.BooksOf(op.Key); isBooks && op.Kind == command.KindExpectID {
		return key, !cm.allows(op)
	}
	return op.Key, cm.wasOvertaken(h, op)
}

// wasOvertaken reports whether a part of a commit expects something of a key that another write has undone.
func (cm *Committer) wasOvertaken(h *command.CommitHead, op *command.Op) bool {
	if op.Kind != command.KindExpectKey && op.Kind != command.KindExpectHold {
		return false
	}
	var c record.Cell
	cm.txn.Fetch(&c, cm.store.Lookahead.KeyOf(op))
	return !h.Timeless && c.Last+txn.DraftStep > h.Stamp-h.Lead || !cm.allows(op)
}

// endContests is for a commit that succeeds.
func (cm *Committer) endContests(h *command.CommitHead, parts command.Parts) {
	if h.Insists == 0 || len(cm.Contests.byKey) == 0 {
		return
	}
	byKey := slices.Clone(cm.Contests.byKey)
	for op := range parts.Ops {
		if i, found := searchContests(byKey, op.Key); found && op.Kind == command.KindExpectKey {
			byKey = slices.Delete(byKey, i, i+1)
		}
	}
	cm.setContests(byKey)
}
