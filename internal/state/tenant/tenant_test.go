package tenant

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestANameBelongsToTheTenantWhosePrefixItHas(t *testing.T) {
	text := func(least int) *rapid.Generator[string] {
		return rapid.StringOfN(rapid.RuneFrom([]rune("ab:\x00é")), least, 5, -1)
	}
	rapid.Check(t, func(t *rapid.T) {
		var tenants []Tenant
		for i, prefix := range rapid.SliceOf(text(1)).Draw(t, "prefixes") {
			overlaps := slices.ContainsFunc(tenants, func(other Tenant) bool {
				return strings.HasPrefix(prefix, other.Prefixes[0]) || strings.HasPrefix(other.Prefixes[0], prefix)
			})
			more := append(slices.Clip(tenants), Tenant{Name: fmt.Sprint(i), Prefixes: []string{prefix}})
			if _, err := NewSet(more); (err != nil) != overlaps {
				t.Fatalf("%v gave %v", more, err)
			} else if !overlaps {
				tenants = more
			}
		}
		set, _ := NewSet(tenants)
		names := rapid.SliceOf(text(0)).Draw(t, "names")
		for _, each := range tenants {
			names = append(names, each.Prefixes[0], each.Prefixes[0]+"a", each.Prefixes[0][1:])
		}
		for _, name := range names {
			want := slices.IndexFunc(tenants, func(each Tenant) bool { return strings.HasPrefix(name, each.Prefixes[0]) })
			if got := set.Of([]byte(name)); got != want {
				t.Fatalf("%q belongs to %d, want %d", name, got, want)
			}
		}
	})
}

func numbered(count int) (tenants []Tenant) {
	for i := range count {
		tenants = append(tenants, Tenant{Name: fmt.Sprint(i), Prefixes: []string{fmt.Sprintf("customer-%d:", i)}})
	}
	return tenants
}

func TestThereIsALimitOnTenants(t *testing.T) {
	if _, err := NewSet(numbered(MaxTenants)); err != nil {
		t.Error(err)
	}
	if _, err := NewSet(numbered(MaxTenants + 1)); err == nil {
		t.Error("one too many was taken")
	}
}

func BenchmarkOf(b *testing.B) {
	for _, count := range []int{1, 100, MaxTenants} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			set, _ := NewSet(numbered(count))
			var names [4096][]byte
			for i := range names {
				names[i] = fmt.Appendf(nil, "customer-%d:key-%d", i*i*31%8191%count, i)
			}
			for i := 0; b.Loop(); i++ {
				set.Of(names[i%len(names)])
			}
		})
	}
}
