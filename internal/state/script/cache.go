package script

import (
	"container/list"
	"crypto/sha1"
	"encoding/hex"
	"slices"
	"sync"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
)

const (
	// cacheBytes holds a thousand scripts of the size that limiters send.
	cacheBytes = 2 << 20
	// cachedBytes is what a script takes in the cache besides its source.
	cachedBytes = 200
	// shelfBytes is what a user takes. An edge may name any number of them.
	shelfBytes = 1 << 10
)

// Hash is a script's name: the SHA-1 of its source.
type Hash [sha1.Size]byte

// HashOf returns a script's name.
func HashOf(source []byte) Hash { return sha1.Sum(source) }

// ParseHash reads a hash in either case.
func ParseHash(text []byte) (h Hash, ok bool) {
	if len(text) != hex.EncodedLen(len(h)) {
		return h, false
	}
	_, err := hex.Decode(h[:], text)
	return h, err == nil
}

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// Cache is the scripts that one process has lately been sent. It is not replicated,
// since each call carries its source. The zero value is empty. It is safe for concurrent use.
//
// Any user may call any script, but each pays for those that it uses, and the one who
// holds the most makes room. So nobody can push out the scripts of a user who has few.
// The same holds among the users behind one payer: see [submit.KeeperFor].
type Cache struct {
	mu      sync.Mutex
	shelves map[string]*shelf // by user
	// paid is the bytes of each payer's shelves.
	paid  map[string]int
	bytes int
}

// shelf is one user's scripts.
type shelf struct {
	user, payer string
	byHash      map[Hash]*list.Element
	recent      list.List // of cached, the most recently used first
	bytes       int
}

type cached struct {
	hash   Hash
	source []byte
	// sender is a user who sent the source itself, or "" if none is known. Calling a script makes nobody that.
	sender string
	reach  Reach
}

// Add copies a script, and forgets others if it needs their room.
func (c *Cache) Add(user string, source []byte) Hash { return c.add(user, user, source) }

// Lend is Add for a user who has only named the script by its hash.
func (c *Cache) Lend(user string, source []byte) { c.add(user, "", source) }

func (c *Cache) add(user, sender string, source []byte) Hash {
	h := HashOf(source)
	c.mu.Lock()
	defer c.mu.Unlock()
	if kept, ok := c.shelves[user].use(h); !ok {
		c.keep(user, cached{h, slices.Clone(source), sender, UnknownReach})
	} else if e := c.shelves[user].byHash[h]; sender != "" && e.Value.(cached).sender != sender {
		e.Value = cached{h, kept, sender, e.Value.(cached).reach}
	}
	return h
}

// Senders lists users who have sent a script's source, and may name one twice.
func (c *Cache) Senders(h Hash) (users []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.shelves {
		if e := s.byHash[h]; e != nil && e.Value.(cached).sender != "" {
			users = append(users, e.Value.(cached).sender)
		}
	}
	return users
}

// Get returns a script's source, which must not be changed.
func (c *Cache) Get(user string, h Hash) (source []byte, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if source, ok = c.shelves[user].use(h); ok {
		return source, true
	}
	for _, other := range c.shelves {
		if e := other.byHash[h]; e != nil {
			script := e.Value.(cached)
			c.keep(user, script)
			return script.source, true
		}
	}
	return nil, false
}

// Reach returns what SetReach has been told of one of the user's scripts.
func (c *Cache) Reach(user string, h Hash) Reach {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.shelves[user]; s != nil && s.byHash[h] != nil {
		return s.byHash[h].Value.(cached).reach
	}
	return UnknownReach
}

// SetReach remembers a script's reach, for as long as the user has the script.
func (c *Cache) SetReach(user string, h Hash, reach Reach) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.shelves[user]; s != nil && s.byHash[h] != nil {
		script := s.byHash[h].Value.(cached)
		script.reach = reach
		s.byHash[h].Value = script
	}
}

// Flush forgets every script.
func (c *Cache) Flush() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.shelves, c.paid, c.bytes = nil, nil, 0
}

func (c *Cache) keep(user string, script cached) {
	if c.shelves == nil {
		c.shelves, c.paid = map[string]*shelf{}, map[string]int{}
	}
	own := c.shelves[user]
	if own == nil {
		own = &shelf{user: user, payer: submit.PayerOf(user), byHash: map[Hash]*list.Element{}}
		c.shelves[user] = own
		c.charge(own, shelfBytes)
	}
	own.byHash[script.hash] = own.recent.PushFront(script)
	for c.charge(own, script.bytes()); c.bytes > cacheBytes; {
		c.forgetOldest(c.largest())
	}
}

func (c *Cache) charge(s *shelf, bytes int) {
	s.bytes, c.bytes = s.bytes+bytes, c.bytes+bytes
	if c.paid[s.payer] += bytes; c.paid[s.payer] == 0 {
		delete(c.paid, s.payer)
	}
}

// largest returns the fullest shelf of the payer who holds the most.
func (c *Cache) largest() (largest *shelf) {
	mostPaid := 0
	for _, s := range c.shelves {
		if paid := c.paid[s.payer]; paid > mostPaid || paid == mostPaid && s.bytes > largest.bytes {
			largest, mostPaid = s, paid
		}
	}
	return largest
}

func (c *Cache) forgetOldest(s *shelf) {
	oldest := s.recent.Remove(s.recent.Back()).(cached)
	delete(s.byHash, oldest.hash)
	if c.charge(s, -oldest.bytes()); s.recent.Len() == 0 {
		c.charge(s, -s.bytes)
		delete(c.shelves, s.user)
	}
}

// use finds a script, and makes it the last to be forgotten. The shelf may be nil.
func (s *shelf) use(h Hash) (source []byte, ok bool) {
	if s == nil || s.byHash[h] == nil {
		return nil, false
	}
	e := s.byHash[h]
	s.recent.MoveToFront(e)
	return e.Value.(cached).source, true
}

func (s cached) bytes() int { return cachedBytes + len(s.source) }
