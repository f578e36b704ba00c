package server_test

import (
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
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// holdings are what a process would run out of, if something that ends did not give it back.
type holdings struct{ goroutines, descriptors int }

func holdingsOf(t *testing.T, p *local.Process) (h holdings) {
	body, err := p.Client.Do(t.Context(), http.MethodGet, p.HTTP, "/metrics")
	must(t, err)
	defer body.Close()
	page, err := io.ReadAll(body)
	must(t, err)
	_, figure, _ := strings.Cut(string(page), "\ngo_goroutines ")
	_, err = fmt.Sscan(figure, &h.goroutines)
	must(t, err)
	descriptors, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", p.PID()))
	if err != nil {
		t.Skip("descriptors cannot be counted here:", err)
	}
	h.descriptors = len(descriptors)
	return h
}

// wantNoLeak does something once, so that whatever is made on first use exists, and
// then many times. The processes must come back to what they held in between, give
// or take less than one for every two times.
func wantNoLeak(t *testing.T, times int, do func(), processes ...*local.Process) {
	t.Helper()
	do()
	before := make([]holdings, len(processes))
	for i, p := range processes {
		before[i] = holdingsOf(t, p)
	}
	for range times {
		do()
	}
	for i, p := range processes {
		for deadline := time.Now().Add(localtest.Timeout); ; time.Sleep(50 * time.Millisecond) {
			now := holdingsOf(t, p)
			if max(now.goroutines-before[i].goroutines, now.descriptors-before[i].descriptors) < times/2 {
				t.Logf("%s went from %+v to %+v", p.Name, before[i], now)
				break
			}
			if time.Now().After(deadline) {
				t.Fatalf("after %d times, %s went from %+v to %+v", times, p.Name, before[i], now)
			}
		}
	}
}

// visit sends text on two connections. It resets one, and sees the other to its end.
func visit(t *testing.T, addr, text string) {
	rude, polite := say(t, addr, text).(*net.TCPConn), say(t, addr, text).(*net.TCPConn)
	rude.SetLinger(0)
	rude.Close()
	polite.CloseWrite()
	if !ends(polite) {
		t.Fatalf("a connection outlives a client that said %q", text)
	}
	polite.Close()
}

func TestClientsThatComeAndGoLeaveNothingBehind(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Replicas: 1, Edges: 1, Rules: "../../../examples/envoy/rules", ServeFlags: smallBounds})
	incr := command.Op{Kind: command.KindIncrBy, Key: []byte("k"), N: 1}.Append(nil)
	replica, edge := c.Replicas[0], c.Edges[0]
	type visitor struct{ addr, text string }
	visitors := []visitor{
		{replica.Addr, helloNative},
		{replica.Addr, helloNative + string(nativeFrame(incr, 100))},
		{replica.Addr, helloNative + string(nativeFrame(incr, 100)[:50])},
		{edge.GRPC, helloGRPC},
		{edge.GRPC, helloGRPC + string(callHeaders(1))},
		{edge.GRPC, helloGRPC + string(wholeCall(t, 1))},
	}
	for _, p := range c.Processes() {
		for _, text := range []string{"", "INCR k\r\n", "*2\r\n$4\r\nINCR", "MULTI\r\nINCR k\r\n", "SCAN 0\r\n", "EVAL \"return 1\" 0\r\n", "*x\r\n"} {
			visitors = append(visitors, visitor{p.Addr, text})
		}
		visitors = append(visitors, visitor{p.HTTP, probe}, visitor{p.HTTP, probe[:10]})
	}
	wantNoLeak(t, 30, func() {
		for _, v := range visitors {
			visit(t, v.addr, v.text)
		}
	}, replica, edge)
}

func TestAReplicaThatComesAndGoesLeavesNothingInTheOthers(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := startCluster(t, 3, 1)
	restless, throughEdge := c.Replicas[2], connect(t, c.Edges[0])
	wantNoLeak(t, 10, func() {
		restless.Kill()
		must(t, restless.Wipe())
		set(t, throughEdge, "k", 1)
		must(t, restless.Start())
		must(t, restless.WaitReady(localtest.Context(t)))
		must(t, c.Replicas[0].Checkpoint(localtest.Context(t)))
	}, c.Replicas[0], c.Replicas[1], c.Edges[0])
}
