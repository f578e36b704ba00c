package resp

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
)

func TestCommandsThatShareAKeyWaitAndRepliesKeepTheirOrder(t *testing.T) {
	backend := &manual{}
	s, addr := start(t, Config{Backend: backend})
	w := dial(t, addr)
	w.send("TH.DEBIT a 1", "GET a", "PING", "TH.DEBIT b 1", "TTL a", "TH.ADD a 1")

	first := backend.take(t, "th.debit a", "th.debit b")
	first[1].answer(5)
	first[0].answer(1)
	w.expect("1")
	backend.take(t, "get a+ttl a+th.add a")[0].answer(2)
	w.expect("2", "PONG", "5", "3", "4")
	if stats := s.Stats(); stats.Held != 3 || stats.Commands != 6 {
		t.Errorf("%+v", stats)
	}
}

func TestWhatFollowsAWaitingWriteGoesWithIt(t *testing.T) {
	backend := &manual{}
	_, addr := start(t, Config{Backend: backend})
	w := dial(t, addr)
	w.send("TH.DEBIT a 1", "TH.DEBIT a 1", "GET b", "TH.ADD c 1")

	backend.take(t, "th.debit a")[0].answer(1)
	backend.take(t, "th.debit a+get b+th.add c")[0].answer(2)
	w.expect("1", "2", "3", "4")
}

// If two reads of a key were in flight together, the later one could be
// answered with the older value.
func TestRunsOfReadsAndOfAddsGoAsOneAndOneAtATime(t *testing.T) {
	backend := &manual{ordersWrites: true}
	_, addr := start(t, Config{Backend: backend})
	w := dial(t, addr)
	w.send("GET a", "GET a")
	first := backend.take(t, "get a")[0]
	w.send("TH.ADD a 2", "GET b", "TH.ADD a 3")
	backend.take(t, "get b")[0].answer(9)
	first.answer(1)
	sum := backend.take(t, "th.add a")[0]
	w.send("GET a", "GET a", "GET b")
	backend.take(t, "get b")[0].answer(8)
	sum.answer(sum.op.N)
	second := backend.take(t, "get a")[0]
	w.send("GET a", "GET b") // a read must not overtake a read
	backend.take(t, "get b")[0].answer(7)
	second.answer(2)
	backend.take(t, "get a")[0].answer(3)
	w.expect("1", "1", "5", "9", "5", "2", "2", "8", "3", "7")
}

func TestWritesDoNotWaitForWritesThatTheBackendOrders(t *testing.T) {
	backend := &manual{ordersWrites: true}
	_, addr := start(t, Config{Backend: backend})
	dial(t, addr).send("INCR a", "TH.DEBIT a 1", "GET a", "DEL a", "INCR a")
	backend.take(t, "incrby a", "th.debit a", "get a")[2].answer(0)
	backend.take(t, "del a+incrby a")
}

func TestAPipelineBeyondTheLimitWaitsInTheSocket(t *testing.T) {
	backend := &manual{}
	_, addr := start(t, Config{Backend: backend, Limits: Limits{MaxPipeline: 2}})
	w := dial(t, addr)
	w.send("GET a", "GET b", "GET c", "GET d")
	backend.take(t, "get a", "get b")[0].answer(1)
	backend.take(t, "get c")
	w.expect("1")
}

func TestCommandsMayArriveAByteAtATime(t *testing.T) {
	s, _ := start(t, Config{})
	near, far := net.Pipe()
	s.entrance.Enter(far, s.admit)
	w, long := wrap(t, near), strings.Repeat("x", 3*firstInputBytes)
	for _, b := range []byte(frame("ECHO", long) + "PING\r\n") {
		must(w.Write([]byte{b}))
	}
	w.expect(`"`+long+`"`, "PONG")
}

func TestAClientMaySendEverythingBeforeItReads(t *testing.T) {
	s, _ := start(t, Config{})
	near, far := net.Pipe() // which, unlike a socket, buffers nothing
	s.entrance.Enter(far, s.admit)
	w := wrap(t, near)
	w.send(slices.Repeat([]string{"TH.ADD k 1"}, 50_000)...)
	w.expect(slices.Repeat([]string{"OK"}, 50_000)...)
}

func TestAHalfClosedClientGetsItsRepliesAndThenTheClose(t *testing.T) {
	t.Parallel()
	_, addr := start(t, Config{Limits: Limits{StallTimeout: 400 * time.Millisecond}})
	for range 10 {
		w := dial(t, addr)
		w.send("SET a 1", "PING")
		w.Conn.(*net.TCPConn).CloseWrite()
		w.expect("OK", "PONG", "closed")
	}
}

func TestWhatEndsAConnectionComesAfterEarlierReplies(t *testing.T) {
	for input, last := range map[string]string{
		"QUIT":                        "OK",
		"*1\r\n+x":                    "-ERR Protocol error: expected '$'",
		"POST / HTTP/1.1":             "-ERR this port speaks the Redis protocol, not HTTP",
		"Host: localhost":             "-ERR this port speaks the Redis protocol, not HTTP",
		"*1\r\n$1001":                 "-ERR Protocol error: invalid bulk length",
		strings.Repeat("x ", 100_000): "-ERR Protocol error: too big request",
	} {
		backend := &manual{}
		_, addr := start(t, Config{Backend: backend, Limits: Limits{MaxFrameBytes: 1000}})
		w := dial(t, addr)
		w.send("GET a", input, "DEL a")
		backend.take(t, "get a")[0].answer(7)
		w.expect("7", last, "closed")
		backend.take(t)
		w.Close()
	}
}

func TestShutdownAnswersWhatWasRead(t *testing.T) {
	t.Parallel()
	backend := &manual{}
	s, addr := start(t, Config{Backend: backend})
	busy, idle := dial(t, addr), dial(t, addr)
	idle.play("PING → PONG")
	busy.send("INCR a", "INCR a")
	first := backend.take(t, "incrby a")

	stopped := make(chan error)
	go func() { stopped <- s.Shutdown(t.Context()) }()
	idle.expect("closed")
	if _, err := net.Dial("tcp", addr); err == nil {
		t.Error("still accepting")
	}
	first[0].answer(1)
	backend.take(t, "incrby a")[0].answer(2)
	busy.expect("1", "2", "closed")
	if err := <-stopped; err != nil {
		t.Error(err)
	}
}

func TestShutdownRefusesWhatItHasNoTimeFor(t *testing.T) {
	t.Parallel()
	backend := &manual{}
	s, addr := start(t, Config{Backend: backend})
	w := dial(t, addr)
	w.send("INCR a", "MULTI", "INCR a", "EXEC", "INCR a")
	first := backend.take(t, "incrby a")[0]
	ctx, cancel := context.WithTimeout(t.Context(), timeouts.ShutdownStep)
	defer cancel()
	stopped := make(chan error, 1)
	go func() { stopped <- s.Shutdown(ctx) }()
	eventually(t, "time is short", s.submitsNoMore.Load)
	first.answer(1)
	w.expect("1", "OK", "QUEUED", "-LOADING: shutting down…", "-LOADING: shutting down…", "closed")
	if err := <-stopped; err != nil {
		t.Error(err)
	}
	backend.take(t)
}

func TestShutdownGivesUpWithItsContext(t *testing.T) {
	backend := &manual{}
	s, addr := start(t, Config{Backend: backend})
	w := dial(t, addr)
	w.send("INCR a")
	late := backend.take(t, "incrby a")[0]
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if err := s.Shutdown(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Error(err)
	}
	late.answer(1)
	w.expect("closed")
}

func TestNativeTakesOverAfterEarlierReplies(t *testing.T) {
	backend := &manual{}
	echo := func(conn net.Conn, buffered []byte, user *auth.User) error {
		io.WriteString(conn, "+"+user.Name()+"\r\n"+string(buffered))
		_, err := io.Copy(conn, conn)
		return err
	}
	s, addr := start(t, Config{Backend: backend, Native: echo})
	w := dial(t, addr)
	w.send("GET a", "TH.NATIVE", "+early")
	backend.take(t, "get a")[0].answer(1)
	w.expect("1", "OK", "default", "early")

	if err := s.Shutdown(t.Context()); err != nil {
		t.Fatal(err)
	}
	w.play("+late → late")
	s.Close()
	w.expect("closed")
}

func TestConnectionsAreLimited(t *testing.T) {
	s, addr := start(t, Config{Limits: Limits{MaxConnections: 1}})
	first := dial(t, addr)
	first.play("PING → PONG")
	dial(t, addr).expect("-ERR max number of clients reached", "closed")
	first.Close()
	eventually(t, "the place is freed", func() bool { return s.Stats().Connections == 0 })
	dial(t, addr).play("PING → PONG")
}

func TestIdleConnectionsAreClosedButWaitingOnesAreNot(t *testing.T) {
	t.Parallel()
	backend := &manual{}
	config := Config{Backend: backend, Limits: Limits{IdleTimeout: 400 * time.Millisecond}}
	onFakeClock(t, config, func(t *testing.T, s *Server, dial func() *wire) {
		waiting := dial()
		waiting.send("GET a")
		pending := backend.take(t, "get a")[0]
		dial().expect("closed")
		pending.answer(1)
		waiting.expect("1", "closed")
		if closed := s.Stats().ClosedIdle; closed != 2 {
			t.Errorf("counted %d", closed)
		}
	})
}

// A fake clock needs pipes, which the loop does not serve.
func TestAnIdleSocketIsClosed(t *testing.T) {
	t.Parallel()
	s, addr := start(t, Config{Limits: Limits{IdleTimeout: 400 * time.Millisecond}})
	dial(t, addr).expect("closed")
	if s.Stats().ClosedIdle == 0 {
		t.Error("it was closed for another reason")
	}
}
