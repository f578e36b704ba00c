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

func TestASourcesKeyDoesNotDependOnTheSourcesBeforeIt(t *testing.T) {
	account := "shop:account=" + strings.Repeat("x", maxKeyBytes-len("shop:account="))
	alone := (&Rule{Sources: []Source{{Name: "prepaid"}}}).sourcesFor([]byte(account), nil)
	second := (&Rule{Sources: []Source{{}, {Name: "prepaid"}}}).sourcesFor([]byte(account), nil)
	if string(alone[0].Key) != string(second[1].Key) {
		t.Errorf("it is %s, or else %s", alone[0].Key, second[1].Key)
	}
}
