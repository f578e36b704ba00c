// Package tenant says which of the configured tenants a name belongs to.
//
// A tenant is a name for the keys, holds and TH.ONCE ids under some prefixes. The
// users file lists them (package auth). They are each process's own configuration,
// and no part of the replicated state.
package tenant

import (
	"fmt"
	"slices"
	"strings"
)

// MaxTenants bounds the metrics that have a label for each tenant.
const MaxTenants = 1000

// What a replica sets aside in its memory for each tenant.
const (
	// AccountBytes is for its counts and its most refused keys (package usage).
	AccountBytes = 7 << 10
	// LedgerBytes is for the room that it takes, of which each of the executor's jobs has a copy.
	LedgerBytes = 3 << 10
	// PagesBytes is for its part of the metrics and of the status, with as many being written at once as may be (package admin).
	PagesBytes = 32 << 10
)

// None is the index of the names that belong to no tenant.
const None = -1

// Tenant is one tenant as it is configured.
type Tenant struct {
	Name string
	// Prefixes are what its keys and ids start with, in any database.
	Prefixes []string
	// IDSpaces are the prefixes of its users' HTTP idempotency keys.
	IDSpaces []string
	// ShareBytes is the room that it may take, and that is kept for it. With
	// zero it has neither: it uses the common room, and is only counted.
	ShareBytes int64
}

// Set is some tenants, no two of which have a name in common. It never changes, so
// any goroutine may use it. A nil *Set is valid, and has no tenants.
type Set struct {
	tenants []Tenant
	trie    trie
}

// NewSet keeps the order of the tenants. It returns nil if there are none.
func NewSet(tenants []Tenant) (*Set, error) {
	if len(tenants) == 0 {
		return nil, nil
	}
	if len(tenants) > MaxTenants {
		return nil, fmt.Errorf("there are %d tenants, and at most %d are allowed", len(tenants), MaxTenants)
	}
	var leaves []leaf
	for i, t := range tenants {
		if slices.ContainsFunc(tenants[:i], func(other Tenant) bool { return other.Name == t.Name }) {
			return nil, fmt.Errorf("two tenants are named %s", t.Name)
		}
		if len(t.Prefixes) == 0 || slices.Contains(t.Prefixes, "") {
			return nil, fmt.Errorf("tenant %s needs prefixes, and none may be empty", t.Name)
		}
		for _, prefix := range slices.Concat(t.Prefixes, t.IDSpaces) {
			leaves = append(leaves, leaf{prefix, i})
		}
	}
	// In this order, a prefix that starts any other starts the next.
	slices.SortStableFunc(leaves, func(a, b leaf) int { return strings.Compare(a.prefix, b.prefix) })
	for i, next := range leaves[1:] {
		if first := leaves[i]; strings.HasPrefix(next.prefix, first.prefix) {
			return nil, fmt.Errorf("the prefix %q of tenant %s also covers %q of tenant %s",
				first.prefix, tenants[first.tenant].Name, next.prefix, tenants[next.tenant].Name)
		}
	}
	return &Set{tenants, newTrie(leaves)}, nil
}

// All returns the tenants by index. The caller must not change them.
func (s *Set) All() []Tenant {
	if s == nil {
		return nil
	}
	return s.tenants
}

// Of returns the index of the tenant that a key or an id belongs to, or None. The
// name comes without its database's mark. It takes a few nanoseconds, and no memory.
func (s *Set) Of(name []byte) int {
	if s == nil {
		return None
	}
	return s.trie.find(name)
}

// MemoryBytes is the most that a replica takes for having these tenants, apart from their keys.
func (s *Set) MemoryBytes() int64 {
	if s == nil {
		return 0
	}
	const versions = 3 // one is in force, one is being counted, and one is being read
	return int64(len(s.tenants)*(AccountBytes+LedgerBytes+PagesBytes) + versions*s.trie.bytes())
}

// Equal reports whether nothing differs.
func (s *Set) Equal(other *Set) bool {
	return slices.EqualFunc(s.All(), other.All(), func(a, b Tenant) bool {
		return a.Name == b.Name && a.ShareBytes == b.ShareBytes && a.HasSameNames(b)
	})
}

// HasSameNames reports whether exactly the same keys and ids belong to both.
func (t Tenant) HasSameNames(other Tenant) bool {
	return slices.Equal(t.Prefixes, other.Prefixes) && slices.Equal(t.IDSpaces, other.IDSpaces)
}
