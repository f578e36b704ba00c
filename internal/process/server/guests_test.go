package server_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

// The edge's own user is no admin, so it may act only for users whom the replica knows.
func TestAnEdgeServesItsBusyUsersWhetherOrNotTheReplicasKnowThem(t *testing.T) {
	t.Parallel()
	c := newTenants(t, 1)
	edge := c.Edges[0]
	at := slices.Index(edge.Flags, "--users") + 1
	users, err := os.ReadFile(edge.Flags[at])
	must(t, err)
	edge.Flags[at] = filepath.Join(t.TempDir(), "users.yaml")
	must(t, os.WriteFile(edge.Flags[at], bytes.Replace(users, []byte("name: gateway"), []byte("name: stranger"), 1), 0o600))
	must(t, c.Start(localtest.Context(t)))

	text := strings.Repeat("x", 1000)
	must(t, untilItRuns(t, func() error { return respAs(t, c.Replicas[0], "root", "MSET", "acme:text", text, "acme:budget", 10) }))
	for i, user := range []string{"acme", "stranger"} {
		client := redis.NewClient(&redis.Options{Addr: edge.Addr, Username: user, Password: tenantSecret, MaxRetries: -1, ReadTimeout: localtest.Timeout})
		defer client.Close()
		var left int
		must(t, untilItRuns(t, func() error {
			left, err = client.Eval(t.Context(), "return redis.call('TH.DEBIT', KEYS[1], 1)[2]", []string{"acme:budget"}).Int()
			return err
		}))
		var got string
		must(t, untilItRuns(t, func() error { return client.Get(t.Context(), "acme:text").Scan(&got) }))
		if left != 9-i || got != text {
			t.Errorf("%s left %d, and read %d bytes", user, left, len(got))
		}
	}
}
