package server_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// say opens a connection, sends text and leaves it open.
func say(t *testing.T, addr, text string) net.Conn {
	conn, err := net.Dial("tcp", addr)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(localtest.Timeout))
	io.WriteString(conn, text)
	return conn
}

// firstLine is empty if the connection was closed without a word.
func firstLine(conn net.Conn) string {
	line, _ := bufio.NewReader(conn).ReadString('\n')
	return strings.TrimSpace(line)
}

func greetedByGRPC(conn net.Conn) bool {
	n, _ := conn.Read(make([]byte, 1))
	return n > 0
}

const (
	probe     = "GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n"
	helloGRPC = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00"
)

func TestAllPortsShareTheConnectionLimit(t *testing.T) {
	t.Parallel()
	c := localtest.New(t, local.Config{Replicas: 1, Edges: 1, Rules: "../../../examples/envoy/rules", EdgeFlags: []string{"--max-connections", "2"}})
	edge := c.Edges[0]
	must(t, edge.Start()) // alone and unprobed, so that every connection is this test's
	eventually(t, "it listens", func() bool { return strings.Contains(edge.LogTail(100), "listening") })
	ping := func() string { return firstLine(say(t, edge.Addr, "PING\r\n")) }

	web := say(t, edge.HTTP, probe)
	if firstLine(web) != "HTTP/1.1 200 OK" || !greetedByGRPC(say(t, edge.GRPC, helloGRPC)) {
		t.Fatal("the first two connections were not served")
	}
	if got := firstLine(say(t, edge.Addr, "")); got != "-ERR max number of clients reached" {
		t.Errorf("a third, on RESP, got %q", got)
	}
	if greetedByGRPC(say(t, edge.GRPC, helloGRPC)) {
		t.Error("a third, on gRPC, was served")
	}
	for i := range 100 {
		if got := firstLine(say(t, edge.HTTP, probe)); got != "HTTP/1.1 200 OK" {
			t.Fatalf("probe %d of a full process got %q", i, got)
		}
	}
	eventually(t, "only the 16 spare places are kept", func() bool {
		return strings.Contains(httpAs(t, edge, "", "GET /metrics"), "\ntallyhouse_http_connections 17\n")
	})
	web.Close()
	eventually(t, "RESP gets the place that HTTP left", func() bool { return ping() == "+PONG" })
	if greetedByGRPC(say(t, edge.GRPC, helloGRPC)) {
		t.Error("gRPC got that place as well")
	}
}

func TestUnfinishedRequestsAreBoundedAndThenEnded(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, local.Config{Replicas: 1, ServeFlags: []string{"--max-disk", "256MiB", "--max-memory", "160MiB"}})
	addr := c.Replicas[0].HTTP
	body := strings.Repeat(" ", 100<<10) + `{"key": "k", "n": 1}`
	request := fmt.Sprintf("POST /v1/add HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n%s", len(body), body)

	// This bound has room for one such request, so of two at once, one is refused.
	lines := make(chan string, 2)
	for range 2 {
		conn := say(t, addr, request[:len(request)-1])
		go func() { lines <- firstLine(conn) }()
	}
	if got := <-lines; !strings.Contains(got, http.StatusText(http.StatusServiceUnavailable)) {
		t.Errorf("one of two large requests got %q", got)
	}

	// No handler reads this body, but net/http waits for it all the same.
	stuck := say(t, addr, "GET /healthz HTTP/1.1\r\nHost: x\r\nContent-Length: 1\r\n\r\n")
	if _, err := io.ReadAll(stuck); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("a request that never ends keeps its connection")
	}
	eventually(t, "there is room again", func() bool { return firstLine(say(t, addr, request)) == "HTTP/1.1 200 OK" })
}
