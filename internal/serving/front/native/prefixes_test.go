package native

import (
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/process/auth/authtest"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

func TestATenantIsToldNoOtherTenantsPrefix(t *testing.T) {
	reader, err := authtest.Users(t).Authenticate("reader", "the-long-secret-of-reader")
	if err != nil {
		t.Fatal(err)
	}
	owned, _ := slot.NewOwnership(slot.Store{Name: "eu", Prefixes: []string{"globex:", "shop:"}}, slot.Part(0, 2))
	presence := &submit.Presence{Cluster: 1, Ownership: owned, Serves: true}
	l := connect(t, &Server{Backend: mirror{}, Browser: mirror{}, Ready: server.Ready, Buffers: server.Buffers, Presence: func() *submit.Presence { return presence }}, reader)
	l.Ping()
	told := (<-l.pongs).Ownership.Prefixes
	if !slices.Equal(told, []string{"shop:"}) { // its hello has no instance, like that of release 0.2
		t.Errorf("a reader of shop: was told %q", told)
	}
}
