package rules

import (
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

func TestTaggedKeysStayApartAndInTheirDomainsSlot(t *testing.T) {
	var store slot.Store
	seen, long := map[string]bool{}, strings.Repeat("{x}", 160)
	for _, value := range []string{"ann", "{a}", "%7Ba%7D", "{}", "}", "{", "ann{shop}", long + "1", long + "2", long + long} {
		key := Tagged(makeKey("shop", []Entry{{Key: "user", Value: value}}, nil, &Rule{}))
		if seen[string(key)] || len(key) > maxKeyBytes || store.OfKey(key) != store.OfKey([]byte("shop")) || !strings.HasPrefix(string(key), "shop:user=") {
			t.Errorf("%q has the key %q", value, key)
		}
		seen[string(key)] = true
	}
}
