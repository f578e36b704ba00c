// Package submit is the seam between a front end, which speaks to gateways, and
// a backend, which gets commands chosen. A replica and an edge are both
// backends, so every front end runs unchanged on either.
//
// Commands and replies cross the seam in packs, so that a pipeline of a
// thousand commands costs one hand-over and no allocation.
package submit

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/events"
)

// Backend answers commands.
type Backend interface {
	// Open starts a conversation, normally one for each client connection.
	// Sources are the unit of fairness under overload.
	//
	// deliver receives replies, in any order. It is never called concurrently
	// with itself, must not block, and must not keep the pack. It may be
	// called from inside Submit, and must not call Submit itself.
	Open(deliver func(replies Pack)) Source

	// OrdersWrites reports whether writes to one key, submitted in order on
	// one source, take effect in that order without the caller waiting between
	// them. Even then a caller must wait for an unanswered read or blind add
	// before it submits anything on the same key. Those are not ordered among
	// themselves, and may be sent again behind its back when they meet an
	// expired key. The same goes for a command that MayBeOvertaken.
	// Package order does this waiting.
	OrdersWrites() bool
}

// Orderer is a Backend that keeps the order of a source's commands, if their Terms say Ordered.
type Orderer interface{ KeepsOrder() }

// Source is one conversation with a backend.
type Source interface {
	// Submit copies the commands, which must be valid, and returns without
	// waiting for them. Each gets exactly one reply under its tag. A command
	// that cannot be answered in time is refused with TRYAGAIN, and does not
	// run. Calls on one source must not overlap.
	Submit(commands Pack, terms Terms)

	// Overloaded reports whether the backend is refusing some of the commands of the source's
	// user, or was within the time in which the caller's unread input came. The caller may then refuse some itself, which costs far less.
	Overloaded(within time.Duration) bool

	// Close abandons the replies that are still due. Commands that have been
	// sent on may run, and those that are still queued do not.
	Close()
}

// Reporter is a Source that tells its caller how to set its credit.
type Reporter interface {
	// Queued is how long the commands whose replies are being delivered have waited behind others, here and further on.
	Queued() time.Duration
}

// Terms say whose commands these are, and how long their caller waits.
type Terms struct {
	// User is the unit of fairness above the source.
	User string
	// Tenant is the one above that, if the user spends only under one tenant's prefixes.
	Tenant string
	// For is the user for whom that one acts, as an edge does, or command.Nobody. It
	// decides whose turn a command takes if it turns out to need a runner.
	For command.Owner
	// Timeout is how long the caller waits for a reply. Zero means that it has
	// not said, and asks for the backend's default.
	Timeout time.Duration
	// Age is how much of that has passed, as in a socket's buffer.
	Age time.Duration
	// At is when Age was right, if the caller says. Epoch is when the backend's clock
	// read zero, which the backend fills in. They keep a try's date exact: see ArrivedAt.
	At, Epoch time.Time
	// Doubt and Date are for commands that may reserve, which have no room for a date of their own. Doubt is how much longer
	// than Age they may have waited on this machine. Date, unless zero, is the cluster's time when they came to an earlier one.
	Doubt time.Duration
	Date  command.Time
	// Patient means that the caller names no Timeout and waits however long it takes. Its front end holds it back, and pays for
	// the memory of its commands. Those, and the source's earlier ones, are never refused for lack of time or room.
	Patient bool
	// Persistent asks an edge not to give up with UNKNOWN on a write that may have run, but to repeat it under
	// its number until it has an outcome or its session has ended. Timeout still holds for one that surely has not run.
	Persistent bool
	// Ordered asks an Orderer to have those of the source's commands that share a key or an id take effect in the order
	// in which they were submitted. One that gets UNKNOWN may take effect later. A change of a plan is not ordered.
	Ordered bool
	// Ranked says that the source's commands may always be taken in the order of their tags, and that their replies are needed in it.
	Ranked bool
	// Routed means that they come from an edge or a Go client that follows a split.
	Routed bool
	// Refused counts the commands that the caller has itself refused for their age
	// since it last submitted. To report them it may submit an empty pack.
	Refused int
}

// Fence returns once a Browser shows every command that was acknowledged before the call. A front end calls it before
// a count, and before a listing's first page. A Browser that only passes questions on to another front end needs none.
type Fence func(ctx context.Context) error

// Browser answers the questions that read one replica's keys. Without a Fence they may be of any age.
type Browser interface {
	// Scan returns about count keys from the cursor on. Zero starts and ends.
	// Only an admin of every key may start with command.FreshScan.
	Scan(ctx context.Context, cursor uint64, count int) (next uint64, keys [][]byte, err error)
	// List is Scan for other records, as in quota.Browser.
	List(ctx context.Context, l command.Listing) (next uint64, items [][]byte, err error)
	// Events reads the feed. The caller screens and finishes the page.
	Events(ctx context.Context, q events.Query) (events.Page, error)
	// Keys counts the stored keys.
	Keys(ctx context.Context) (int64, error)
	// Now is the cluster's estimate of the time. Until it KnowsTime, that is only this machine's.
	Now() time.Time
	KnowsTime() bool
}

// Scripts is the scripts that a process knows by their hashes.
type Scripts interface {
	// Announce returns once the replicas that can be reached have the news too.
	Announce(ctx context.Context, news ScriptNews)
	// Find takes a hash in hexadecimal. The source must not be changed.
	Find(ctx context.Context, user string, hash []byte) (source []byte, ok bool)
	// SentBy lists the users who are known to have sent a script's source, and not just its hash.
	SentBy(hash []byte) (users []string)
}

// ScriptNews is a script that a user has loaded, or else the order to forget them all.
type ScriptNews struct {
	User   string
	Source []byte
	Flush  bool
}

// Pack is a run of tagged commands, or of tagged replies.
type Pack []byte

// Append adds one item.
func (p Pack) Append(tag uint64, item []byte) Pack {
	p = binary.AppendUvarint(p, tag)
	p = binary.AppendUvarint(p, uint64(len(item)))
	return append(p, item...)
}

// Next splits off the first item. ok is false if the pack is empty or cut short.
func (p Pack) Next() (tag uint64, item []byte, rest Pack, ok bool) {
	tag, n := binary.Uvarint(p)
	if n <= 0 {
		return 0, nil, p, false
	}
	size, m := binary.Uvarint(p[n:])
	if m <= 0 || size > uint64(len(p)-n-m) {
		return 0, nil, p, false
	}
	end := n + m + int(size)
	return tag, p[n+m : end : end], p[end:], true
}

// Backdate is Command.Backdate for each command.
func (p Pack) Backdate(by time.Duration) {
	for _, cmd, rest, ok := p.Next(); ok; _, cmd, rest, ok = rest.Next() {
		command.Command(cmd).Backdate(by)
	}
}

// Rewritten returns a new pack with what edit makes of each item. It leaves out those for which that is nil.
func (p Pack) Rewritten(edit func(tag uint64, item []byte) []byte) (edited Pack) {
	for tag, item, rest, ok := p.Next(); ok; tag, item, rest, ok = rest.Next() {
		if item = edit(tag, item); item != nil {
			edited = edited.Append(tag, item)
		}
	}
	return edited
}

// Count returns the number of items.
func (p Pack) Count() (n int) {
	for _, _, rest, ok := p.Next(); ok; _, _, rest, ok = rest.Next() {
		n++
	}
	return n
}

// After returns the terms of commands that have waited so long for the backend's loop. Only a pause of the
// process adds to their Age, since the usual wait is the backend's own pace, and no sign of a backlog.
func (t Terms) After(wait time.Duration) Terms {
	if wait > timeouts.Paused {
		if t.Age += wait; !t.At.IsZero() {
			t.At = t.At.Add(wait)
		}
	}
	return t
}

// ArrivedAt is when the commands reached the machine, on the backend's clock.
func (t *Terms) ArrivedAt(now time.Duration) time.Duration {
	if t.At.IsZero() || t.Epoch.IsZero() {
		return now - t.Age
	}
	return t.At.Sub(t.Epoch) - t.Age
}
