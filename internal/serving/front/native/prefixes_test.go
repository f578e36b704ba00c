package native

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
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
	knownbug.Expect(t, "Any user can learn the prefixes that are kept together.", "told .*globex:", func() error {
		if slices.Contains(told, "globex:") {
			return fmt.Errorf("a reader of shop: was told %q", told)
		}
		return nil
	})
}
