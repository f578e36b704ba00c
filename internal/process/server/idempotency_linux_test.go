package server_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

// The first try waits in a paused edge's socket until the id of the second has ended.
func TestARequestThatWaitedInASocketChargesOnce(t *testing.T) {
	t.Parallel()
	wantChargedOnceOverHTTP(t, "")
}

// What follows it renews the kernel's date, which leaves no more to go by than on a system that gives none.
func TestARequestThatWaitedBeforeAnotherChargesOnce(t *testing.T) {
	t.Parallel()
	wantChargedOnceOverHTTP(t, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
}

// wantChargedOnceOverHTTP sends more on the first try's connection once its id has ended.
func wantChargedOnceOverHTTP(t *testing.T, more string) {
	var toEdge net.Conn
	c := localtest.New(t, local.Config{Replicas: 1, Edges: 1})
	must(t, c.Start(localtest.Context(t)))
	send := func(p *local.Process) (status func() int) {
		conn, err := net.Dial("tcp", p.HTTP)
		must(t, err)
		t.Cleanup(func() { conn.Close() })
		if p == c.Edges[0] {
			toEdge = conn
		}
		const body = `{"key":"k","n":1}`
		_, err = fmt.Fprintf(conn, "POST /v1/add HTTP/1.1\r\nHost: %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n"+
			"Idempotency-Key: order\r\nIdempotency-TTL-Ms: 1000\r\n\r\n%s", p.HTTP, len(body), body)
		must(t, err)
		return func() int {
			response, err := http.ReadResponse(bufio.NewReader(conn), nil)
			must(t, err)
			defer response.Body.Close()
			return response.StatusCode
		}
	}
	c.Edges[0].Freeze()
	eventually(t, "every thread of the edge has stopped", func() bool { return stopped(c.Edges[0].PID()) })
	first := send(c.Edges[0])
	eventually(t, "the second try has run", func() bool { return send(c.Replicas[0])() == http.StatusOK })
	client := connect(t, c.Replicas[0])
	var before string
	read := func(value *string) func() bool {
		return func() bool { *value = client.Get(t.Context(), "k").Val(); return *value != "" }
	}
	eventually(t, "the key is read", read(&before))
	time.Sleep(1500 * time.Millisecond)
	fmt.Fprint(toEdge, more)
	c.Edges[0].Thaw()
	status := first()
	var after string
	if eventually(t, "the key is read again", read(&after)); after != before {
		t.Errorf("the first try got %d, and took the key from %s to %s", status, before, after)
	}
}

// stopped is needed because a signal takes a while to arrive.
func stopped(pid int) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
	for _, path := range threads {
		if stat, _ := os.ReadFile(path); !strings.Contains(string(stat), ") T ") {
			return false
		}
	}
	return len(threads) > 0
}

// The kernel dates all that waits in a socket by its last byte. A gateway whose
// callers share a connection goes on sending to a paused process, and so renews that date.
func TestATryThatWaitedBeforeOtherCommandsChargesOnce(t *testing.T) {
	t.Parallel()
	for name, try := range map[string][]any{
		"alone":       {"TH.ONCE", "order", 1000, "INCR", "k"},
		"in a script": {"EVAL", "return redis.call('TH.ONCE', KEYS[1], '1000', 'INCR', KEYS[2])", 2, "order", "k"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := localtest.New(t, local.Config{Replicas: 1, Edges: 1})
			must(t, c.Start(localtest.Context(t)))
			conn, err := net.Dial("tcp", c.Edges[0].Addr)
			must(t, err)
			defer conn.Close()
			replies := bufio.NewReader(conn)
			send := func(args ...any) {
				frame := fmt.Sprintf("*%d\r\n", len(args))
				for _, arg := range args {
					frame += fmt.Sprintf("$%d\r\n%[2]v\r\n", len(fmt.Sprint(arg)), arg)
				}
				_, err := conn.Write([]byte(frame))
				must(t, err)
			}
			receive := func() string {
				line, err := replies.ReadString('\n')
				must(t, err)
				return line
			}
			send("PING")
			receive()

			c.Edges[0].Freeze()
			eventually(t, "every thread of the edge has stopped", func() bool { return stopped(c.Edges[0].PID()) })
			send(try...)
			client := connect(t, c.Replicas[0])
			read := func() (value string) {
				eventually(t, "the key is read", func() bool { value = client.Get(t.Context(), "k").Val(); return value != "" })
				return value
			}
			eventually(t, "the second try has run", func() bool { return client.Do(t.Context(), try...).Err() == nil })
			before := read()
			time.Sleep(1500 * time.Millisecond)
			send("PING")
			c.Edges[0].Thaw()
			if first, after := receive(), read(); after != before {
				t.Errorf("the first try got %q, and took the key from %s to %s", first, before, after)
			}
		})
	}
}

// A try with nothing behind it has a certain date. But the kernel renews that date for a close too.
func TestALoneTryIsDoubtedOnlyIfItsClientHasClosed(t *testing.T) {
	t.Parallel()
	c := localtest.New(t, local.Config{Replicas: 1, Edges: 1})
	must(t, c.Start(localtest.Context(t)))
	dial := func() (*net.TCPConn, *bufio.Reader) {
		conn, err := net.Dial("tcp", c.Edges[0].Addr)
		must(t, err)
		t.Cleanup(func() { conn.Close() })
		replies := bufio.NewReader(conn)
		fmt.Fprint(conn, "PING\r\n")
		_, err = replies.ReadString('\n')
		must(t, err)
		return conn.(*net.TCPConn), replies
	}
	early, earlyReplies := dial()
	late, lateReplies := dial()
	c.Edges[0].Freeze()
	eventually(t, "every thread of the edge has stopped", func() bool { return stopped(c.Edges[0].PID()) })
	fmt.Fprint(early, "TH.ONCE early 500 INCR early\r\n")
	client := connect(t, c.Replicas[0])
	for _, id := range []string{"early", "late"} {
		eventually(t, "the id is used", func() bool { return client.Do(t.Context(), "TH.ONCE", id, 500, "INCR", id).Err() == nil })
	}
	time.Sleep(time.Second)
	must(t, early.CloseWrite())
	fmt.Fprint(late, "TH.ONCE late 500 INCR late\r\n")
	c.Edges[0].Thaw()
	if line, _ := earlyReplies.ReadString('\n'); strings.HasPrefix(line, ":") && line != ":1\r\n" {
		t.Errorf("a repeat got %q", line)
	}
	if line, err := lateReplies.ReadString('\n'); err != nil || strings.Contains(line, "whether it is a repeat") {
		t.Errorf("a new use of an id got %q, %v", line, err)
	}
}

// Each use is sent just after the last one's id has certainly ended, on a connection that was silent meanwhile.
func TestAnIDEndsAtOneMomentWhereverItIsAsked(t *testing.T) {
	t.Parallel()
	c := localtest.New(t, local.Config{Replicas: 1})
	must(t, c.Start(localtest.Context(t)))
	const body = `{"key":"http","n":1}`
	for _, way := range []struct{ key, addr, request, lastLine string }{
		{"lone", c.Replicas[0].Addr, "TH.ONCE lone 15 INCR lone\r\n", ""},
		{"pipeline", c.Replicas[0].Addr, "TH.ONCE pipeline 15 INCR pipeline\r\nPING\r\n", "+PONG"},
		{"http", c.Replicas[0].HTTP, fmt.Sprintf("POST /v1/add HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: %d\r\n"+
			"Idempotency-Key: order\r\nIdempotency-TTL-Ms: 15\r\n\r\n%s", len(body), body), "{"},
	} {
		conn, err := net.Dial("tcp", way.addr)
		must(t, err)
		defer conn.Close()
		replies, ran := bufio.NewScanner(conn), 0
		// A try that a stall of the host holds up is rightly in doubt, so another takes its place.
		for judged, began := 0, time.Now(); judged < 20; judged++ {
			sent := time.Now()
			fmt.Fprint(conn, way.request)
			var reply string
			for replies.Scan() {
				if reply += replies.Text(); strings.HasPrefix(replies.Text(), way.lastLine) {
					break
				}
			}
			switch inDoubt := strings.Contains(reply, "whether it is a repeat"); {
			case inDoubt && time.Since(sent) > 20*time.Millisecond && time.Since(began) < localtest.Timeout:
				judged--
			case inDoubt:
				t.Errorf("%s: a new use got %s", way.key, reply)
			case strings.HasPrefix(reply, ":") || strings.HasPrefix(reply, "HTTP/1.1 200"):
				ran++
			}
			time.Sleep(16 * time.Millisecond)
		}
		if got, err := connect(t, c.Replicas[0]).Get(t.Context(), way.key).Int(); err != nil || got < ran {
			t.Errorf("%s: of %d new uses that were acknowledged, %d ran (%v)", way.key, ran, got, err)
		}
	}
}

// The edge cannot know whether its machine was frozen while the try waited.
func TestATryThatCameBeforeAnEdgeWasFirstReadyDoesNotRun(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Replicas: 1, Edges: 1})
	c.Edges[0].Kill()
	c.Replicas[0].Freeze()
	eventually(t, "every thread of the replica has stopped", func() bool { return stopped(c.Replicas[0].PID()) })
	must(t, c.Edges[0].Start())
	var conn net.Conn
	eventually(t, "the edge listens", func() bool {
		conn, _ = net.Dial("tcp", c.Edges[0].Addr)
		return conn != nil
	})
	defer conn.Close()
	replies := bufio.NewReader(conn)
	receive := func() string {
		line, err := replies.ReadString('\n')
		must(t, err)
		return line
	}
	fmt.Fprint(conn, "TH.DEADLINE 60000\r\n")
	receive()
	fmt.Fprint(conn, "INCR before\r\nTH.ONCE order 1000 INCR k\r\nINCR after\r\n")
	eventually(t, "the edge has read them", func() bool {
		text := says(t, c.Edges[0])
		return strings.Contains(text, "\nqueued:") && !strings.Contains(text, "\nqueued:0")
	})
	c.Replicas[0].Thaw()
	if before, try, after := receive(), receive(), receive(); try[0] != '-' || strings.Contains(before+after, "held up") {
		t.Errorf("the replies are %q, %q and %q", before, try, after)
	}
}
