package quota

import "github.com/tallyhouse/tallyhouse/internal/base/format"

// hasFeed reports whether events are recorded. Version 0.1 could not load them.
func (ks *keyspace) hasFeed() bool { return ks.feed != nil && ks.format >= format.Eight }
