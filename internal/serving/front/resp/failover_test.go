package resp

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
)

// mutedOnce runs every command, and keeps back the first reply.
type mutedOnce struct {
	*submittest.Backend
	hasMuted atomic.Bool
	ran      chan struct{}
}

func (b *mutedOnce) Open(deliver func(submit.Pack)) submit.Source {
	return b.Backend.Open(func(replies submit.Pack) {
		if b.hasMuted.Swap(true) {
			deliver(replies)
		} else {
			close(b.ran)
		}
	})
}

// balancer gives every connection to one edge, until it is told to break them and use another.
type balancer struct {
	mu    sync.Mutex
	edge  string
	conns []net.Conn
}

func (b *balancer) dial(_ context.Context, network, addr string) (net.Conn, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	conn, err := net.Dial(network, b.edge)
	if addr == "sentinel:1" && err == nil {
		b.conns = append(b.conns, conn)
	}
	return conn, err
}

func (b *balancer) moveSentinelsTo(edge string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, conn := range b.conns {
		conn.Close()
	}
	b.edge = edge
}

func TestEdgesThatAnnounceTwoAddressesMakeGoRedisResendNothing(t *testing.T) {
	store := &mutedOnce{Backend: submittest.New(submittest.Options{}), ran: make(chan struct{})}
	var edges [2]string
	for i := range edges {
		config := announcing(fmt.Sprint("edge:", 1+i))
		config.Backend = store
		_, edges[i] = start(t, config)
	}
	b := &balancer{edge: edges[0]}
	client := redis.NewFailoverClient(&redis.FailoverOptions{MasterName: "one", SentinelAddrs: []string{"sentinel:1"}, Dialer: b.dial, ReadTimeout: timeout})
	defer client.Close()
	charged := make(chan int64)
	go func() { charged <- client.Incr(t.Context(), "k").Val() }()
	<-store.ran
	b.moveSentinelsTo(edges[1])
	client.Ping(t.Context())
	knownbug.Expect(t, "A18", `^it ran 2 times$`, func() error {
		if times := <-charged; times != 1 {
			return fmt.Errorf("it ran %d times", times)
		}
		return nil
	})
}
