package auth

import (
	"slices"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

const tenantsUsers = `{name: ops, role: admin, secret_file: s}
- {name: gateway, role: spend, prefixes: ["acme:"], owns: ["usage:acme:"], secret_file: s}
- {name: team, role: spend, prefixes: ["acme:team:"], secret_file: s}
- {name: both, role: spend, prefixes: ["acme:", "bolt:"], secret_file: s}
tenants:
- `

const acmeAndBolt = `{name: acme, prefixes: ["acme:", "usage:acme:"], share: 2MiB}
- {name: bolt, prefixes: ["bolt:"]}`

func TestATenantHasItsKeysAndItsUsersIdempotencyKeys(t *testing.T) {
	users := must(LoadUsers(usersFile(t, tenantsUsers+acmeAndBolt)))
	set := users.Tenants()
	if all := set.All(); len(all) != 2 || all[0].ShareBytes != 2<<20 || all[1].ShareBytes != 0 {
		t.Fatalf("the tenants are %+v", all)
	}
	if warning := users.Warning(); !strings.HasSuffix(warning, "no share limits them: both") {
		t.Errorf("the warning is %q", warning)
	}
	for name, want := range map[string]int{"acme:k": 0, "usage:acme:k": 0, "bolt:": 1, "acme": tenant.None} {
		if got := set.Of([]byte(name)); got != want {
			t.Errorf("%q belongs to %d, want %d", name, got, want)
		}
	}
	for name, want := range map[string]struct {
		ids  int
		sees []bool
	}{
		"ops":     {tenant.None, []bool{true, true}},
		"gateway": {0, []bool{true, false}},
		"team":    {0, []bool{false, false}},
		"both":    {tenant.None, []bool{false, true}},
	} {
		user := must(users.Authenticate(name, secret))
		ids, sees := set.Of([]byte(user.PersonalID("k"))), []bool{user.SeesTenant(set.All()[0]), user.SeesTenant(set.All()[1])}
		if ids != want.ids || !slices.Equal(sees, want.sees) {
			t.Errorf("%s's ids belong to %d, and it sees %v; want %v", name, ids, sees, want)
		}
		if turns := map[int]string{0: "acme"}[want.ids]; user.Tenant() != turns {
			t.Errorf("%s takes the turns of %q, want %q", name, user.Tenant(), turns)
		}
	}
}

func TestAReloadReplacesTheTenantsOnlyIfTheyChanged(t *testing.T) {
	path := usersFile(t, tenantsUsers+acmeAndBolt)
	users := must(LoadUsers(path))
	first := users.Tenants()
	if users.Reload() != nil || users.Tenants() != first {
		t.Error("the same file gave other tenants")
	}
	write(t, path, "users:\n- "+tenantsUsers+strings.Replace(acmeAndBolt, "2MiB", "3MiB", 1))
	if users.Reload() != nil || users.Tenants().All()[0].ShareBytes != 3<<20 {
		t.Error("a new share was not taken")
	}
}

func TestMistakesInTenantsAreRefused(t *testing.T) {
	for text, want := range map[string]string{
		`{name: a}`:                              "needs prefixes",
		`{name: a, prefixes: [""]}`:              "none may be empty",
		`{name: "a b", prefixes: [a]}`:           "a name is",
		`{name: a, prefixes: [a], share: 0}`:     "above zero",
		`{name: a, prefixes: [a], share: lots}`:  "such as 64MiB",
		`{name: a, prefixes: [a], shares: 1MiB}`: `yaml:7: a tenant has no field "shares"`,
		`{name: a, prefixes: [a], share: 16}`:    "yaml:7: share needs a unit: write 16MiB, or 16B",
		`{name: a, prefixes: [“a:”]}`:            "yaml:7: an item of prefixes is in curly quotes",
		`{name: a, prefixes: [a], share: }`:      "yaml:7: share is blank",

		"{name: a, prefixes: [a]}\n- {name: a, prefixes: [b]}":  "yaml:8: two tenants are named a",
		"{name: a, prefixes: [ab]}\n- {name: b, prefixes: [a]}": `"a" of tenant b also covers "ab" of tenant a`,
	} {
		if _, err := LoadUsers(usersFile(t, tenantsUsers+text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v, want %q", text, err, want)
		}
	}
}
