package admin

import (
	"bufio"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"runtime/trace"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc/test/bufconn"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

func handlerOfAVoter(t *testing.T) http.Handler {
	voter := newVoter(0)
	voter.backupBytes = 1000
	return New(t.Context(), Config{Replica: voter, NotReady: alwaysReady, Metrics: prometheus.NewRegistry(), Log: slog.New(slog.DiscardHandler)})
}

// stalled is a client that calls begin at each write, and takes nothing until it
// is released.
type stalled struct {
	*httptest.ResponseRecorder
	begin    func()
	release  <-chan struct{}
	deadline time.Time
}

func (s *stalled) SetWriteDeadline(deadline time.Time) error {
	s.deadline = deadline
	return nil
}

func (s *stalled) Write(b []byte) (int, error) {
	s.begin()
	<-s.release
	return len(b), nil
}

func TestBackupsAndProfilesAreSentOneAtATime(t *testing.T) {
	for method, path := range map[string]string{"POST": "/admin/backup", "GET": "/debug/pprof/goroutine?debug=2"} {
		synctest.Test(t, func(t *testing.T) {
			const requests = 10
			handler, release := handlerOfAVoter(t), make(chan struct{})
			var begun atomic.Int64
			for range requests {
				w := &stalled{ResponseRecorder: httptest.NewRecorder(), release: release}
				w.begin = sync.OnceFunc(func() {
					if begun.Add(1); w.deadline.IsZero() {
						t.Errorf("a reader of %s could keep its turn for ever", path)
					}
				})
				go handler.ServeHTTP(w, httptest.NewRequest(method, path, nil))
			}
			if synctest.Wait(); begun.Load() != 1 {
				t.Errorf("%d of %s are being sent at once", begun.Load(), path)
			}
			close(release)
			if synctest.Wait(); begun.Load() != requests {
				t.Errorf("only %d of %s had their turn", begun.Load(), path)
			}
		})
	}
}

func TestATraceThatIsNotReadEnds(t *testing.T) {
	if trace.IsEnabled() {
		t.Skip("the tests are being traced")
	}
	listener := bufconn.Listen(1) // a socket that buffers nothing
	server := &http.Server{Handler: handlerOfAVoter(t)}
	go server.Serve(listener)
	defer server.Close()
	conn, err := listener.Dial()
	if err != nil {
		t.Fatal(err)
	}
	io.WriteString(conn, "GET /debug/pprof/trace?seconds=3600 HTTP/1.1\r\nHost: x\r\n\r\n")
	if line, err := bufio.NewReader(conn).ReadString('\n'); line != "HTTP/1.1 200 OK\r\n" {
		t.Fatalf("got %q, %v", line, err)
	}
	for deadline := time.Now().Add(time.Minute); trace.IsEnabled(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it is still tracing")
		}
	}
}

func TestATraceEndsOnlyIfItsReaderFallsBehind(t *testing.T) {
	for idle, want := range map[time.Duration]bool{0: true, timeouts.RuntimeTraceLag / 4: true, timeouts.RuntimeTraceLag / 2: false} {
		synctest.Test(t, func(t *testing.T) {
			release := make(chan struct{})
			close(release)
			slow := &stalled{begin: func() { time.Sleep(timeouts.RuntimeTraceLag / 2) }, release: release}
			stream, late := &traceStream{ResponseWriter: slow}, false
			for range 10 {
				stream.Write(nil)
				late = late || time.Now().After(slow.deadline)
				time.Sleep(idle)
			}
			if late != want {
				t.Errorf("with %v between writes, one missed its deadline: %v", idle, late)
			}
		})
	}
}
