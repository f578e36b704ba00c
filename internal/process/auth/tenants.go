package auth

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/process/settings/size"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

// tenantSpec is one tenant as the operator writes it.
//
// A Share keeps a tenant from filling the store, and keeps its room from others. It is off if left out, since room that is
// kept may lie unused; turn it on where tenants must not hurt each other. The gain has no figure.
// Tenants cost a replica 13 to 20% of its peak (journal/107).
type tenantSpec struct {
	Name     string   `yaml:"name"`
	Prefixes []string `yaml:"prefixes"`
	Share    string   `yaml:"share"`
}

func (s tenantSpec) check() (tenant.Tenant, error) {
	if !validName.MatchString(s.Name) {
		return tenant.Tenant{}, errors.New("a name is 1 to 64 letters, digits and _.@-")
	}
	share, err := size.Parse(cmp.Or(s.Share, "0"))
	if err != nil || share == 0 && s.Share != "" {
		return tenant.Tenant{}, errors.New("share must be a size above zero, such as 64MiB")
	}
	return tenant.Tenant{Name: s.Name, Prefixes: s.Prefixes, ShareBytes: share}, nil
}

// checkTenants also gives each tenant the personal ids of the users who may spend
// nowhere else. Those ids start with no prefix of its own, and would escape its share.
func checkTenants(specs []tenantSpec, users []entry) (*tenant.Set, error) {
	var tenants []tenant.Tenant
	for i, spec := range specs {
		t, err := spec.check()
		if err != nil {
			return nil, fmt.Errorf("tenant %d: %w", i+1, err)
		}
		outside := func(prefix string) bool { return !hasAnyPrefix([]byte(prefix), t.Prefixes) }
		for _, user := range users {
			if spends := user.rights.spendsUnder(); len(spends) > 0 && !slices.ContainsFunc(spends, outside) {
				t.IDSpaces = append(t.IDSpaces, personalIDSpace(user.name))
			}
		}
		tenants = append(tenants, t)
	}
	return tenant.NewSet(tenants)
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
