package limit

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/auth/authtest"
	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
)

// Both requests wait before the server starts, and the second renews the kernel's date.
func TestARequestIsDatedNoLaterThanItCame(t *testing.T) {
	const request = "GET / HTTP/1.1\r\nHost: h\r\n\r\n"
	port, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	client, err := net.Dial("tcp", port.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	io.WriteString(client, request)
	cameBy := time.Now()
	time.Sleep(30 * time.Millisecond)
	io.WriteString(client, request)

	earliest := make(chan time.Time, 2)
	server := http.Server{ConnState: EndRequest, ConnContext: WithConn, Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		at, doubt := Arrival(r)
		earliest <- at.Add(-doubt)
	})}
	defer server.Close()
	go server.Serve(Meter(poll.Watch(port), share.NewRoom(1<<20, 1<<20), nil))
	if late := (<-earliest).Sub(cameBy); late > 0 {
		t.Errorf("it is dated %v too late", late)
	}
}

// Two requests are read together. The server reads ahead while it serves the first, and finds a third.
func TestARequestInAPipelineIsNotDatedByTheNext(t *testing.T) {
	const request = "GET / HTTP/1.1\r\nHost: h\r\n\r\n"
	certificate := authtest.NewCertificate(t)
	for _, secure := range []*tls.Config{nil, certificate.Server} {
		earliest := make(chan time.Time)
		var served atomic.Pointer[meteredConn]
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			served.Store(connOf(r))
			at, doubt := Arrival(r)
			earliest <- at.Add(-doubt)
		}))
		server.Listener = Meter(poll.Watch(server.Listener), share.NewRoom(1<<20, 1<<20), secure)
		server.Config.ConnState, server.Config.ConnContext = EndRequest, WithConn
		server.Start()
		client, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		if secure != nil {
			config := certificate.Client.Clone()
			config.ServerName = "127.0.0.1"
			client = tls.Client(client, config)
		}
		io.WriteString(client, request+request)
		cameBy := time.Now()
		eventually(t, "the first is being served", func() bool { return served.Load() != nil })
		time.Sleep(100 * time.Millisecond)
		before := served.Load().bytesTaken()
		io.WriteString(client, request)
		eventually(t, "the third is seen", func() bool { return served.Load().bytesTaken() > before })

		<-earliest
		if late := (<-earliest).Sub(cameBy); late > 0 {
			t.Errorf("the second is dated %v too late; with TLS: %v", late, secure != nil)
		}
		<-earliest
		client.Close()
		server.Close()
	}
}

func (c *meteredConn) bytesTaken() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.taken
}
