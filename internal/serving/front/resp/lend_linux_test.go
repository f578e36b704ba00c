package resp

import (
	"crypto/tls"
	"io"
	"net"
	"runtime"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestAnIdleConnectionHasNoStackAndNoBuffers(t *testing.T) {
	const connections = 200
	certs := newCerts(t)
	for _, secure := range []*tls.Config{nil, certs.Server()} {
		s, addr := start(t, Config{TLS: secure})
		before := runtime.NumGoroutine()
		for range connections {
			socket, config := must(net.Dial("tcp", addr)), certs.Client()
			if config.ServerName = "127.0.0.1"; secure != nil {
				socket = tls.Client(socket, config)
			}
			wrap(t, socket).play("SET k 1 → OK")
		}
		eventually(t, "all have parked", func() bool {
			equipped := 0
			for c := range s.connections() {
				c.mu.Lock()
				if c.reader != nil || c.pipe != nil {
					equipped++
				}
				c.mu.Unlock()
			}
			return equipped == 0 && runtime.NumGoroutine()-before < connections/2
		})
	}
}

// With one thread, each borrows just what the other has given back.
func TestWhatIsLentCarriesNothingFromOneConnectionToAnother(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	_, addr := start(t, Config{Backend: submittest.New(submittest.Options{})})
	plain, fancy := dial(t, addr), dial(t, addr)
	fancy.play("HELLO 3 → {…}\nSELECT 3 → OK\nSET k 3 → OK")
	for range 20 {
		plain.play("GET k → nil")
		fancy.play("MULTI → OK")
		plain.play("GET k → nil")
		fancy.play("GET k → QUEUED")
		must(plain.Write([]byte("CLIENT GET")))
		fancy.play(`EXEC → ["3"]`)
		fancy.play("CLIENT GETNAME → null")
		plain.play("NAME → nil")
	}
}

func TestALoneRequestAllocatesNothing(t *testing.T) {
	const connections = 100
	reply := command.AppendInts(nil, 1, 98765)
	_, addr := start(t, Config{Backend: constant(reply)})
	var all []*wire
	for range connections {
		all = append(all, dial(t, addr))
	}
	question, answer := mixedPipeline(1), appendReply(nil, reply, false)
	allocs := testing.AllocsPerRun(10, func() {
		for _, w := range all {
			must(w.Write(question))
			must(io.ReadFull(w.Conn, answer))
		}
	})
	if allocs > connections/4 && !poolsDropAtRandom() {
		t.Errorf("%v allocations for %d requests", allocs, connections)
	}
}

// poolsDropAtRandom is so under the race detector.
func poolsDropAtRandom() bool {
	var l lender
	dropped := 0
	for range 100 {
		if l.readers.Put(&l); l.readers.Get() == nil {
			dropped++
		}
	}
	return dropped > 5
}
