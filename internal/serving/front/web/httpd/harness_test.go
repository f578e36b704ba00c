package httpd

import (
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/auth/authtest"
	"github.com/tallyhouse/tallyhouse/internal/process/poll"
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

// site is a port, which can be dialled before it is served.
type site struct {
	Config
	t      *testing.T
	port   net.Listener
	client *tls.Config
}

func newSite(t *testing.T, quick bool) *site {
	port, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s := &site{t: t, port: poll.Watch(port), Config: Config{
		IsQuick: func(*http.Request) bool { return quick }, Loop: poll.Start(), Log: slog.New(slog.DiscardHandler),
		Places: share.NewRoom(1000, 0), Bytes: share.NewRoom(16<<20, 0),
	}}
	t.Cleanup(s.Loop.Close)
	return s
}

// everyWay runs a test with handlers on the loop and apart, with and without TLS.
func everyWay(t *testing.T, test func(*testing.T, *site)) {
	t.Parallel()
	certificate := authtest.NewCertificate(t)
	for i, name := range []string{"on the loop", "apart", "on the loop with TLS", "apart with TLS"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, i%2 == 0)
			if i >= 2 {
				s.TLS, s.client = certificate.Server, certificate.Client.Clone()
				s.client.ServerName = "127.0.0.1"
			}
			test(t, s)
		})
	}
}

func (s *site) serve(handler http.HandlerFunc) *Server {
	s.Handler = handler
	server := NewServer(s.Config)
	s.t.Cleanup(server.Close)
	go server.Serve(s.port)
	return server
}

func (s *site) dial() net.Conn { return dial(s.t, s.port.Addr(), s.client) }

func dial(t *testing.T, address net.Addr, secure *tls.Config) net.Conn {
	client, err := net.Dial("tcp", address.String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	if client.SetDeadline(time.Now().Add(time.Minute)); secure != nil {
		return tls.Client(client, secure)
	}
	return client
}

func (s *site) awaitNothingHeld() {
	s.t.Helper()
	eventually(s.t, "the connections ended", func() bool { return s.Bytes.Stats().Held == 0 && s.Places.Stats().Held == 0 })
}

func get(path string) string { return "GET " + path + " HTTP/1.1\r\nHost: h\r\n\r\n" }
