package claim

import (
	"errors"
	"hash/fnv"
	"iter"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

const (
	// MaxProposers is the most replicas that a cluster can have.
	MaxProposers = 7
	// maxClaims is the most that one List holds.
	maxClaims = tenant.MaxTenants
	// maxBytes is more than any share, and so little that all claims can be added up.
	maxBytes = 1 << 50
)

var errMalformed = errors.New("a malformed list of claims")

// tenantID names a tenant to replicas whose users files may differ. Operators choose the names, so the hash needs no key.
type tenantID uint64

func idOf(t tenant.Tenant) tenantID {
	h := fnv.New64a()
	h.Write([]byte(t.Name))
	return tenantID(h.Sum64())
}

// claim is so many bytes of a tenant's share.
type claim struct {
	bytes int64
	// since, unless it is zero, is when the oldest command began to wait for it. Other claims give way to such a one.
	since command.Time
}

func (c claim) write(w *wire.Writer, id tenantID) {
	w.Fixed(uint64(id))
	w.Uint(uint64(c.bytes))
	w.Uint(uint64(c.since))
}

func readClaim(r *wire.Reader) (tenantID, claim) {
	id, bytes, since := r.Fixed(), r.Uint(), r.Uint()
	r.Require(bytes <= maxBytes && since <= uint64(command.Never))
	return tenantID(id), claim{int64(bytes), command.Time(since)}
}

// List is all the claims of one proposer. It never changes once it is made.
type List struct {
	Proposer int
	// Ends is the agreed time from which it counts for nothing.
	Ends command.Time
	// Claims are encoded.
	Claims []byte
}

// Board has each proposer's latest List, or nil.
type Board [MaxProposers]*List

// Command returns the List as it goes in the log: its kind, its proposer, its end, and its claims.
func (l *List) Command() command.Command {
	w := wire.Writer{byte(command.KindClaims), byte(l.Proposer)}
	w.Fixed(uint64(l.Ends))
	return append(command.Command(w), l.Claims...)
}

// ReadList reads a command of KindClaims, and keeps a slice of it. It is safe on any bytes.
func ReadList(c command.Command) (*List, error) {
	r := wire.NewReader(c)
	r.Require(r.Byte() == byte(command.KindClaims))
	l := &List{Proposer: int(r.Byte()), Ends: command.Time(r.Fixed()), Claims: r.Rest()}
	if r.Err() != nil || !l.Valid() {
		return nil, errMalformed
	}
	return l, nil
}

// Valid reports whether a proposer could have made the List.
func (l *List) Valid() bool {
	r, count := wire.NewReader(l.Claims), 0
	for ; len(r.Rest()) > 0 && r.Err() == nil; count++ {
		readClaim(r)
	}
	return r.Err() == nil && count <= maxClaims && l.Proposer < MaxProposers && l.Ends >= 0
}

// ConflictKey is what a command of KindClaims writes, so that one proposer's Lists are applied in order.
// A client's key of the same name would only cost the fast path.
func ConflictKey(list command.Command) []byte { return list[:2] }

// all yields the claims of a valid List, or of nil.
func (l *List) all() iter.Seq2[tenantID, claim] {
	return func(yield func(tenantID, claim) bool) {
		if l == nil {
			return
		}
		for r := wire.NewReader(l.Claims); len(r.Rest()) > 0 && r.Err() == nil && yield(readClaim(r)); {
		}
	}
}
