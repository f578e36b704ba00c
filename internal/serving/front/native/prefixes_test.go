package native

import (
	"slices"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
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

func TestATenantIsToldNoOtherTenantsPrefixInAnyFormat(t *testing.T) {
	for f := format.First; f <= format.Supported.Newest; f++ {
		told := prefixesForShop(t, f)
		if !slices.Contains(told, "shop:") || slices.ContainsFunc(told, func(prefix string) bool { return strings.Contains(prefix, "globex") }) {
			t.Errorf("in format %d a reader of shop: was told %q", f, told)
		}
	}
}
