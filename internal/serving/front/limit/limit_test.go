package limit

import (
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/auth/authtest"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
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
	certificate := authtest.NewCertificate(t)
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: certificate.Client}}
	for name, secure := range map[string]*tls.Config{"http": nil, "https": certificate.Server} {
		t.Run(name, func(t *testing.T) {
			connections, bytes, ends := share.NewRoom(1, 0), share.NewRoom(16<<10, 0), make(chan error, 1)
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				_, err := io.ReadAll(r.Body)
				ends <- err
			}))
			server.Listener, server.Config.ConnState = Meter(&Listener{Listener: server.Listener, Places: connections}, bytes, secure), EndRequest
			server.Start()
			defer server.Close()
			post := func(size int) error {
				if response, err := client.Post(name+"://"+server.Listener.Addr().String(), "", strings.NewReader(strings.Repeat("x", size))); err == nil {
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
