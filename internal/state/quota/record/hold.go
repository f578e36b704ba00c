package record

import (
	"math"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/deadlines"
)

// Each hold of TH.RESERVE is a record of its own, named by its key and its name, so a key
// with a million holds is spread over all chunks like anything else.
//
// The counter itself has only a HoldSet. With it, any number of holds lapse or
// are dropped in one cheap step; their records are left for the sweeper.
type HoldSet struct {
	// Generation is on the records of the holds that belong to this set. It follows
	// from the time at which the set's first hold was opened, so it is the same on every replica.
	Generation uint64
	// Tree has the amounts by deadline.
	deadlines.Tree
	// Borrowed means that a hold of format 8 has taken the counter below zero, against an allowance or an overdraft.
	Borrowed bool
	// No deadline in the tree comes before Soonest. So most commands need not look at it.
	Soonest command.Time
}

// borrowedBit is free in a generation, which is a time.
const borrowedBit = 1 << 63

// Word is how a set's generation and borrowed are stored.
func (s *HoldSet) Word() uint64 { return s.Generation | uint64(OneIf(s.Borrowed))*borrowedBit }

func SplitHoldsWord(word uint64) (generation uint64, borrowed bool) {
	return word &^ borrowedBit, word&borrowedBit != 0
}

// Hold is the value of a hold's record, which may be a tombstone.
type Hold struct {
	Deadline   command.Time
	Amount     int64
	Generation uint64
}

const HoldBytes = 24

func DecodeHold(b []byte) Hold {
	return Hold{command.Time(Le.Uint64(b)), int64(Le.Uint64(b[8:])), Le.Uint64(b[16:])}
}

func (h Hold) Encode(b []byte) {
	Le.PutUint64(b, uint64(h.Deadline))
	Le.PutUint64(b[8:], uint64(h.Amount))
	Le.PutUint64(b[16:], h.Generation)
}

func AppendHoldName(dst, key, name []byte) []byte {
	return append(command.AppendBytes(dst, key), name...)
}

// SplitHoldName also finds the key of a page.
func SplitHoldName(both []byte) (key, name []byte) {
	if IsPageName(both) {
		return both[PageNameBytes:], nil
	}
	r := command.NewReader(both)
	return r.Bytes(), r.Rest()
}

// Owns reports whether the hold belongs to v, and both still stand at the given time.
func (v *Value) Owns(h Hold, at command.Time) bool {
	return h.Generation == v.Holds.Generation && h.Deadline > at && v.Deadline() > at
}

// A caller that gets no reply sends its reserve again, does its work and settles. The first try may
// still be on its way, and must not open the hold again. So settling does not remove a hold's record,
// but turns it into a tombstone, and a reserve that finds one is refused.
//
// A settle that finds no hold leaves one too, since the caller may have given up on its reserve: see findSettle.
//
// A tombstone takes the room that its hold had, so settling that never needs any. It belongs to no set
// of holds, so it stays when its counter is deleted or expires. It ends by the agreed clock alone,
// which also tells when a try is too late to run (see IsHeldUp). So however long that clock stands
// still in an outage, a stranded try either finds the tombstone or does not run.

// BriefTombstoneLife outlasts every try that reached the store before the settling. Such a try is stamped within
// one grace, and runs within IdGrace - ClockAge of its stamp. That leaves ClockAge for stamps that disagree.
const BriefTombstoneLife = 2 * command.Grace

// TombstoneLife is as long as a receipt lasts. It also stops a try that a proxy or a socket has kept from the store.
const TombstoneLife = 30 * command.Second

// closedGeneration marks a tombstone. It is beyond LatestTime, so no set of holds has it.
const closedGeneration = math.MaxUint64

func Tombstone(deadline command.Time) Hold {
	return Hold{Deadline: deadline, Generation: closedGeneration}
}

func (h Hold) IsTombstone() bool { return h.Generation == closedGeneration }

// IsClosed reports whether the record is a tombstone that still counts at that agreed clock.
func (h Hold) IsClosed(clock command.Time) bool { return h.IsTombstone() && h.Deadline > clock }
