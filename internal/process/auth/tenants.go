package auth

import (
	"slices"
	"sort"

	"github.com/tallyhouse/tallyhouse/internal/process/settings/form"
	"github.com/tallyhouse/tallyhouse/internal/process/settings/size"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

// readTenant reads one tenant as the operator writes it.
//
// A share keeps a tenant from filling the store, and keeps its room from others. It is off if left out, since room that is
// kept may lie unused; turn it on where tenants must not hurt each other. The gain has no figure.
// Tenants cost a replica 13 to 20% of its peak (journal/107).
func readTenant(item form.Field) (t tenant.Tenant, err error) {
	fields, err := item.Known("name", "prefixes", "share")
	if err != nil {
		return t, err
	}
	if t.Name, err = readName(fields["name"]); err != nil {
		return t, err
	}
	if t.Prefixes, err = readPrefixes(fields["prefixes"]); err != nil || !fields["share"].Given() {
		return t, err
	}
	share := fields["share"]
	text, err := share.Text()
	if err != nil {
		return t, err
	}
	switch t.ShareBytes, err = size.Parse(text); {
	case err != nil:
		return t, share.Errorf("%w", err)
	case t.ShareBytes == 0:
		return t, share.Errorf("must be above zero; leave it out for the common room")
	}
	return t, nil
}

// readTenants also gives each tenant the personal ids of the users who may spend
// nowhere else. Those ids start with no prefix of its own, and would escape its share.
func readTenants(list form.Field, users []entry) (*tenant.Set, error) {
	items, err := list.Items("a tenant")
	if err != nil {
		return nil, err
	}
	var tenants []tenant.Tenant
	for _, item := range items {
		t, err := readTenant(item)
		if err != nil {
			return nil, err
		}
		outside := func(prefix string) bool { return !hasAnyPrefix([]byte(prefix), t.Prefixes) }
		for _, user := range users {
			if spends := user.rights.spendsUnder(); len(spends) > 0 && !slices.ContainsFunc(spends, outside) {
				t.IDSpaces = append(t.IDSpaces, personalIDSpace(user.name))
				user.rights.tenant = t.Name
			}
		}
		tenants = append(tenants, t)
	}
	if set, err := tenant.NewSet(tenants); err == nil {
		return set, nil
	}
	errorUpTo := func(i int) error {
		_, err := tenant.NewSet(tenants[:i+1])
		return err
	}
	first := sort.Search(len(tenants), func(i int) bool { return errorUpTo(i) != nil })
	return nil, items[first].Blame(errorUpTo(first))
}

// mayEscapeShare reports whether some of the prefixes under which r may spend are in a share, and some in none.
func (r *rights) mayEscapeShare(tenants *tenant.Set) bool {
	var inside, outside bool
	for _, prefix := range r.spendsUnder() {
		if i := tenants.Of([]byte(prefix)); i != tenant.None && tenants.All()[i].ShareBytes > 0 {
			inside = true
		} else {
			outside = true
		}
	}
	return inside && outside
}

// Tenants returns the tenants that the file lists, or nil. A reload that changes
// nothing about them leaves the same pointer, so that is how to notice one that does.
func (u *Users) Tenants() *tenant.Set {
	if u == nil {
		return nil
	}
	return u.tenants.Load()
}

// SeesTenant reports whether the user may know a tenant's figures, which it may if it can read all of its keys.
func (u *User) SeesTenant(t tenant.Tenant) bool {
	return !slices.ContainsFunc(t.Prefixes, func(prefix string) bool { return !u.Sees([]byte(prefix)) })
}

// SpeaksForTenant reports whether the user may add to a tenant's figures, as an edge does. It must be
// able to spend under all of the tenant's prefixes, since whoever only watches has no gateways to speak for.
func (u *User) SpeaksForTenant(t tenant.Tenant) bool {
	return !slices.ContainsFunc(t.Prefixes, func(prefix string) bool { return u.current().over([]byte(prefix)) < Spend })
}
