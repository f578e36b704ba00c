package faults

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

// The kernel dates all that waits in a socket by its last packet.
func TestAStrandedReserveDoesNotRunThoughMoreIsSentBehindIt(t *testing.T) {
	t.Parallel()
	const (
		reserve = "TH.RESERVE b h 0 60000\r\n"
		body    = `{"key":"b","hold":"h","n":0,"ttl_ms":60000}`
		heldUp  = "held up for too long"
	)
	post := fmt.Sprintf("POST /v1/reserve HTTP/1.1\r\nHost: localhost\r\nTallyhouse-Deadline-Ms: 60000\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	// A way sends one thing as the pause begins, and another as it ends. Only what was sent first must be refused.
	type way struct {
		isHTTP      bool
		first, last string
		conn        net.Conn
	}
	cluster := localtest.Start(t, local.Config{Binary: binary(t), Replicas: 1, Edges: 1})
	other := localtest.Start(t, local.Config{Binary: binary(t), Replicas: 1}).Replicas[0]
	paused := []*local.Process{cluster.Edges[0], other}
	var ways []way
	open := func(p *local.Process, w way) {
		addr, hello := p.Addr, "TH.DEADLINE 60000\r\n"
		if w.isHTTP {
			addr, hello = p.HTTP, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"
		}
		conn, err := net.Dial("tcp", addr)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		conn.SetDeadline(time.Now().Add(localtest.Timeout))
		fmt.Fprint(conn, hello)
		firstReply(t, conn, w.isHTTP)
		w.conn = conn
		ways = append(ways, w)
	}
	for _, p := range paused {
		open(p, way{first: reserve, last: "PING\r\n"})
		open(p, way{first: "TH.ALL RESERVE b h 0 60000\r\n", last: "PING\r\n"})
		open(p, way{first: post, last: "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n", isHTTP: true})
		open(p, way{last: reserve})
	}
	open(cluster.Replicas[0], way{last: reserve + "PING\r\n"}) // these are merely idle
	open(cluster.Replicas[0], way{last: post, isHTTP: true})

	for _, p := range paused {
		p.Freeze()
	}
	time.Sleep(time.Second) // until all their threads have stopped
	for _, w := range ways {
		fmt.Fprint(w.conn, w.first)
	}
	time.Sleep(timeouts.LateReserve + time.Second/2)
	for _, w := range ways {
		fmt.Fprint(w.conn, w.last)
	}
	for _, p := range paused {
		p.Thaw()
	}
	for _, w := range ways {
		reply := firstReply(t, w.conn, w.isHTTP)
		// Every deadline outlasts the pause, so there is no other reason to refuse.
		isRefused := strings.Contains(reply, heldUp) && (w.isHTTP || strings.HasPrefix(reply, "-TRYAGAIN"))
		hasRun := strings.HasPrefix(reply, "*") || strings.HasPrefix(reply, "200")
		if w.first != "" && !isRefused || w.first == "" && !hasRun {
			t.Errorf("at %v, %q and then %q got %q", w.conn.RemoteAddr(), w.first, w.last, reply)
		}
	}
}

// firstReply returns a line or a response's status and body, and may drop what follows.
func firstReply(t *testing.T, conn net.Conn, isHTTP bool) string {
	t.Helper()
	replies := bufio.NewReader(conn)
	if !isHTTP {
		line, err := replies.ReadString('\n')
		if err != nil {
			t.Fatal(err)
		}
		return line
	}
	response, err := http.ReadResponse(replies, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return fmt.Sprint(response.StatusCode, " ", string(body))
}
