// Package usage counts, for each configured tenant, the requests that were granted, were
// refused or failed, and finds the keys that are refused most.
//
// A command may pass an edge and be sent to several replicas, so each count is taken in
// the one place that sees a command exactly once:
//
//	granted, refused   where it first runs, by the replica that proposed that copy
//	failed             by the front end that gives a gateway its last word, after any retries
//
// So the counts of all processes add up to the cluster's. An edge also passes its failures
// on to some replica, because the status of the cluster is made from the replicas alone.
package usage

import (
	"iter"
	"sync"
	"sync/atomic"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

// Meter has one process's counts. It is safe for concurrent use. A nil *Meter counts nothing.
type Meter struct {
	tenants func() *tenant.Set
	sheet   atomic.Pointer[Sheet]

	// mu guards the making of a sheet, and the rest.
	mu sync.Mutex
	// nextToPassOn is the index at which TakeFailures stopped.
	nextToPassOn int
}

// NewMeter follows the tenants that the function returns. One that stays keeps its counts.
func NewMeter(tenants func() *tenant.Set) *Meter { return &Meter{tenants: tenants} }

// Sheet has an account for each tenant of one Set. It never changes. A nil *Sheet has no tenants.
type Sheet struct {
	set      *tenant.Set
	accounts []*Account
	byName   map[string]int
}

// Sheet is nil if no tenants are configured now. Hot paths ask once for many commands.
func (m *Meter) Sheet() *Sheet {
	if m == nil {
		return nil
	}
	set := m.tenants()
	if set == nil {
		return nil
	}
	if s := m.sheet.Load(); s != nil && s.set == set {
		return s
	}
	return m.newSheet()
}

func (m *Meter) newSheet() *Sheet {
	m.mu.Lock()
	defer m.mu.Unlock()
	set := m.tenants() // again, or a slow caller could bring back an older one
	old, s := m.sheet.Load(), &Sheet{set: set, byName: map[string]int{}}
	for i, t := range set.All() {
		account := new(Account)
		if was, known := old.find(t.Name); known {
			account = old.accounts[was]
		}
		s.accounts, s.byName[t.Name] = append(s.accounts, account), i
	}
	m.sheet.Store(s)
	return s
}

func (s *Sheet) find(name string) (index int, known bool) {
	if s != nil {
		index, known = s.byName[name]
	}
	return index, known
}

func (s *Sheet) all() iter.Seq2[tenant.Tenant, *Account] {
	return func(yield func(tenant.Tenant, *Account) bool) {
		for i := 0; s != nil && i < len(s.accounts) && yield(s.set.All()[i], s.accounts[i]); i++ {
		}
	}
}

// Of returns the account of the tenant that a stored key belongs to, or nil.
func (s *Sheet) Of(key []byte) *Account {
	if s == nil {
		return nil
	}
	_, name := command.SplitKey(key)
	if i := s.set.Of(name); i != tenant.None {
		return s.accounts[i]
	}
	return nil
}

// For returns the account of the first key of a valid command that belongs to a tenant, or nil.
func (s *Sheet) For(cmd command.Command) *Account {
	if s == nil {
		return nil
	}
	return s.firstIn(cmd)
}

func (s *Sheet) firstIn(cmd command.Command) *Account {
	if kind, key, _ := command.Common(cmd); kind != 0 {
		return s.Of(key)
	}
	for op := range cmd.Ops() {
		var name [command.TenantNameBytes]byte
		if account := s.Of(op.TenantName(name[:])); account != nil {
			return account
		}
	}
	return nil
}

// Account has one tenant's counts. A nil *Account counts nothing.
type Account struct {
	granted, refused, failed atomic.Uint64
	// failedAtEdges is what edges have passed on. passedOn is how much of both kinds of
	// failure this process has passed on in turn; the Meter's lock guards it.
	failedAtEdges atomic.Uint64
	passedOn      uint64

	mu     sync.Mutex
	keys   refusedKeys
	recent recent
}

// CountVerdict counts a request for quota.
func (a *Account) CountVerdict(granted bool) {
	switch {
	case a == nil:
	case granted:
		a.granted.Add(1)
	default:
		a.refused.Add(1)
	}
}

// CountRefusedKey notes a stored key that had no room.
func (a *Account) CountRefusedKey(key []byte) {
	if a != nil {
		_, name := command.SplitKey(key)
		a.mu.Lock()
		a.keys.add(name)
		a.mu.Unlock()
	}
}

// IsFailure reports whether an error is the service's doing, and not a mistake of the caller's.
func IsFailure(code command.Code) bool {
	return !code.IsOutcome() && code != command.CodeNoAuth && code != command.CodeNoPerm
}

// CountFailure counts a command whose last word was an error for which IsFailure holds.
func (a *Account) CountFailure() {
	if a != nil {
		a.failed.Add(1)
	}
}

// TakeFailures yields, by tenant, the failures that it has not yielded before. If the
// caller stops, the next call goes on from there, so that every tenant has its turn.
func (m *Meter) TakeFailures(yield func(name string, failures uint64) bool) {
	s := m.Sheet()
	if s == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for range s.accounts {
		i := m.nextToPassOn % len(s.accounts)
		a := s.accounts[i]
		news := a.total().Failed - a.passedOn
		m.nextToPassOn, a.passedOn = i+1, a.passedOn+news
		if news > 0 && !yield(s.set.All()[i].Name, news) {
			return
		}
	}
}

// AddFailures takes what an edge's TakeFailures yielded, if the tenant is known here
// and the edge may speak for it.
func (m *Meter) AddFailures(name string, failures uint64, maySpeakFor func(tenant.Tenant) bool) {
	s := m.Sheet()
	if i, known := s.find(name); known && maySpeakFor(s.set.All()[i]) {
		s.accounts[i].failedAtEdges.Add(failures)
	}
}
