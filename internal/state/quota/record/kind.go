package record

import "github.com/tallyhouse/tallyhouse/internal/state/command"

// Kind says what an Entry describes. The values are part of the disk format.
type Kind uint8

// The kinds of Entry, each with the fields that it uses.
const (
	KindNothing Kind = iota // a key removed moments ago: Key, Time; or one that is watched: also Marked, Deadline
	KindCounter             // Key, Time, Balance, ExpiresMs; if it has holds, Generation and Deadline (the last one's)
	KindBucket              // Key, Time, Deadline (when it is full), Amount (a fraction of a nanosecond), Worth, Turnover, Since
	KindWindow              // Key, Time, Deadline, Amount (used), Since
	KindHold                // Key, Hold, Deadline, Amount, Generation
	KindOnce                // Key (the id), Deadline, Fingerprint, Reply
	KindSession             // Session, Deadline, Number (acknowledged), Floor, Era (if they differ)
	KindOutcome             // Session, Number, Fingerprint, Reply

	// The opaque kinds, which differ only in name here: Key, Time, ExpiresMs, Data.
	KindString    Kind = command.OpaqueString
	KindHash      Kind = command.OpaqueHash
	KindList      Kind = command.OpaqueList
	KindSortedSet Kind = command.OpaqueSortedSet
	KindSet       Kind = command.OpaqueSet
	// KindPaged is a large collection, whose Data lists its pages: see pages.go.
	KindPaged Kind = command.OpaquePaged

	// KindTombstone is what a settled hold leaves, whatever becomes of its key: Key, Hold, Deadline.
	KindTombstone = KindPaged + 1
	// KindClaims is a claim.List: Number (its proposer), Deadline, Data. It is among the first half of the chunks.
	KindClaims = KindTombstone + 1

	// KindSliding is a sliding window: Key, Time, Deadline, Amount (used, as of its last charge), Data, Since. In a tag it is a window with one more bit.
	KindSliding = KindWindow | 0x10
	// KindEvents is a record of an events.Feed: Key (its name), Data, and Era if it ends with that. It is among the first half of the chunks.
	KindEvents = KindSliding + 1
	// KindPage is a page of a large collection: Key, Number (its slot), Time (when it was written), Data.
	KindPage = KindEvents + 1
	// KindAccount is any record of an account: Key (its name), Data, Deadline (its end).
	KindAccount = KindPage + 1
)

var kindNames = [...]string{"nothing", "counter", "bucket", "window", "hold", "once", "session", "outcome", "string", "hash", "list", "zset", "set", "paged", "tombstone", "claims", KindSliding: "sliding", KindEvents: "events", KindPage: "page", KindAccount: "account"}

// IsOpaque reports whether only a runner understands such a value.
func (k Kind) IsOpaque() bool { return k >= KindString && k <= KindPaged }

func (k Kind) String() string {
	if int(k) >= len(kindNames) || kindNames[k] == "" {
		return "unknown"
	}
	return kindNames[k]
}

// InspectedName differs from TYPE's, where a counter must pass for a string.
func (k Kind) InspectedName() string {
	if k == KindCounter {
		return "counter"
	}
	return k.TypeName()
}

func (k Kind) TypeName() string {
	switch k {
	case KindNothing:
		return "none"
	case KindCounter:
		return "string"
	}
	return k.String()
}

// Needs gives the kind of value that an op works on, if it cares. An op that is left
// out runs on a value of any kind, and never answers WRONGTYPE.
var Needs = [command.OpKindsEnd]Kind{
	command.KindAdd: KindCounter, command.KindDebit: KindCounter, command.KindReserve: KindCounter, command.KindSettle: KindCounter,
	command.KindGet: KindCounter, command.KindGetDel: KindCounter, command.KindIncrBy: KindCounter,
	command.KindExpire: KindCounter, command.KindPersist: KindCounter,
	command.KindTake: KindBucket, command.KindThrottle: KindBucket,
	command.KindWindow: KindWindow, command.KindSlide: KindSliding,
}
