package server_test

import (
	"bufio"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Another try may have run meanwhile, and its receipt have ended.
func TestATryOnAnAccountThatWaitedInASocketDoesNotRun(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, local.Config{Replicas: 1, Edges: 1, ServeFlags: smallBounds})
	edge, admin := c.Edges[0], connect(t, c.Replicas[0])
	must(t, admin.Do(t.Context(), "TH.ACCOUNT", "SET", "acme").Err())
	const body = `{"path":"acme","id":"c","tokens":1}`
	tries := []struct {
		addr, greeting, request, refusal string
		conn                             net.Conn
		replies                          *bufio.Reader
	}{
		{addr: edge.Addr, greeting: "TH.DEADLINE 0\r\n", request: "TH.END acme a tokens 1\r\n", refusal: "-TRYAGAIN: the command was held up"},
		{addr: edge.Addr, greeting: "TH.DEADLINE 0\r\n", request: "TH.CHARGE acme ID b tokens 1\r\n", refusal: "-TRYAGAIN: the command was held up"},
		{addr: edge.HTTP, request: fmt.Sprintf("POST /v1/end HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", len(body), body), refusal: "HTTP/1.1 503"},
	}
	for i := range tries {
		try := &tries[i]
		conn, err := net.Dial("tcp", try.addr)
		must(t, err)
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(localtest.Timeout))
		if try.conn, try.replies = conn, bufio.NewReader(conn); try.greeting != "" {
			fmt.Fprint(conn, try.greeting)
			try.replies.ReadString('\n')
		}
	}
	edge.Freeze()
	eventually(t, "every thread of the edge has stopped", func() bool { return stopped(edge.PID()) })
	for _, try := range tries {
		fmt.Fprint(try.conn, try.request)
	}
	time.Sleep(time.Duration(command.Grace) + time.Second)
	edge.Thaw()
	for _, try := range tries {
		if reply, err := try.replies.ReadString('\n'); !strings.HasPrefix(reply, try.refusal) {
			t.Errorf("%q got %q, and %v", try.request, reply, err)
		}
	}
	if acme := fmt.Sprint(admin.Do(t.Context(), "TH.ACCOUNT", "GET", "acme")); !strings.Contains(acme, "used:map[cost:0 requests:0 tokens:0") {
		t.Error(acme)
	}
}
