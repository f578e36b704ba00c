package server_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyhouse/tallyhouse/client"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// A gateway is cut off from its edge, and closes its call through a replica. When the receipt
// has ended, the cut heals, and the first try goes out as TCP's own retry of it would.
func TestACloseThatAPartitionHeldUpChargesOnce(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, local.Config{Replicas: 1, Edges: 1})
	edge, replica := c.Edges[0], connect(t, c.Replicas[0])
	overRESP := func(key string) string { return fmt.Sprintf("TH.CLOSE %s DEBIT %[1]s 7\r\n", key) }
	overHTTP := func(key string) string {
		body := fmt.Sprintf(`{"name":%q,"checks":[{"op":"debit","key":%[1]q,"n":7}]}`, key)
		return fmt.Sprintf("POST /v1/close HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	}
	ways := []struct {
		key, addr string
		close     func(key string) string
		// The reply to this is on its way at the cut, so the kernel's keepalive does not apply.
		before string
		conn   *net.TCPConn
	}{
		{key: "idle", addr: edge.Addr, close: overRESP},
		{key: "busy", addr: edge.Addr, close: overRESP, before: "PING\r\n"},
		{key: "http", addr: edge.HTTP, close: overHTTP, before: "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"},
	}
	for i, way := range ways {
		ways[i].conn = dialTCP(t, way.addr)
		setDeaf(t, ways[i].conn, true)
		fmt.Fprint(ways[i].conn, way.before)
		must(t, replica.Do(t.Context(), "TH.CLOSE", way.key, "DEBIT", way.key, 7).Err())
	}
	const grace = 7 * time.Second // for which an id that has ended is still kept
	time.Sleep(client.ReceiptLife + grace)
	for _, way := range ways {
		setDeaf(t, way.conn, false)
		fmt.Fprint(way.conn, way.close(way.key))
		way.conn.CloseWrite()
	}
	for _, way := range ways {
		way.conn.SetReadDeadline(time.Now().Add(localtest.Timeout))
		replies, _ := io.ReadAll(way.conn)
		if got, err := replica.Get(t.Context(), way.key).Int(); got != -7 {
			t.Errorf("%s: a close of 7 left %d (%v), and its late try got %q", way.key, got, err, replies)
		}
	}
}

func TestAClientThatIsOnlyIdleOrSlowToReadStaysConnected(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, local.Config{Replicas: 1})
	idle, slow := dialTCP(t, c.Replicas[0].Addr), dialTCP(t, c.Replicas[0].Addr)
	const pings = 200_000 // whose replies are more than its socket holds
	go fmt.Fprint(slow, strings.Repeat("PING\r\n", pings))
	time.Sleep(timeouts.ClientSilent + 6*timeouts.ClientSilentLook)
	fmt.Fprint(idle, "PING\r\n")
	for conn, want := range map[net.Conn]int{idle: 1, slow: pings} {
		replies := bufio.NewScanner(conn)
		for got := range want {
			if !replies.Scan() {
				t.Fatalf("it ended after %d of %d replies: %v", got, want, replies.Err())
			}
		}
	}
}

func dialTCP(t *testing.T, addr string) *net.TCPConn {
	conn, err := net.Dial("tcp", addr)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	must(t, conn.(*net.TCPConn).SetKeepAlive(false))
	return conn.(*net.TCPConn)
}

// setDeaf has the kernel drop every packet that comes for conn, or none.
func setDeaf(t *testing.T, conn *net.TCPConn, deaf bool) {
	keepBytes := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}
	if !deaf {
		keepBytes.K = 1 << 30
	}
	raw, err := conn.SyscallConn()
	must(t, err)
	must(t, raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &keepBytes})
	}))
	must(t, err)
}
