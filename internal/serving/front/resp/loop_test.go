package resp

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestNoConnectionHoldsUpAnother(t *testing.T) {
	for name, provoke := range map[string]func(w *wire){
		"a scan waits for a reply": func(w *wire) { w.send("GET a", "SCAN 0") },
		"a slow info":              func(w *wire) { w.send("INFO") },
		"a full pipeline":          func(w *wire) { w.send("GET a", "GET b", "GET c", "GET d", "GET e") },
		"a quit waits for a reply": func(w *wire) { w.send("GET a", "QUIT") },
	} {
		t.Run(name, func(t *testing.T) {
			release := make(chan struct{})
			defer close(release)
			_, addr := start(t, Config{
				Backend: &manual{}, Browser: constant{}, Limits: Limits{MaxPipeline: 4},
				Info: func() []Field { <-release; return nil },
			})
			other, w := dial(t, addr), dial(t, addr)
			w.play("PING → PONG")
			provoke(w)
			for range 100 {
				other.play("PING → PONG")
			}
		})
	}
}

func TestAConnectionThatReadsLateLosesNothing(t *testing.T) {
	big := strings.Repeat("x", 1<<20)
	s, addr := start(t, Config{Backend: constant(command.AppendBulk(nil, []byte(big)))})
	w, sent := dial(t, addr), 24
	w.play("PING → PONG")
	for i := range sent {
		w.send(fmt.Sprint("GET k", i), fmt.Sprint("PING ", i))
	}
	eventually(t, "the socket is full", func() bool { return slices.Collect(s.connections())[0].socket.Unsent() > len(big) })
	dial(t, addr).play("PING → PONG")
	for i := range sent {
		if w.reply() != `"`+big+`"` {
			t.Fatal("a damaged reply to GET", i)
		}
		w.expect(fmt.Sprintf(`"%d"`, i))
	}
}

// Commands are cut at random, so that a move finds half of one in the buffer.
func TestRepliesKeepTheirOrderOnTheLoopTheCrewAndAside(t *testing.T) {
	longtest.Mark(t)
	_, addr := start(t, Config{})
	var clients sync.WaitGroup
	for seed := range uint64(8) {
		w, random := dial(t, addr), rand.New(rand.NewPCG(seed, 0))
		clients.Go(func() {
			for round := range 300 {
				script, wanted := randomScript(random, round)
				w.SetDeadline(time.Now().Add(timeout))
				cut := random.IntN(len(script))
				must(w.Write([]byte(script[:cut])))
				must(w.Write([]byte(script[cut:])))
				w.expect(wanted...)
			}
		})
	}
	clients.Wait()
}

func randomScript(random *rand.Rand, round int) (script string, wanted []string) {
	for i := range []int{1, 1, 1, 1, 1, 1, 1, 2, 100, 2000}[random.IntN(10)] {
		cmd, reply := fmt.Sprintf("PING %d.%d", round, i), fmt.Sprintf(`"%d.%d"`, round, i)
		switch draw := random.IntN(20); {
		case draw == 0:
			cmd, reply = "SCAN 0", `["0" []]`
		case draw < 10:
			cmd, reply = "SET k 1", "OK"
		}
		script, wanted = script+cmd+"\r\n", append(wanted, reply)
	}
	return script, wanted
}
