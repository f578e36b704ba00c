package share

import (
	"net"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// processors limits how many of a room's connections compute at once on
// goroutines of their own. The loop that serves all commands is a goroutine too,
// and after each sleep it queues for a thread behind every one that can run.
type processors struct{ strangers, users *Turns }

const (
	// strangersPart of the threads may work for strangers. Every user begins as one,
	// so this also sets how fast a fleet can connect again.
	strangersPart = 4
	// turnsPerThread keeps the threads busy for users while turns change hands. The
	// loop waits for as many, each of at most about half a millisecond.
	turnsPerThread = 4

	// loginTurns are enough for a handshake and a login. A connection queues for the
	// first, and then goes ahead of its party's others. If it queued for each, nobody
	// in a large crowd would finish before all had begun, and all would time out.
	loginTurns = 12
)

func newProcessors() processors {
	threads := runtime.GOMAXPROCS(0)
	p := processors{strangers: NewTurns(max(1, threads/strangersPart)), users: NewTurns(turnsPerThread * threads)}
	p.strangers.staleAfter = timeouts.LoginStale
	return p
}

// familiar has the addresses from which somebody has lately logged in. A flood from thousands of others looks
// like as many honest clients, so these have half of the strangers' turns to themselves if they want them.
type familiar struct{ newer, older map[string]bool }

// familiarAddresses are remembered at least, and at most twice as many.
const familiarAddresses = 2048

func (f *familiar) has(address string) bool { return f.newer[address] || f.older[address] }

func (f *familiar) add(address string) {
	if f.newer == nil || len(f.newer) == familiarAddresses {
		f.newer, f.older = map[string]bool{}, f.newer
	}
	f.newer[address] = true
}

// BeginTurn waits until the connection may compute. It must not block before
// EndTurn. It reports false if the claim ends first.
//
// One goroutine at a time may use a claim's turns.
func (c *Claim) BeginTurn() bool {
	c.room.mu.Lock()
	party, turns, favoured := c.party, c.room.processors.users, false
	if c.user == nil {
		turns, favoured = c.room.processors.strangers, c.room.familiar.has(party)
	}
	c.room.mu.Unlock()
	c.turnsBegun++
	underWay := c.turnsBegun > 1 && c.turnsBegun <= loginTurns
	if c.EndTurn(); !turns.take(party, favoured, underWay, c.ended) {
		return false
	}
	if c.turn.Store(turns); c.turnsBegun == 1 {
		c.room.mu.Lock()
		c.servedAt = time.Now()
		c.room.mu.Unlock()
	}
	return true
}

// EndTurn does nothing if the claim has no turn.
func (c *Claim) EndTurn() {
	if turns := c.turn.Swap(nil); turns != nil {
		turns.Release()
	}
}

// GiveWay is for work that may block, and so cannot be done in a turn. It spends
// one on going to the back of Go's queue, so that only a few such connections
// are in that queue at a time.
func (c *Claim) GiveWay() {
	if c.BeginTurn() {
		runtime.Gosched()
		c.EndTurn()
	}
}

// Paced is a connection whose reader has a turn from each Read until its next
// Read or Write. It goes beneath a TLS handshake, which computes between those.
type Paced struct {
	net.Conn
	Claim   *Claim
	stopped atomic.Bool
}

func (p *Paced) Read(b []byte) (int, error) {
	if p.stopped.Load() {
		return p.Conn.Read(b)
	}
	p.Claim.EndTurn()
	n, err := p.Conn.Read(b)
	if n == 0 {
		return 0, err
	}
	if !p.Claim.BeginTurn() {
		return 0, net.ErrClosed
	}
	runtime.Gosched() // or one handshake would pass its thread straight to the next
	return n, err
}

func (p *Paced) Write(b []byte) (int, error) {
	if !p.stopped.Load() {
		p.Claim.EndTurn()
	}
	return p.Conn.Write(b)
}

// Stop makes it an ordinary connection, which several goroutines may use.
func (p *Paced) Stop() {
	p.Claim.EndTurn()
	p.stopped.Store(true)
}
