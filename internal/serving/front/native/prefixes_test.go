package native

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/process/auth/authtest"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// prefixesForShop are those that a group in some format tells a reader of shop:.
func prefixesForShop(t *testing.T, f format.Number) []string {
	reader, err := authtest.Users(t).Authenticate("reader", "the-long-secret-of-reader")
	if err != nil {
		t.Fatal(err)
	}
	owned, _ := slot.NewOwnership(slot.Store{Name: "eu", Prefixes: []string{"globex:", "shop:"}}, slot.Part(0, 2))
	presence := &submit.Presence{Cluster: 1, Ownership: owned, Serves: true}
	l := connect(t, &Server{Backend: mirror{}, Browser: mirror{}, Ready: server.Ready, Buffers: server.Buffers, Presence: func() *submit.Presence { return presence },
		Format: func() format.Number { return f }}, reader)
	l.Ping()
	return (<-l.pongs).Ownership.Prefixes
}

func TestATenantIsToldNoOtherTenantsPrefixInFormat8(t *testing.T) {
	told := prefixesForShop(t, format.Eight)
	knownbug.Expect(t, "Until format 9 is activated, any user can learn the prefixes that are kept together.", "globex:", func() error {
		if slices.Contains(told, "globex:") {
			return fmt.Errorf("a reader of shop: was told %q", told)
		}
		return nil
	})
}

func TestATenantIsToldNoOtherTenantsPrefix(t *testing.T) {
	told := prefixesForShop(t, format.Nine)
	if !slices.Equal(told, []string{"shop:"}) { // its hello has no instance, like that of release 0.2
		t.Errorf("a reader of shop: was told %q", told)
	}
}
