package command

import (
	"encoding/binary"
	"time"

	"github.com/zeebo/xxh3"
)

// SessionID names a client session. From its highest bit down, it holds:
//
//	 1  set
//	43  its birth, in milliseconds
//	20  its owner
//	 1  whether it is a lodging
//	31  random
//
// The session of Nobody has 48 bits of birth instead, and 16 more random ones.
type SessionID [12]byte

// Owner stands for the user whose share of the bound a session takes. The client
// puts it in the id, and every front end on the way checks it and changes nothing:
// all copies of a command must carry the same id, whichever way they go.
type Owner uint32

// Nobody owns the sessions of clients that name no user. They have one share
// between them, which only an admin of every key may use.
const Nobody Owner = 0

const (
	ownerBits  = 20
	ownerMask  = 1<<ownerBits - 1
	ownedBit   = 1 << 63
	lodgingBit = 1 << 31
)

// DefaultUser is the user meant by a secret that comes without a name.
const DefaultUser = "default"

// OwnerOf hashes a user's name. Two names with one hash have one share.
func OwnerOf(user string) Owner { return Owner(1 + xxh3.HashString(user)%ownerMask) }

// For is an owner who sends commands for another, and may not act for it. Such commands take the
// sender's share, and the result tells them apart within that. It must not own a session.
func (o Owner) For(other Owner) Owner { return o | other<<ownerBits }

// Payer undoes For.
func (o Owner) Payer() Owner { return o & ownerMask }

// NewSessionID makes the id of a session of Nobody.
func NewSessionID(birth Time, random uint64) SessionID { return Nobody.NewSessionID(birth, random) }

// NewSessionID makes an id from the time and the low bits of random.
func (o Owner) NewSessionID(birth Time, random uint64) (id SessionID) {
	ms := uint64(birth / Millisecond)
	head := ownedBit | ms<<ownerBits | uint64(o)
	if o == Nobody {
		head = ms<<16 | random>>32&0xffff
	}
	binary.BigEndian.PutUint64(id[:8], head)
	binary.BigEndian.PutUint32(id[8:], uint32(random)&^lodgingBit)
	return id
}

// AsLodging marks a session that its owner keeps for another user, who should get only a part of the owner's share.
func (id SessionID) AsLodging() SessionID {
	id[8] |= lodgingBit >> 24
	return id
}

// IsLodging reports that mark.
func (id SessionID) IsLodging() bool { return id == id.AsLodging() }

// Birth is when the session began, to the millisecond.
func (id SessionID) Birth() Time {
	head := binary.BigEndian.Uint64(id[:8])
	if head&ownedBit == 0 {
		return Time(0).PlusMs(int64(head >> 16))
	}
	return Time(0).PlusMs(int64(head &^ ownedBit >> ownerBits))
}

// Owner is whose share the session takes.
func (id SessionID) Owner() Owner {
	if head := binary.BigEndian.Uint64(id[:8]); head&ownedBit != 0 {
		return Owner(head & ownerMask)
	}
	return Nobody
}

// Owner is that of a valid command's session, or Nobody if it has none.
func (c Command) Owner() Owner {
	if c.Kind() != KindNumbered {
		return Nobody
	}
	return SessionID(c[1:]).Owner()
}

// DefaultSessionHorizon outlasts any sensible retry, and any sensible error in a client's clock.
const DefaultSessionHorizon = 10 * time.Minute

// DoNothing is an empty transaction. Under a number it leaves no outcome.
const DoNothing = string(rune(KindMulti)) + "\x00"

// Acknowledgement returns a command that only tells a session how far its client has
// its answers. A proposer sends it in place of a command that it has refused.
func Acknowledgement(session SessionID, acked uint64) Command {
	return append(appendNumbering(nil, 0, session, acked+1, acked), DoNothing...)
}

// IsAcknowledgement reports whether the command came from Acknowledgement.
func (c Command) IsAcknowledgement() bool {
	return c.Kind() == KindNumbered && !c.IsChained() && string(c.unnumbered()) == DoNothing
}
