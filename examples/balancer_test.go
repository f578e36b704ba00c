package examples

import (
	"bytes"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// balancer gives its connections to each of some servers in turn, and passes over those that are down.
type balancer struct {
	addr     string
	listener net.Listener
	// doomed has the texts of requests whose replies are to be lost, each with its silence.
	doomed sync.Map
}

// newBalancer has an address at once, so that its servers can be told.
func newBalancer(t *testing.T) *balancer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	return &balancer{addr: listener.Addr().String(), listener: listener}
}

// spread returns the address of a balancer in front of some servers.
func spread(t *testing.T, servers []string) string {
	b := newBalancer(t)
	go b.serve(servers...)
	return b.addr
}

func (b *balancer) serve(servers ...string) {
	for turn := 0; ; turn++ {
		client, err := b.listener.Accept()
		if err != nil {
			return
		}
		go b.connect(client, servers, turn)
	}
}

// loseReplyTo breaks the next connection that carries a text, when the server has begun to give its outcome.
// The client first hears nothing for a time.
func (b *balancer) loseReplyTo(text string, silence time.Duration) { b.doomed.Store(text, silence) }

// doomedIn returns the doomed text that a request has, or nil.
func (b *balancer) doomedIn(request []byte) any {
	for text := range b.doomed.Range {
		if bytes.Contains(request, []byte(text.(string))) {
			return text
		}
	}
	return nil
}

func (b *balancer) connect(client net.Conn, servers []string, turn int) {
	defer client.Close()
	for i := range servers {
		server, err := net.Dial("tcp", servers[(turn+i)%len(servers)])
		if err != nil {
			continue
		}
		// A text stays doomed until its outcome is lost. A try that gets NOSCRIPT may be followed by one on another connection.
		var carried atomic.Value
		go pour(server, client, func(request []byte) bool {
			if text := b.doomedIn(request); text != nil {
				carried.Store(text)
			}
			return true
		})
		pour(client, server, func(reply []byte) bool {
			if !bytes.Contains(reply, []byte(":1\r\n")) {
				return true
			}
			silence, lost := b.doomed.LoadAndDelete(carried.Load())
			if lost {
				time.Sleep(silence.(time.Duration))
			}
			return !lost
		})
		return
	}
}

// pour copies until either side ends, or something does not pass.
func pour(to, from net.Conn, passes func([]byte) bool) {
	defer to.Close()
	for buffer := make([]byte, 32<<10); ; {
		n, err := from.Read(buffer)
		if err != nil || !passes(buffer[:n]) {
			return
		}
		if _, err := to.Write(buffer[:n]); err != nil {
			return
		}
	}
}
