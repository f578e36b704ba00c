package examples

import (
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// Redisson keeps a member of a sorted set for each grant.
func TestRedissonGrantsTwentyThousandADay(t *testing.T) {
	longtest.Mark(t)
	const limit, callers = 20_000, 16
	e := newExample(t)
	edge := localtest.Start(t, local.Config{Replicas: 1, Edges: 1}).Edges[0]
	for _, program := range limiterPrograms {
		if program.name == "java" {
			program.start(e, []string{"PORT=" + port(e.addr), "REDIS_URL=redis://" + edge.Addr, "JAVA_TOOL_OPTIONS=-Dsun.net.httpserver.nodelay=true"})
		}
	}
	var granted atomic.Int64
	var wg sync.WaitGroup
	for range callers {
		wg.Go(func() {
			for granted.Load() <= limit {
				if r := send(fmt.Sprintf("http://%s/redisson-long/take/ann/86400", e.addr), ""); r.status != http.StatusOK {
					if r.status != http.StatusTooManyRequests {
						t.Error(r.status, r.body)
					}
					return
				}
				granted.Add(1)
			}
		})
	}
	if wg.Wait(); granted.Load() != limit {
		t.Errorf("it granted %d", granted.Load())
	}
}
