package entry

import (
	"unsafe"

	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// Agree reports whether a chunk that was copied from memory agrees with the
// saved one. Both have been through a Filter at one moment. The saved chunk may
// still have holds and pages that their keys have dropped, and the two may have forgotten
// different outcomes.
func Agree(copied, saved []byte) bool {
	unmatched := map[string]struct{}{}
	each := func(entries []byte, visit func(space table.Space, entry string)) {
		for len(entries) > 0 {
			name, _, rest := Cut(entries)
			if space := table.Space(name[0]); space != record.SpaceOutcomes {
				visit(space, unsafe.String(&entries[0], len(entries)-len(rest))) // neither chunk changes meanwhile
			}
			entries = rest
		}
	}
	agree := true
	each(copied, func(_ table.Space, entry string) { unmatched[entry] = struct{}{} })
	each(saved, func(space table.Space, entry string) {
		_, found := unmatched[entry]
		agree = agree && (found || space == record.SpaceHolds)
		delete(unmatched, entry)
	})
	return agree && len(unmatched) == 0
}
