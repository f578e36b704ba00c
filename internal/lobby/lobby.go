// Package lobby keeps strangers from using up what a process has for its users.
//
// Every connection starts as a stranger, since a credential takes a few round
// trips to show, and a probe never shows one. Any fixed limit on strangers can
// be filled by somebody who connects and says nothing, and then it shuts out
// exactly those that it was meant to protect. So a stranger is never refused
// for another stranger's sake. It holds its place, or its bytes, only until
// somebody else needs them, and is then evicted.
//
// The one to go is from the address that holds the most, and among those, the
// one that has held the most for the longest. So a flood from some addresses
// evicts only itself, and even at the flood's own address a small, quick visitor
// is the last to go.
package lobby

import (
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"time"
)

// sampleSize is how many strangers are compared to choose one. Looking at all of
// them would let a large flood slow down every accept.
const sampleSize = 64

// Room is a fixed amount of something, such as connections or bytes. It is safe
// for concurrent use.
type Room struct {
	size, spare int

	mu sync.Mutex
	// held <= size+spare, and trusted <= size. The difference between held and
	// trusted is what strangers hold.
	held, trusted int
	strangers     []*Claim // those that hold something
	bySource      map[netip.Prefix]int
	evictions     uint64
}

// NewRoom returns a room in which trusted claims may hold size between them.
// Strangers have what those leave, and spare besides.
func NewRoom(size, spare int) *Room {
	return &Room{size: size, spare: spare, bySource: map[netip.Prefix]int{}}
}

// Stats describes a room.
type Stats struct {
	Held, ByStrangers int
	// Full means that trusted claims hold all that they may.
	Full      bool
	Evictions uint64
}

// Stats is cheap.
func (r *Room) Stats() Stats {
	r.mu.Lock()
	defer r.mu.Unlock()
	return Stats{r.held, r.held - r.trusted, r.trusted >= r.size, r.evictions}
}

type standing uint8

const (
	stranger standing = iota
	trusted
	closed
)

// Claim is one connection's part of a room.
type Claim struct {
	room   *Room
	source netip.Prefix
	evict  func()

	// These are guarded by room.mu.
	standing standing
	held     int
	since    time.Time // when a stranger last began to hold something
	index    int       // in room.strangers
}

// Claim returns a stranger's claim, which holds nothing yet. evict must end the
// connection. It is called at most once, from another claim's Hold.
func (r *Room) Claim(remote net.Addr, evict func()) *Claim {
	return &Claim{room: r, source: sourceOf(remote), evict: evict}
}

// sourceOf groups IPv6 addresses by network, since one host may have all of a /64.
func sourceOf(remote net.Addr) netip.Prefix {
	tcp, _ := remote.(*net.TCPAddr)
	ip := tcp.AddrPort().Addr().Unmap()
	source, _ := ip.Prefix(min(ip.BitLen(), 64))
	return source
}

// Hold changes what the claim holds to n, evicting strangers if need be. It
// reports false, and holds what it did, if a trusted claim would pass the room's
// size, if a stranger is itself the one to go, or if the claim has ended.
func (c *Claim) Hold(n int) bool {
	evicted, ok := c.makeRoom(n)
	for _, other := range evicted {
		other.evict()
	}
	return ok
}

func (c *Claim) makeRoom(n int) (evicted []*Claim, ok bool) {
	r := c.room
	r.mu.Lock()
	defer r.mu.Unlock()
	more := n - c.held
	switch {
	case c.standing == closed:
		return nil, false
	case c.standing == trusted && r.trusted+more > r.size:
		return nil, false
	case c.standing == stranger && r.trusted+n > r.size+r.spare:
		return nil, false // It would not fit even if it were the only one.
	}
	for r.held+more > r.size+r.spare {
		other := r.greediest()
		if other == c {
			return evicted, false
		}
		other.end()
		r.evictions++
		evicted = append(evicted, other)
	}
	c.set(n)
	return evicted, true
}

// Trust ends the risk of eviction, for a connection that has shown a credential.
// It reports false if the claim has ended, or if it stays a stranger's because
// trusted claims have no room for it.
func (c *Claim) Trust() bool {
	r := c.room
	r.mu.Lock()
	defer r.mu.Unlock()
	if held := c.held; c.standing == stranger && r.trusted+held <= r.size {
		c.set(0)
		c.standing = trusted
		c.set(held)
	}
	return c.standing == trusted
}

// Close gives back what the claim holds, for good. It may be repeated.
func (c *Claim) Close() {
	c.room.mu.Lock()
	defer c.room.mu.Unlock()
	c.end()
}

// The methods below need room.mu.

func (c *Claim) end() {
	c.set(0)
	c.standing = closed
}

func (c *Claim) set(n int) {
	r, before := c.room, c.held
	if n == before {
		return
	}
	c.held, r.held = n, r.held+n-before
	if c.standing == trusted {
		r.trusted += n - before
		return
	}
	if r.bySource[c.source] += n - before; r.bySource[c.source] == 0 {
		delete(r.bySource, c.source)
	}
	switch last := len(r.strangers) - 1; {
	case before == 0:
		c.since, c.index = time.Now(), last+1
		r.strangers = append(r.strangers, c)
	case n == 0:
		r.strangers[c.index], r.strangers[last].index = r.strangers[last], c.index
		r.strangers[last], r.strangers = nil, r.strangers[:last]
	}
}

func (r *Room) greediest() *Claim {
	now := time.Now()
	cost := func(c *Claim) float64 { return float64(c.held) * float64(now.Sub(c.since)) }
	var worst *Claim
	var worstSource int
	for i := range min(len(r.strangers), sampleSize) {
		if len(r.strangers) > sampleSize {
			i = rand.IntN(len(r.strangers))
		}
		c := r.strangers[i]
		if source := r.bySource[c.source]; source > worstSource || source == worstSource && cost(c) > cost(worst) {
			worst, worstSource = c, source
		}
	}
	return worst
}
