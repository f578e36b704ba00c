package slot

import "slices"

// A store's prefixes may name its tenants, so a client is told only of those that its own keys can have.

// hidden stands for the rest, at the end of such a list. It starts no key of such a client, since a user's prefixes are text.
const hidden = "\xff"

// Screened returns the ownership with only some of its prefixes.
func (o *Ownership) Screened(shows func(prefix string) bool) *Ownership {
	hides := func(prefix string) bool { return !shows(prefix) }
	if !slices.ContainsFunc(o.Prefixes, hides) {
		return o
	}
	screened := *o
	screened.Prefixes = slices.Compact(append(slices.DeleteFunc(slices.Clone(o.Prefixes), hides), hidden))
	return &screened
}

// With returns the store with all the prefixes that either account has. ok is false if both cannot be of one list.
func (s Store) With(other Store) (both Store, ok bool) {
	if slices.Equal(s.Prefixes, other.Prefixes) {
		return s, true
	}
	both = s
	both.Prefixes = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.Prefixes, other.Prefixes))))
	if !s.isScreened() || !other.isScreened() {
		both.Prefixes = slices.DeleteFunc(both.Prefixes, func(prefix string) bool { return prefix == hidden })
	}
	return both, both.check() == nil && s.mayStandFor(both) && other.mayStandFor(both)
}

func (s Store) isScreened() bool { return slices.Contains(s.Prefixes, hidden) }

func (s Store) mayStandFor(all Store) bool {
	return s.isScreened() || slices.Equal(s.Prefixes, all.Prefixes)
}
