package admit

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
)

// Source is one connection's place in a Queue. Its zero value is ready for use.
type Source struct {
	// Owner is for the caller, to find its way back from a Run or a reply.
	Owner any

	// The runs from first to last are waiting, with queued commands in all.
	first, last *queuedRun
	queued      int
	replies     submit.Pack
	order       tagOrder
	// patient is the latest submission's.
	patient, closed bool
	user            *user
	// calmFor is its user's, for other goroutines.
	calmFor atomic.Pointer[atomic.Int64]
	// Its latest command waited so long to leave, and those of its replies so long again in the owner's hands. reported is for Queued.
	waited, setAside time.Duration
	reported         atomic.Int64
	place[*Source]
}

// Queued is as in submit.Reporter, and may be called from any goroutine.
func (s *Source) Queued() time.Duration { return time.Duration(s.reported.Load()) }

// WasSetAside says that the command which has just had its Reply also waited in a queue of the owner's, such as a runner's.
func (s *Source) WasSetAside(wait time.Duration) { s.setAside = wait }

// Closed reports whether nobody waits for the source's replies any more.
func (s *Source) Closed() bool { return s.closed }

// Overloaded reports whether the user of its latest commands is, or was within so long.
// Unlike all else of a queue's, it may be called from any goroutine.
func (s *Source) Overloaded(within time.Duration) bool {
	calmFor := s.calmFor.Load()
	return calmFor != nil && time.Duration(calmFor.Load()) <= within
}

// User is the name under which the source's latest commands were queued.
func (s *Source) User() string { return s.user.name }

// Waits reports whether any of the source's commands are in the queue.
func (s *Source) Waits() bool { return !s.empty() }

// Len counts them.
func (s *Source) Len() int { return s.queued }

func (s *Source) empty() bool { return s.first == nil }

func (s *Source) push(r *queuedRun) {
	if s.first == nil {
		s.first = r
	} else {
		s.last.next = r
	}
	s.last = r
}

// user holds the sources of one user that have commands waiting.
type user struct {
	name string
	// of is nil once the queue has forgotten the user.
	of      *identity
	tenant  *tenant
	sources line[*Source]
	// charge is the sum of its runs'.
	queued, charge int
	demand         demand
	// overloaded means that its commands are refused early: see blame.go.
	overloaded bool
	// calmFor is how long ago it was last overloaded, or at least longCalm.
	calmFor  atomic.Int64
	holding  Holding
	bulk     bulk
	activeAt time.Duration
	place[*user]
}

// tenant holds the users of one tenant that have commands waiting. A user of no tenant is one by itself, with no name.
type tenant struct {
	name  string
	users line[*user]
	// members are all its users that the queue knows.
	members []*user
	place[*tenant]
}

// longCalm is longer than any input waits.
const longCalm = int64(time.Hour)

// An identity stands for a queue in its users. An idle source keeps its user, and must not
// keep a queue that has been replaced. It has a size, so that each has an address of its own.
type identity byte

// users are those that have lately had commands in one queue.
type users struct {
	identity      *identity
	all           []*user
	byName        map[string]*user
	tenants       []*tenant
	tenantsByName map[string]*tenant
}

// assign changes a source's user, or a user's tenant, only while it has nothing queued. With no tenant's name, a user stays where it is.
func (k *users) assign(now time.Duration, s *Source, name, tenant string) {
	if u := s.user; u == nil || !s.inLine && (u.of != k.identity || u.name != name) {
		if s.user = k.byName[name]; s.user == nil {
			s.user = &user{name: name, holding: Holding{User: name}, of: k.identity}
			s.user.calmFor.Store(longCalm)
			k.byName[name], k.all = s.user, append(k.all, s.user)
		}
		s.calmFor.Store(&s.user.calmFor)
	}
	u := s.user
	if u.tenant == nil || tenant != "" && tenant != u.tenant.name && u.name == name && !u.inLine {
		k.enrol(u, tenant)
	}
	u.activeAt = now
}

func (k *users) enrol(u *user, name string) {
	if u.tenant != nil {
		u.tenant.remove(u)
	}
	u.tenant = k.tenantsByName[name]
	if u.tenant == nil {
		u.tenant = &tenant{name: name}
		k.tenants = append(k.tenants, u.tenant)
	}
	if name != "" {
		k.tenantsByName[name] = u.tenant
	}
	u.tenant.members = append(u.tenant.members, u)
}

func (t *tenant) remove(u *user) {
	t.members = slices.DeleteFunc(t.members, func(member *user) bool { return member == u })
}

func (k *users) forgetIdle(now time.Duration) {
	kept := k.all[:0]
	for _, u := range k.all {
		if u.inLine || u.holding.Cost+u.holding.Bytes > 0 || now-u.activeAt <= memory {
			kept = append(kept, u)
			continue
		}
		delete(k.byName, u.name)
		u.tenant.remove(u)
		u.of = nil
		u.calmFor.Store(longCalm)
	}
	clear(k.all[len(kept):])
	k.all = kept
	k.tenants = slices.DeleteFunc(k.tenants, func(t *tenant) bool {
		if len(t.members) == 0 {
			delete(k.tenantsByName, t.name)
		}
		return len(t.members) == 0
	})
}
