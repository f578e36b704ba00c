package quota

import "github.com/tallyhouse/tallyhouse/internal/base/format"

// What holds and CL.THROTTLE mean while format 7 is in force, and in a log that is replayed from then.

// forgetsSettledHolds reports that settling leaves no tombstone, so that the name opens a new hold at once.
func (ks *keyspace) forgetsSettledHolds() bool { return ks.format < format.Eight }

// grantsAnyRepeat reports that a reserve under an open hold's name is granted whatever
// its amount, and that the other checks of its TH.ALL are charged again.
func (ks *keyspace) grantsAnyRepeat() bool { return ks.format < format.Eight }

// ignoresOpenHolds reports that a runner is not told of a counter's open holds, and
// that its commit does not check them. It drops them if it makes a string of the counter.
func (ks *keyspace) ignoresOpenHolds() bool { return ks.format < format.Eight }

// throttleCarriesTime reports that CL.THROTTLE stores no rate. When that changes, the bucket is full again at the same time as before.
func (ks *keyspace) throttleCarriesTime() bool { return ks.format < format.Eight }
