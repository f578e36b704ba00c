package price

import "github.com/tallyhouse/tallyhouse/internal/state/quota/entry"

// What a session takes without pages, and the most that a page takes without outcomes.
var (
	EmptySession = Footprint{sessionMemoryBytes, entry.SessionEntryBytes}
	EmptyPage    = Footprint{MemoryBytes: PageBytes + PageLogBytes}
)

// PageBytes is a page in a slice that may be half empty.
const PageBytes = 2 * 56

const sessionMemoryBytes = 224 + entry.FilterBytesPerSession

const (
	PageNumbers  = 16
	PageLogBytes = 448 // sixteen ordinary outcomes
	// outcomeLogBytes is the most that an outcome takes in a log beyond its reply.
	outcomeLogBytes = 1 + 8 + 3 + 4
)

// WithSlack is how much a full log grows for an outcome of that size. Unlike
// append's growth it does not depend on the log, so admission can count it.
func WithSlack(bytes int) int { return bytes + min(3*bytes, PageLogBytes) }
