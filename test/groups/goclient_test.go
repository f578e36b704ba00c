package groups

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/client"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

const sharedSecret = "one secret for everybody"

// withUsers adds an admin for the edges, and returns a function that writes the file again with other users.
func withUsers(t *testing.T, config *local.Config, others string) (rewrite func(others string)) {
	dir := t.TempDir()
	secret, users := filepath.Join(dir, "secret"), filepath.Join(dir, "users.yaml")
	must(t, os.WriteFile(secret, []byte(sharedSecret), 0o600))
	rewrite = func(others string) {
		must(t, os.WriteFile(users, []byte("{users: [{name: ops, role: admin, secret_file: secret}, "+others+"]}"), 0o600))
	}
	rewrite(others)
	config.ServeFlags = append(config.ServeFlags, "--users", users)
	config.EdgeFlags = []string{"--users", users, "--user", "ops", "--secret-file", secret}
	return rewrite
}

func dialWith(t *testing.T, addresses []string, options ...client.Option) *client.Client {
	c, err := client.Dial(localtest.Context(t), addresses, options...)
	must(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

func TestAGoClientNamesAStoreAtItsEdges(t *testing.T) {
	t.Parallel()
	config := threeGroups(1)
	config.Edges = 2
	c := localtest.Start(t, config)
	status, err := c.Replicas[0].Status(t.Context())
	must(t, err)
	c.Edges[1].Kill()
	edges := []string{c.Edges[0].Addr, c.Edges[1].Addr}
	must(t, dialWith(t, edges, client.WithCluster(status.Group.Store)).Add(t.Context(), "k", 1))
	if err := dialWith(t, edges, client.WithCluster("another"), client.WithoutWaiting()).Add(t.Context(), "k", 1); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("under another store's name it got %v", err)
	}
}

func TestAGoClientsErrorsHaveTheirKinds(t *testing.T) {
	t.Parallel()
	config := threeGroups(1)
	withUsers(t, &config, "{name: gateway, role: spend, prefixes: ['t:'], secret_file: secret}")
	c := localtest.Start(t, config)
	connectAs(t, c.Edges[0], "ops", sharedSecret).expect("SET t:word hello", "OK", "SET t:padded 007", "OK")
	gateway := dialWith(t, strings.Split(c.List(local.RESP), ","), client.WithPassword("gateway", sharedSecret))
	for _, key := range []string{"t:word", "t:padded"} {
		if _, _, err := gateway.Get(t.Context(), key); !errors.Is(err, client.ErrWrongType) {
			t.Errorf("%s: got %v", key, err)
		}
	}
	if err := gateway.SetPlan(t.Context(), "pro", client.Plan{}); !errors.Is(err, client.ErrDenied) {
		t.Errorf("a change of a plan got %v", err)
	}
}

func TestAGoClientFollowsItsUser(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	config := oneCluster(1)
	config.Edges = 2
	rewrite := withUsers(t, &config, "{name: old, role: spend, prefixes: ['t:'], secret_file: secret}, {name: new, role: spend, prefixes: ['t:', 'u:'], secret_file: secret}")
	c := localtest.Start(t, config)
	var user atomic.Value
	user.Store("old")
	gateway := dialWith(t, []string{c.Edges[0].Addr, c.Edges[1].Addr}, client.WithCredentials(func() (string, string, error) { return user.Load().(string), sharedSecret, nil }))
	until := func(key string, want error) {
		t.Helper()
		for began := time.Now(); !errors.Is(gateway.Add(t.Context(), key, -1), want); time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > localtest.Timeout {
				t.Fatalf("%s gets %v, and never %v", key, gateway.Add(t.Context(), key, -1), want)
			}
		}
	}

	user.Store("new")
	must(t, c.Edges[0].Stop())
	must(t, c.Edges[0].Start())
	until("u:k", nil)
	for range 100 {
		if err := gateway.Add(t.Context(), "t:k", -1); errors.Is(err, client.ErrDenied) {
			t.Fatal(err)
		}
	}

	rewrite("")
	for _, edge := range c.Edges {
		must(t, edge.Stop())
		must(t, edge.Start())
	}
	until("t:k", client.ErrDenied)
}
