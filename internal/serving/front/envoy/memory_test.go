package envoy

import (
	"context"
	"strings"
	"sync"
	"testing"

	rls "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"google.golang.org/grpc"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"

	"github.com/tallyhouse/tallyhouse/internal/process/auth/authtest"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
)

func TestCallsThatNeverFinishAreBounded(t *testing.T) {
	const room, calls = 64, 200
	pool := share.NewPool(room * callBytes)
	f := start(t, shopAndBank, Config{Buffers: pool})
	addr := f.listen(t)
	hoarder, other := dial(t, addr, nil), dial(t, addr, nil)

	ctx, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	refused := make(chan string, calls)
	for range calls {
		// Headers, and no request.
		stream, err := hoarder.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, rls.RateLimitService_ShouldRateLimit_FullMethodName)
		if err != nil {
			t.Fatal(err)
		}
		go func() {
			response := new(rls.RateLimitResponse)
			refused <- describe(response, stream.RecvMsg(response))
		}()
	}
	eventually(t, "the excess is refused", func() bool { return len(refused) >= calls-room })
	if got := <-refused; !strings.HasPrefix(got, "OVER_LIMIT") || !strings.Contains(got, errNoRoom.Error()) {
		t.Errorf("a call over the limit got %s", got)
	}

	pool.For(nil).Overdraw(room * callBytes) // as RESP clients may
	if got := callAs(other, "", "shop", "user=ann"); !strings.HasPrefix(got, "OK") {
		t.Errorf("another connection got %q", got)
	}
	if _, err := healthv1.NewHealthClient(other).Check(ctx, &healthv1.HealthCheckRequest{}); err != nil {
		t.Errorf("a health check got %v", err)
	}
	pool.For(nil).Return(room * callBytes)
	hangUp()
	eventually(t, "all is given back", func() bool { return pool.Taken() == 0 })
}

func TestAWatchDoesNotMakeABusyConnectionLookLikeAHoarder(t *testing.T) {
	pool := share.NewPool(1 << 20)
	conn := dial(t, start(t, shopAndBank, Config{Buffers: pool}).listen(t), nil)
	watch, err := healthv1.NewHealthClient(conn).Watch(t.Context(), &healthv1.HealthCheckRequest{})
	if err == nil {
		_, err = watch.Recv()
	}
	if err != nil {
		t.Fatal(err)
	}
	pool.For(nil).Overdraw(1 << 20)
	var callers sync.WaitGroup
	for range 4 {
		callers.Go(func() {
			for range 50 {
				if got := callAs(conn, "", "shop", "other="+strings.Repeat("x", 2000)); !strings.HasPrefix(got, "OK") {
					t.Errorf("got %q", got)
					return
				}
			}
		})
	}
	callers.Wait()
}

// One Envoy may have a filter for each of two users, and they share its connections.
func TestACallIsChargedToItsOwnUser(t *testing.T) {
	const calls = 20
	pool, users := share.NewPool(1<<30), authtest.Users(t)
	f := start(t, shopAndBank, Config{Buffers: pool, Users: users})
	conn := dial(t, f.listen(t), nil)
	ctx, hangUp := context.WithCancel(metadata.AppendToOutgoingContext(t.Context(), "authorization", authtest.Bearer("gateway")))
	defer hangUp()
	for range calls { // headers, and no request
		if _, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, shouldRateLimit); err != nil {
			t.Fatal(err)
		}
	}
	callAs(conn, authtest.Bearer("admin"), "bank", "user=ann")
	free := func(name string) int {
		user, _ := users.AuthenticateHeader(authtest.Bearer(name))
		return pool.For(user).Free()
	}
	// A user's own bytes lessen what it may take by a third more than other users' do.
	if free("admin")-free("gateway") < calls*callBytes/4 {
		t.Errorf("the gateway may take %d more, and the admin %d", free("gateway"), free("admin"))
	}
	conn.Close()
	eventually(t, "all is given back", func() bool { return pool.Taken() == 0 })
}
