package limit

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lobby"
)

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for end := time.Now().Add(time.Minute); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("it never happened that %s", what)
		}
	}
}

func TestEachRequestGivesItsBytesBack(t *testing.T) {
	for name, start := range map[string]func(*httptest.Server){"plain": (*httptest.Server).Start, "TLS": (*httptest.Server).StartTLS} {
		t.Run(name, func(t *testing.T) {
			connections, bytes, ends := lobby.NewRoom(1, 0), lobby.NewRoom(16<<10, 0), make(chan error, 1)
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				_, err := io.ReadAll(r.Body)
				ends <- err
			}))
			server.Listener, server.Config.ConnState = Meter(&Listener{Listener: server.Listener, Places: connections}, bytes), EndRequest
			start(server)
			defer server.Close()
			post := func(size int) error {
				if response, err := server.Client().Post(server.URL, "", strings.NewReader(strings.Repeat("x", size))); err == nil {
					response.Body.Close()
				}
				return <-ends
			}

			for range 5 {
				if err := post(10 << 10); err != nil {
					t.Fatalf("a request that fits: %v", err)
				}
				eventually(t, "its bytes came back", func() bool { return bytes.Stats().Held == 0 })
			}
			if err := post(20 << 10); !errors.Is(err, ErrNoRoom) {
				t.Errorf("a request that does not fit: %v", err)
			}
			eventually(t, "the connection ended", func() bool { return bytes.Stats().Held == 0 && connections.Stats().Held == 0 })
		})
	}
}
