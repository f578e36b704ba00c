package server_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

// An edge's unacknowledged replies take room in the replicas, and a burst can
// use it up. That passes in a moment, so it must not be called OOM, which
// nobody retries.
func TestABurstThroughAnEdgeIsNotOutOfMemory(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Replicas: 3, Edges: 1, ServeFlags: []string{"--max-disk=16MiB"}})
	client := connect(t, c.Edges[0])
	var gateways sync.WaitGroup
	for gateway := range 8 {
		gateways.Go(func() {
			burst := client.Pipeline()
			for key := range 2500 {
				burst.Incr(t.Context(), fmt.Sprint(gateway, ":", key))
			}
			replies, _ := burst.Exec(t.Context())
			for _, reply := range replies {
				if redis.IsOOMError(reply.Err()) {
					t.Errorf("%v, with room for the keys", reply)
					return
				}
			}
		})
	}
	gateways.Wait()
}
