package quota

import (
	"math"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A caller that gets no reply sends its reserve again, does its work and settles. The first try may
// still be on its way, and must not open the hold again. So settling does not remove a hold's record,
// but turns it into a tombstone, and a reserve that finds one is refused.
//
// A settle that finds no hold leaves one too, since the caller may have given up on its reserve: see findSettle.
//
// A tombstone takes the room that its hold had, so settling that never needs any. It belongs to no set
// of holds, so it stays when its counter is deleted or expires. It ends by the agreed clock alone,
// which also tells when a try is too late to run (see isHeldUp). So however long that clock stands
// still in an outage, a stranded try either finds the tombstone or does not run.

// tombstoneLife outlasts every try that reached the store before the settling. Such a try is stamped within
// one grace, and runs within idGrace - clockAge of its stamp. That leaves clockAge for stamps that disagree.
const tombstoneLife = 2 * command.Grace

// closedGeneration marks a tombstone. It is beyond latestTime, so no set of holds has it.
const closedGeneration = math.MaxUint64

func tombstone(deadline command.Time) hold {
	return hold{deadline: deadline, generation: closedGeneration}
}

func (h hold) isTombstone() bool { return h.generation == closedGeneration }

// isClosed reports whether the record is a tombstone that still counts at that agreed clock.
func (h hold) isClosed(clock command.Time) bool { return h.isTombstone() && h.deadline > clock }

const textClosedHold = "the hold was settled already; give each hold a new name"

func appendClosedHold(dst []byte) command.Reply {
	return command.AppendError(dst, command.CodeErr, textClosedHold)
}

// findSettle is for a Finding. A tombstone without a hold needs room, and leaves the margin for small growth to others.
// Where there is none the settle is refused, since its reply would say that the name is closed.
func (ks *finder) findSettle(op *command.Op, most need) found {
	record := ks.holdKeyOf(op)
	if b := ks.table.Get(record); ks.rules.leavesUnknownHoldsOpen || b != nil && ks.takesRoom(op.Key, decodeHold(b)) {
		return found{prepaidBytes: int32(opGrowth(op).MemoryBytes), unnumbered: true}
	}
	return found{need: ks.orCrowded(min(most, needLargeGrowth), record, op.Key, holdBytes), unnumbered: true}
}

// takesRoom reports that no replica can have swept a hold's record.
func (ks *finder) takesRoom(key []byte, h hold) bool {
	owner := ks.valueOf(key)
	return h.isClosed(ks.clock) || owner.owns(h, ks.clock)
}
