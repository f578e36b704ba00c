package examples

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// TestLiteLLM has two instances share each limit of five. One that fell back to counting alone would admit five more.
func TestLiteLLM(t *testing.T) {
	python := longtest.Need(t, "../.tools/limiters-litellm/bin/python", "make tools")
	t.Run("Tallyhouse", func(t *testing.T) {
		t.Parallel()
		users := filepath.Join(t.TempDir(), "users.yaml")
		must(t, os.WriteFile(filepath.Join(filepath.Dir(users), "secret"), []byte(limiterSecret), 0o600))
		must(t, os.WriteFile(users, []byte(`users: [{name: limiter, role: spend, prefixes: [], owns: ["{"], deadline: 30s, secret_file: secret}]`), 0o600))
		flags := []string{"--users", users}
		t.Run("edge", func(t *testing.T) {
			t.Parallel()
			edge := localtest.Start(t, local.Config{Replicas: 3, Edges: 1, EdgeFlags: flags}).Edges[0].Addr
			runLiteLLM(t, python, edge, edge)
		})
		t.Run("replicas", func(t *testing.T) {
			t.Parallel()
			runLiteLLM(t, python, localtest.Start(t, local.Config{Replicas: 3, ServeFlags: flags}).Addrs()[:2]...)
		})
	})
	t.Run("Redis", func(t *testing.T) {
		t.Parallel()
		redis := localtest.Redis(t, "--user", "limiter", "on", ">"+limiterSecret, "~*", "&*", "+@all")
		runLiteLLM(t, python, redis, redis)
	})
}

// runLiteLLM starts an instance for each of the store's addresses.
func runLiteLLM(t *testing.T, python string, stores ...string) {
	var instances []example
	for _, store := range stores {
		e := newExample(t)
		e.run([]string{"PORT=" + port(e.addr), "REDIS_URL=redis://limiter:" + limiterSecret + "@" + store, "LITELLM_RATE_LIMIT_WINDOW_SIZE=3600"},
			python, "limiters/litellm/limiter.py")
		instances = append(instances, e)
	}
	ask := func(turn int, action, key string) response {
		return send(fmt.Sprintf("http://%s/%s/%s", instances[turn%len(instances)].addr, action, key), "")
	}
	for _, limit := range []string{"requests", "tokens", "parallel"} {
		var statuses []string
		for turn := range 12 {
			statuses = append(statuses, fmt.Sprint(ask(turn, limit, limit+"-ann").status))
		}
		if got, want := strings.Join(statuses, " ")+" ", strings.Repeat("200 ", 5)+strings.Repeat("429 ", 7); got != want {
			t.Errorf("%s, in turn: got %s, want %s", limit, got, want)
		}

		var admitted atomic.Int64
		var wg sync.WaitGroup
		for turn := range 32 {
			wg.Go(func() {
				if r := ask(turn, limit, limit+"-crowd"); r.status == http.StatusOK {
					admitted.Add(1)
				} else if r.status != http.StatusTooManyRequests {
					t.Errorf("%s, in a crowd: %d %s", limit, r.status, r.body)
				}
			})
		}
		if wg.Wait(); admitted.Load() != 5 {
			t.Errorf("%s: %d of a crowd were admitted", limit, admitted.Load())
		}
	}
	// A request that ends at one instance makes room at the other.
	ask(0, "finish", "parallel-ann").expect(t, http.StatusOK, "")
	ask(1, "parallel", "parallel-ann").expect(t, http.StatusOK, "")
	ask(0, "parallel", "parallel-ann").expect(t, http.StatusTooManyRequests, "")
}
