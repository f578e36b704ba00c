package quota

import "github.com/tallyhouse/tallyhouse/internal/base/format"

// datesCursors is false while a listing may move to a replica of version 0.1, which would take a dated cursor for the end.
func (ks *keyspace) datesCursors() bool { return ks.format >= format.Eight }
