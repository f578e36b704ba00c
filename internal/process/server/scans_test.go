package server_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/uplink/upstream"
)

// The wait is counted in the flood's own scans, which a slow host does not change.
func TestAFloodOfScansDoesNotDelayAPurge(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	const scanners, purges = 200, 15
	replica := startTenants(t).Replicas[0]
	for range 5 {
		keys := []any{"MSET"}
		for range 400 {
			keys = append(keys, randomName()[:16], 1)
		}
		must(t, respAs(t, replica, "root", keys...))
	}
	open := func(addr, user string) *redis.Client {
		client := redis.NewClient(&redis.Options{Addr: addr, Username: user, Password: tenantSecret, PoolSize: scanners, ReadTimeout: localtest.Timeout})
		t.Cleanup(func() { client.Close() })
		return client
	}
	acme := open(replica.Addr, "acme")
	for name, scanner := range map[string]func() func(context.Context){
		"over RESP": func() func(context.Context) {
			return func(ctx context.Context) { acme.Scan(ctx, 0, "", 1000) }
		},
		"over the native protocol": func() func(context.Context) {
			conn, err := net.Dial("tcp", replica.Addr)
			must(t, err)
			client, _, err := upstream.Open(t.Context(), conn, "acme", tenantSecret, frame.Program{})
			must(t, err)
			t.Cleanup(client.Close)
			go client.Listen(localtest.Timeout, func(submit.Pack) {}, func(upstream.Pong) {})
			return func(ctx context.Context) { client.Scan(ctx, 0, 1000) }
		},
	} {
		ctx, stop := context.WithCancel(t.Context())
		var flood sync.WaitGroup
		var scans atomic.Int64
		for range scanners {
			scan := scanner()
			flood.Go(func() {
				for ; ctx.Err() == nil; scans.Add(1) {
					scan(ctx)
				}
			})
		}
		admin, least := open(replica.Addr, "root"), int64(scanners)
		eventually(t, "the flood is under way", func() bool { return scans.Load() > 5*scanners })
		for range purges {
			before := scans.Load()
			must(t, admin.Do(ctx, "TH.PURGE", "IDS", "acme:", 0).Err())
			least = min(least, scans.Load()-before)
		}
		stop()
		flood.Wait()
		if t.Logf("%s, a purge waits for %d scans", name, least); least > scanners/2 {
			t.Error("that is much of the queue")
		}
	}
}
