package envoy

import (
	"net"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/auth/authtest"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rpc"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/limit"
)

// costly stands for headers that take long to decode.
type costly struct {
	rpc.Handler
	compute func()
}

func (c costly) Screen(call *rpc.Call, authorization string) error {
	c.compute()
	return c.Handler.Screen(call, authorization)
}

func TestStrangersCallsTakeAQuarterOfTheThreads(t *testing.T) {
	var computing, excess atomic.Int64
	compute := func() {
		if computing.Add(1) > int64(max(1, runtime.GOMAXPROCS(0)/4)) {
			excess.Add(1)
		}
		time.Sleep(5 * time.Millisecond)
		computing.Add(-1)
	}
	s := start(t, shopAndBank, Config{Users: authtest.Users(t)}).server
	server := rpc.Server{
		NewHandler: func(conn *rpc.Conn) rpc.Handler { return costly{s.newHandler(conn), compute} },
		Users:      s.config.Users, Buffers: s.config.Buffers, StrangersBuffers: s.config.StrangersBuffers,
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go server.Serve(t.Context(), &limit.Listener{Listener: listener, Places: share.NewRoom(100, 0)})
	var strangers sync.WaitGroup
	for range 40 {
		conn := dial(t, listener.Addr().String(), nil)
		strangers.Go(func() {
			if got := callAs(conn, "", "shop", "user=ann"); !strings.Contains(got, "Unauthenticated") {
				t.Errorf("a stranger got %s", got)
			}
		})
	}
	if strangers.Wait(); excess.Load() > 0 {
		t.Errorf("%d calls were over the budget", excess.Load())
	}
}
