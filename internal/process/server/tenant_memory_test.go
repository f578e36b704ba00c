package server_test

import (
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// listTenants writes a users file in which each tenant has a user, who may only read.
func listTenants(t *testing.T, path string, count int) {
	secret := fmt.Sprintf("secret_sha256: ['%x']", sha256.Sum256([]byte(tenantSecret)))
	users, tenants := "users:\n- {name: root, role: admin, "+secret+"}\n", "tenants:\n"
	for i := range count {
		users += fmt.Sprintf("- {name: t%063d, role: read, prefixes: ['%[1]d:'], %s}\n", i, secret)
		tenants += fmt.Sprintf("- {name: t%063d, prefixes: ['%[1]d:'], share: 1KiB}\n", i)
	}
	must(t, os.WriteFile(path+".new", []byte(users+tenants), 0o600))
	must(t, os.Rename(path+".new", path))
}

//suite:cores 6
func TestTenantsStayInsideTheMemoryBound(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	const fitting, tooMany = 90, 100
	ctx, path := localtest.Context(t), filepath.Join(t.TempDir(), "users.yaml")
	c := localtest.New(t, local.Config{Binary: plainBinary(t), Replicas: 1, ServeFlags: []string{
		"--max-disk=256MiB", fmt.Sprintf("--max-memory=%dMiB", leastMemoryMiB), "--users", path,
	}})
	p := c.Replicas[0]
	p.Client.Authorization = "Bearer root:" + tenantSecret
	connect := func(user string) *redis.Client {
		return redis.NewClient(&redis.Options{Addr: p.Addr, Username: user, Password: tenantSecret, MaxRetries: -1, ReadTimeout: localtest.Timeout})
	}

	const refusal = "--max-memory leaves them"
	listTenants(t, path, tooMany)
	must(t, p.Start())
	if err := p.Wait(); err == nil || !strings.Contains(err.Error(), refusal) {
		t.Fatalf("with %d tenants, the replica ends with %v", tooMany, err)
	}
	listTenants(t, path, fitting)
	must(t, c.Start(ctx))
	root := connect("root")
	defer root.Close()

	// The keys take all their memory.
	for made, full := 0, false; !full && ctx.Err() == nil; {
		results, _ := root.Pipelined(ctx, func(pipeline redis.Pipeliner) error {
			for range 500 {
				made++
				pipeline.Incr(ctx, fmt.Sprintf("%0500d", made))
			}
			return nil
		})
		full = strings.HasPrefix(fmt.Sprint(results[len(results)-1].Err()), "OOM")
	}
	// Every tenant has many keys refused, and its user many commands denied.
	for i := range fitting {
		user := connect(fmt.Sprintf("t%063d", i))
		refused, denied := root.Pipeline(), user.Pipeline()
		for key := range 32 {
			refused.Do(ctx, "TH.DEBIT", fmt.Sprintf("%d:%0500d", i, key), 1)
			denied.Get(ctx, fmt.Sprintf("other:%0500d", key))
		}
		refused.Exec(ctx)
		denied.Exec(ctx)
		user.Close()
	}
	var looking sync.WaitGroup
	for _, page := range []string{"/metrics", "/status/self", "/status", "/status", "/status", "/status"} {
		looking.Go(func() {
			for range 3 {
				if body, err := p.Client.Do(ctx, "GET", p.HTTP, page); err == nil {
					io.Copy(io.Discard, body)
					body.Close()
				}
				root.ClientList(ctx)
			}
		})
	}
	looking.Wait()

	listTenants(t, path, 1000)
	eventually(t, "a reload is refused", func() bool { return strings.Contains(p.LogTail(5000), "its 1000 tenants need") })
	eventually(t, "the earlier tenants are shown, with refused keys", func() bool {
		view, _ := p.Client.View(ctx, p.HTTP, 0)
		return len(view.Tenants.All) == fitting && len(view.Tenants.MostRefused) > 0
	})
	checkPeak(t, p, leastMemoryMiB)
}
