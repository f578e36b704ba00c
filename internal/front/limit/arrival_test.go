package limit

import (
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/poll"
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
