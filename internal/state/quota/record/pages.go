package record

import (
	"github.com/tallyhouse/tallyhouse/internal/state/collection"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A large collection is an opaque value of the kind KindPaged, which is a [collection.Head], and a
// record for each of its pages. Pages lie among the holds, and like those count only while their key says so:
//
//   - A page exists exactly while its key has a head that lists its slot.
//   - A commit that puts a head goes on to put each page that the head before it lacked.
//
// So whatever replaces a head, deletes it or sets its expiry saves that one record. The pages
// that it drops leave the table as it is swept, and the saved state at the next merge.

const (
	// A page's name is a zero, its slot and its key. No hold's begins so, since no key is empty.
	PageNameBytes = 1 + 2
	// An entry has the time at which the page was written, and then its data.
	PageTimeBytes = 8
)

func AppendPageName(dst, key []byte, slot collection.Slot) []byte {
	return append(Le.AppendUint16(append(dst, 0), uint16(slot)), key...)
}

// IsPageName is for a name in SpaceHolds.
func IsPageName(name []byte) bool { return len(name) > PageNameBytes && name[0] == 0 }

func SlotOf(put *command.Op) collection.Slot { return collection.Slot(put.TTLMs) }

func ValidHead(head collection.Head) bool {
	return head.Valid() && head.Type() >= command.OpaqueHash && head.Type() <= command.OpaqueSet
}

// IsWellFormed reports whether what a KindPut stores could be loaded again.
func IsWellFormed(put *command.Op) bool {
	return (put.N != command.OpaquePaged || ValidHead(put.Hold)) && (!put.PutsPage() || len(put.Hold) > 0)
}

// NoGeneration is that of no set of holds.
const NoGeneration = borrowedBit

func DecodePage(b []byte) (written command.Time, data []byte) {
	return command.Time(DecodeHold(b).Amount), b[HoldBytes:]
}
