package resp

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/auth"
	"github.com/tallyhouse/tallyhouse/internal/quota"
)

func isParked(s *Server, w *wire) bool {
	for _, c := range s.connections() {
		c.mu.Lock()
		found := c.parked != nil && c.socket.RemoteAddr().String() == w.LocalAddr().String()
		c.mu.Unlock()
		if found {
			return true
		}
	}
	return false
}

func dialParked(t *testing.T, s *Server, addr string) *wire {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux parks connections")
	}
	w := dial(t, addr)
	eventually(t, "it is parked", func() bool { w.play("PING → PONG"); return isParked(s, w) })
	return w
}

// crowd has a connection at every desk.
func crowd(t *testing.T, s *Server, addr string) (all []*wire) {
	for range max(1, len(s.desks)) {
		all = append(all, dialParked(t, s, addr))
	}
	return all
}

func TestNoParkedConnectionHoldsUpAnother(t *testing.T) {
	for name, provoke := range map[string]func(w *wire){
		"a scan waits for a reply": func(w *wire) { w.send("GET a", "SCAN 0") },
		"a slow info":              func(w *wire) { w.send("INFO") },
		"a full pipeline":          func(w *wire) { w.send("GET a", "GET b", "GET c", "GET d", "GET e") },
		"a quit waits for a reply": func(w *wire) { w.send("GET a", "QUIT") },
	} {
		t.Run(name, func(t *testing.T) {
			release := make(chan struct{})
			defer close(release)
			s, addr := start(t, Config{
				Backend: &manual{}, Browser: constant{}, Limits: Limits{MaxPipeline: 4},
				Info: func() []Field { <-release; return nil },
			})
			others, w := crowd(t, s, addr), dialParked(t, s, addr)
			provoke(w)
			eventually(t, "it is unparked", func() bool { return !isParked(s, w) })
			for _, other := range others {
				other.play("PING → PONG")
			}
		})
	}
}

func TestAParkedConnectionThatReadsLateLosesNothing(t *testing.T) {
	big := strings.Repeat("x", 1<<20)
	s, addr := start(t, Config{Backend: constant(quota.AppendBulk(nil, []byte(big)))})
	others, w := crowd(t, s, addr), dialParked(t, s, addr)
	sent := 0
	eventually(t, "the socket is full", func() bool {
		w.send(fmt.Sprint("GET k", sent), fmt.Sprint("PING ", sent))
		sent++
		return !isParked(s, w)
	})
	for _, other := range others {
		other.play("PING → PONG")
	}
	for i := range sent {
		if w.reply() != `"`+big+`"` {
			t.Fatal("a damaged reply to GET", i)
		}
		w.expect(fmt.Sprintf(`"%d"`, i))
	}
}

func TestAParkedConnectionEndsLikeAnyOther(t *testing.T) {
	for name, end := range map[string]func(*Server, *wire){
		"half-close": func(_ *Server, w *wire) { w.Conn.(*net.TCPConn).CloseWrite() },
		"shutdown":   func(s *Server, _ *wire) { go s.Shutdown(context.Background()) },
	} {
		t.Run(name, func(t *testing.T) {
			backend := &manual{}
			s, addr := start(t, Config{Backend: backend})
			w := dialParked(t, s, addr)
			w.send("INCR a")
			due := backend.take(t, "incrby a")
			end(s, w)
			eventually(t, "it is unparked", func() bool { return !isParked(s, w) })
			due[0].answer(7)
			w.expect("7", "closed")
		})
	}
}

func TestAParkedConnectionCanStillBeHandedOver(t *testing.T) {
	s, addr := start(t, Config{Native: func(conn net.Conn, buffered []byte, _ *auth.User) error {
		_, err := conn.Write(append([]byte("+"), buffered...))
		return err
	}})
	w := dialParked(t, s, addr)
	w.send("TH.NATIVE", "rest")
	w.expect("OK", "rest", "closed")
}

// Commands are cut at random, so that a move finds half of one in the buffer.
func TestRepliesKeepTheirOrderThroughParkingAndUnparking(t *testing.T) {
	s, addr := start(t, Config{})
	var clients sync.WaitGroup
	for seed := range uint64(8) {
		w, random := dialParked(t, s, addr), rand.New(rand.NewPCG(seed, 0))
		clients.Go(func() {
			moves, parked := 0, true
			for round := 0; round < 300; round++ {
				script, wanted := randomScript(random, round)
				cut := random.IntN(len(script))
				must(w.Write([]byte(script[:cut])))
				must(w.Write([]byte(script[cut:])))
				w.expect(wanted...)
				if isParked(s, w) != parked {
					moves, parked = moves+1, !parked
				}
			}
			if moves < 10 {
				t.Errorf("it moved only %d times", moves)
			}
		})
	}
	clients.Wait()
}

func randomScript(random *rand.Rand, round int) (script string, wanted []string) {
	for i := range []int{1, 1, 1, 1, 1, 1, 1, 2, 3, 100}[random.IntN(10)] {
		command, reply := fmt.Sprintf("PING %d.%d", round, i), fmt.Sprintf(`"%d.%d"`, round, i)
		switch draw := random.IntN(20); {
		case draw == 0:
			command, reply = "SCAN 0", `["0" []]`
		case draw < 10:
			command, reply = "SET k 1", "OK"
		}
		script, wanted = script+command+"\r\n", append(wanted, reply)
	}
	return script, wanted
}
