package store

import (
	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// In format 8 a SET can drop a counter's holds without a step of time. A hold that opens at the same time then gives
// the new set the generation of the old one. The dropped holds are orphans: their records say that the counter owns
// them, so a machine that is loaded has them in its tree, while the machine that ran the SET does not.
//
// The saved state is the truth. But a log must replay with the answers that were given, so a machine takes a
// orphan back only where it could not go on without it, and takes all the others when format 9 comes into force.

// SetsWithoutStep reports that a SET takes no step, unless it names the moment of its expiry.
func (hs *Holds) SetsWithoutStep() bool { return hs.store.Format < format.Nine }

// GenerationAt names a set that begins at that time. Format 9 counts one further, since a
// key can still have the time at which a SET of format 8 dropped its holds.
func (hs *Holds) GenerationAt(now command.Time) uint64 {
	if hs.SetsWithoutStep() {
		return uint64(now) + 1
	}
	return uint64(now) + 2
}

// AdoptOrphan puts a hold that the counter owns in its tree, as a load would, unless that has a node for its end.
// From format 9 on only a draft can lack one.
func (hs *Holds) AdoptOrphan(c *record.Cell, h record.Hold) (wasOrphan bool) {
	if !hs.SetsWithoutStep() && !hs.store.isDraft || hs.store.Deadlines.HasEnd(c.Holds.Tree, h.Deadline) {
		return false
	}
	hs.store.Deadlines.Enter(&c.Holds, h)
	c.Balance = c.Balance.Sub(int128.Of(h.Amount))
	return true
}
