package share

import (
	"sync"
	"sync/atomic"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
)

// timesFree is how many times what is left of a pool one user may hold. So a
// user who is alone gets two thirds, and the next two thirds of the rest.
// Packet switches share their buffers so (Choudhury and Hahne, 1998).
const timesFree = 2

// Pool is a fixed number of bytes, of which each user has a Portion. It is safe
// for concurrent use.
type Pool struct {
	size int64

	// mu guards every change, also to a portion. Reading a count needs no lock.
	mu          sync.Mutex
	taken, owed atomic.Int64
	portions    map[string]*Portion
	whole       Portion
}

// NewPool returns a pool of which nothing is taken.
func NewPool(size int) *Pool {
	p := &Pool{size: int64(size), portions: map[string]*Portion{}}
	p.whole.pool = p
	return p
}

// Taken is how much is in use, overdrafts included.
func (p *Pool) Taken() int { return int(p.taken.Load() + p.owed.Load()) }

// For returns a user's portion. Where there are no users, or user is nil, that
// is the whole pool.
func (p *Pool) For(user *auth.User) *Portion {
	if user == nil || user.IsAnonymous() {
		return &p.whole
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	portion := p.portions[user.Name()]
	if portion == nil {
		portion = &Portion{pool: p}
		p.portions[user.Name()] = portion
	}
	return portion
}

// Portion is what all of one user's connections hold of a pool.
type Portion struct {
	pool *Pool
	// owed is an overdraft. It counts against this user alone, or many small ones
	// could leave the others nothing.
	taken, owed atomic.Int64
}

// Free is how much more the user may take. It is negative if the user holds too
// much, and should give some back.
func (u *Portion) Free() int { return int(u.room() - u.owed.Load()) }

// Spare is Free less a quarter of all that the user may hold. It is for what can
// as well wait, which so leaves room for what cannot.
func (u *Portion) Spare() int {
	free := u.Free()
	return free - (free+int(u.taken.Load()+u.owed.Load()))/4
}

func (u *Portion) room() int64 {
	free := u.pool.size - u.pool.taken.Load()
	if u == &u.pool.whole {
		return free
	}
	return (timesFree*free - u.taken.Load()) / (timesFree + 1)
}

// Take takes n, or reports false and takes nothing.
func (u *Portion) Take(n int) bool {
	u.pool.mu.Lock()
	defer u.pool.mu.Unlock()
	if n > u.Free() {
		return false
	}
	u.add(int64(n))
	return true
}

// Overdraw takes n even if that is more than is free, for memory that is in use
// already. It may be negative.
func (u *Portion) Overdraw(n int) {
	u.pool.mu.Lock()
	defer u.pool.mu.Unlock()
	u.add(int64(n))
}

// Return gives back what was taken.
func (u *Portion) Return(n int) { u.Overdraw(-n) }

// add takes as much as the user may, and owes the rest.
func (u *Portion) add(n int64) {
	taken := min(u.owed.Load()+n, max(u.room(), 0))
	u.taken.Add(taken)
	u.pool.taken.Add(taken)
	if owed := n - taken; owed != 0 {
		u.owed.Add(owed)
		u.pool.owed.Add(owed)
	}
}
