package share

import (
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
)

// sampleSize is how many claims are compared to choose one. Looking at all of
// them would let a large flood slow down every accept.
const sampleSize = 64

// Why Trust fails.
var (
	ErrFull      = errors.New("max number of clients reached")
	ErrUserLimit = errors.New("max number of clients reached for this user")
)

// Room is a fixed amount of something that connections hold, such as places or
// bytes. It is safe for concurrent use.
//
// Any fixed limit can be filled by one client, and then shuts out exactly those
// that it was meant to protect. So a full room evicts:
//
//   - A stranger makes way for anybody. The one to go is from the address that
//     holds the most, so a flood from some addresses evicts only itself. Addresses
//     from which somebody has logged in are spared while they hold less than half.
//   - A user makes way only for another user, and only while it holds the most,
//     and more than the other would. So each is sure of an equal part, and may
//     have whatever the others do not want.
//
// Of a party's claims, the one to go has held the most for the longest. So even
// at a flood's own address a small, quick visitor is the last. But a stranger whose login
// has just begun is passed over. Otherwise, in a crowd larger than the room, each
// newcomer would evict the one that had waited longest, just as it was being served.
type Room struct {
	size, spare int
	processors  processors

	mu sync.Mutex
	// held <= size+spare, and trusted <= size. The difference between held and
	// trusted is what strangers hold.
	held, trusted int
	byParty       map[string]int
	// These list the claims that hold something.
	strangers []*Claim
	byUser    map[string][]*Claim
	familiar  familiar

	strangersEvicted, usersEvicted uint64
}

// NewRoom returns a room in which users may hold size between them. Strangers
// have what those leave, and spare besides.
func NewRoom(size, spare int) *Room {
	return &Room{size: size, spare: spare, processors: newProcessors(), byParty: map[string]int{}, byUser: map[string][]*Claim{}}
}

// Stats describes a room.
type Stats struct {
	Held, ByStrangers int
	// Full means that users hold all that they may.
	Full                           bool
	StrangersEvicted, UsersEvicted uint64
}

// Stats is cheap.
func (r *Room) Stats() Stats {
	r.mu.Lock()
	defer r.mu.Unlock()
	return Stats{r.held, r.held - r.trusted, r.trusted >= r.size, r.strangersEvicted, r.usersEvicted}
}

// EvictRevoked ends the claims whose credential is no longer accepted.
func (r *Room) EvictRevoked() {
	r.change(func(evict func(*Claim)) {
		var revoked []*Claim
		for _, claims := range r.byUser {
			for _, c := range claims {
				if !c.user.Valid() {
					revoked = append(revoked, c)
				}
			}
		}
		for _, c := range revoked {
			evict(c)
		}
	})
}

// change runs f under the lock, and then ends the connections that f has evicted.
func (r *Room) change(f func(evict func(*Claim))) {
	var evicted []*Claim
	r.mu.Lock()
	f(func(c *Claim) {
		c.end()
		evicted = append(evicted, c)
	})
	r.mu.Unlock()
	for _, c := range evicted {
		c.evict()
	}
}

// Claim is one connection's part of a room.
type Claim struct {
	room  *Room
	evict func()
	ended chan struct{}
	// turn is where the connection's turn came from, while it has one.
	turn       atomic.Pointer[Turns]
	turnsBegun int

	// These are guarded by room.mu.
	user   *auth.User // nil for a stranger
	party  string
	closed bool
	held   int
	since  time.Time // when it last began to hold something
	index  int       // in its list
	// servedAt is when it had its first turn.
	servedAt time.Time
}

// Claim returns a stranger's claim, which holds nothing yet. evict must end the
// connection. It is called at most once, from whoever needs the room.
func (r *Room) Claim(remote net.Addr, evict func()) *Claim {
	return &Claim{room: r, party: sourceOf(remote), evict: evict, ended: make(chan struct{})}
}

// sourceOf groups IPv6 addresses by network, since one host may have all of a /64.
// The result has a slash or a space, so it is no user's name.
func sourceOf(remote net.Addr) string {
	tcp, _ := remote.(*net.TCPAddr)
	ip := tcp.AddrPort().Addr().Unmap()
	source, _ := ip.Prefix(min(ip.BitLen(), 64))
	return source.String()
}

// Hold changes what the claim holds to n, evicting others if need be. It reports
// false, and holds what it did, if the claim is itself the one to go, or has ended.
func (c *Claim) Hold(n int) (ok bool) {
	r := c.room
	r.change(func(evict func(*Claim)) {
		more := n - c.held
		ok = !c.closed &&
			(c.user == nil || r.evictUsers(c.party, more, evict)) &&
			r.evictStrangers(c, more, evict)
		if ok {
			c.set(n)
		}
	})
	return ok
}

// Trust makes the claim a user's, for a connection that has shown its credential.
// most, unless it is zero, is the most that the user may hold. After a failure
// the claim is as it was.
func (c *Claim) Trust(user *auth.User, most int) (err error) {
	r, name := c.room, user.Name()
	r.change(func(evict func(*Claim)) {
		switch held, known := c.held, c.party == name; {
		case c.closed || !user.Valid(): // too late for EvictRevoked to find it
			err = net.ErrClosed
		case known:
			c.user = user
		case most > 0 && r.byParty[name]+held > most:
			err = ErrUserLimit
		case c.user == nil && !r.evictUsers(name, held, evict):
			err = ErrFull
		default:
			if c.set(0); c.user == nil {
				r.familiar.add(c.party)
			}
			c.user, c.party = user, name
			c.set(held)
		}
	})
	return err
}

// Close gives back what the claim holds, for good. It may be repeated.
func (c *Claim) Close() {
	c.room.mu.Lock()
	defer c.room.mu.Unlock()
	c.end()
}

// The methods below need room.mu.

// evictUsers reports whether there is now room for the user to hold more.
func (r *Room) evictUsers(user string, more int, evict func(*Claim)) bool {
	for r.trusted+more > r.size {
		largest := user
		for other := range r.byUser {
			if r.byParty[other] > r.byParty[largest] {
				largest = other
			}
		}
		if r.byParty[largest] <= r.byParty[user]+more {
			return false
		}
		r.usersEvicted++
		evict(r.greediest(r.byUser[largest]))
	}
	return true
}

// evictStrangers reports whether there is now room for c to hold more.
func (r *Room) evictStrangers(c *Claim, more int, evict func(*Claim)) bool {
	if c.user == nil && r.trusted+c.held+more > r.size+r.spare {
		return false // It would not fit even if it were the only one.
	}
	for r.held+more > r.size+r.spare {
		other := r.greediest(r.strangers)
		if other == c {
			return false
		}
		r.strangersEvicted++
		evict(other)
	}
	return true
}

func (r *Room) greediest(claims []*Claim) *Claim {
	now := time.Now()
	cost := func(c *Claim) float64 { return float64(c.held) * float64(now.Sub(c.since)) }
	worse := func(worst, c *Claim) *Claim {
		if worst == nil {
			return c
		}
		if more := r.byParty[c.party] - r.byParty[worst.party]; more > 0 || more == 0 && cost(c) > cost(worst) {
			return c
		}
		return worst
	}
	var worst, worstWaiting *Claim
	var space [sampleSize]*Claim
	candidates := r.withoutFamiliar(appendSample(space[:0], claims))
	sampled, loggingIn := len(candidates), 0
	for _, c := range candidates {
		if worst = worse(worst, c); c.user == nil && now.Sub(c.servedAt) < timeouts.LoginStale {
			loggingIn++
		} else {
			worstWaiting = worse(worstWaiting, c)
		}
	}
	// Real logins end soon, so few are under way at once. Many are a flood, which gets no shelter.
	if 2*loggingIn < sampled && worstWaiting.party == worst.party {
		return worstWaiting
	}
	return worst
}

func appendSample(sample, claims []*Claim) []*Claim {
	if len(claims) <= sampleSize {
		return append(sample, claims...)
	}
	for range sampleSize {
		sample = append(sample, claims[rand.IntN(len(claims))])
	}
	return sample
}

// withoutFamiliar drops the strangers from familiar addresses, unless they hold half or more, and so may be the flood.
func (r *Room) withoutFamiliar(sample []*Claim) []*Claim {
	isFamiliar := func(c *Claim) bool { return c.user == nil && r.familiar.has(c.party) }
	all, byFamiliar := 0, 0
	for _, c := range sample {
		if all += c.held; isFamiliar(c) {
			byFamiliar += c.held
		}
	}
	if byFamiliar == 0 || 2*byFamiliar >= all {
		return sample
	}
	return slices.DeleteFunc(sample, isFamiliar)
}

func (c *Claim) end() {
	if !c.closed {
		c.set(0)
		c.closed = true
		close(c.ended)
	}
}

func (c *Claim) set(n int) {
	r, more := c.room, n-c.held
	if more == 0 {
		return
	}
	r.held += more
	r.byParty[c.party] += more
	if c.user == nil {
		r.strangers = c.relist(r.strangers, n)
	} else {
		r.trusted += more
		r.byUser[c.party] = c.relist(r.byUser[c.party], n)
	}
	if c.held = n; r.byParty[c.party] == 0 {
		delete(r.byParty, c.party)
		delete(r.byUser, c.party)
	}
}

// relist returns the list as it must be once the claim holds n.
func (c *Claim) relist(list []*Claim, n int) []*Claim {
	switch last := len(list) - 1; {
	case c.held == 0:
		c.since, c.index = time.Now(), last+1
		return append(list, c)
	case n == 0:
		list[c.index], list[last].index = list[last], c.index
		list[last] = nil
		return list[:last]
	}
	return list
}
