package native

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
)

func TestAServerLeavesOnlyOnceItsClientsSendNoMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var leaving, left atomic.Bool
		s := &Server{Backend: mirror{}, Browser: mirror{}, Ready: func() bool { return !leaving.Load() }, Buffers: share.NewPool(256 << 20)}
		l := connect(t, s, everyone)
		ping := func(times int) {
			for range times {
				l.Ping()
				<-l.pongs
			}
			time.Sleep(2 * timeouts.FirstPing)
		}
		ping(idlePingsOfOneWhoKnows)
		leaving.Store(true)
		go func() { s.Leave(t.Context()); left.Store(true) }()

		select {
		case pong := <-l.pongs:
			if pong.Ready {
				t.Fatal("the client was told that the server is ready")
			}
		case <-time.After(timeouts.FirstPing):
			t.Fatal("a client that asked nothing was not told")
		}
		ping(idlePingsOfOneWhoKnows - 1)
		l.exchange(time.Second, get("sent before it heard"))
		if ping(idlePingsOfOneWhoKnows - 1); left.Load() {
			t.Fatal("the server left while its client was sending commands")
		}
		if ping(1); !left.Load() {
			t.Fatal("the server waits for a client that has turned away")
		}
	})
}

func TestASilentClientDoesNotKeepAServerFromLeaving(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Server{Backend: mirror{}, Browser: mirror{}, Ready: server.Ready, Buffers: share.NewPool(256 << 20)}
		connect(t, s, everyone)
		synctest.Wait()
		began := time.Now()
		s.Leave(t.Context())
		if took := time.Since(began); took < timeouts.NativeLeave || took > timeouts.NativeLeave+timeouts.FirstPing {
			t.Errorf("it left after %v", took)
		}
	})
}
