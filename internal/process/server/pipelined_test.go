package server_test

import (
	"bytes"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// The wait is counted in the flood's replies, so the machine's speed does not matter.
func TestPipelinedProbesDoNotKeepTheLoopFromItsCore(t *testing.T) {
	longtest.Mark(t)
	const flooders, mostEach = 100, 40
	p := localtest.Start(t, local.Config{Replicas: 1, ServeFlags: smallBounds, Env: []string{"GOMAXPROCS=1"}}).Replicas[0]
	client := connect(t, p)
	must(t, client.Ping(t.Context()).Err())
	probes := bytes.Repeat([]byte("GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"), 1000)
	var replies atomic.Int64
	for range flooders {
		conn, err := net.Dial("tcp", p.HTTP)
		must(t, err)
		defer conn.Close()
		go func() {
			for err := error(nil); err == nil; {
				_, err = conn.Write(probes)
			}
		}()
		go func() {
			buffer := make([]byte, 64<<10)
			for n, err := 0, error(nil); err == nil; n, err = conn.Read(buffer) {
				replies.Add(int64(bytes.Count(buffer[:n], []byte("200 OK"))))
			}
		}()
	}
	eventually(t, "the flood runs", func() bool { return replies.Load() > 200*flooders })
	var waits []int64
	for range 15 {
		before := replies.Load()
		must(t, client.Time(t.Context()).Err())
		waits = append(waits, replies.Load()-before)
	}
	if slices.Sort(waits); waits[len(waits)/2] > mostEach*flooders {
		t.Errorf("commands waited for so many probes: %d", waits)
	}
}

// Calls leave the replica's queue for its runner, which has room for only so many.
func TestADeepPipelineOfCallsIsSlowedAndNotRefused(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := startTenants(t)
	client := redis.NewClient(&redis.Options{Addr: c.Replicas[0].Addr, Username: "root", Password: tenantSecret, MaxRetries: -1, ReadTimeout: localtest.Timeout})
	defer client.Close()
	pipeline := client.Pipeline()
	for i := range 8000 {
		pipeline.Eval(t.Context(), "for i = 1, 2000 do end return 1", []string{fmt.Sprint("a:", i), fmt.Sprint("b:", i), fmt.Sprint("c:", i)})
	}
	_, err := pipeline.Exec(t.Context())
	must(t, err)
}
