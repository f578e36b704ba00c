package peer

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// farAway forwards to target, and delays all bytes by half a round trip.
func farAway(t *testing.T, target string, roundTrip time.Duration) (addr string) {
	l, addr := listen()
	t.Cleanup(func() { l.Close() })
	go func() {
		for in, err := l.Accept(); err == nil; in, err = l.Accept() {
			if out, err := net.Dial("tcp", target); err == nil {
				go forwardLate(in, out, roundTrip/2)
				go forwardLate(out, in, roundTrip/2)
			}
		}
	}()
	return addr
}

func forwardLate(to, from net.Conn, delay time.Duration) {
	type packet struct {
		due   time.Time
		bytes []byte
	}
	onWay := make(chan packet, 1000)
	defer close(onWay)
	go func() {
		defer to.Close()
		for p := range onWay {
			time.Sleep(time.Until(p.due))
			to.Write(p.bytes)
		}
	}()
	for {
		bytes := make([]byte, 4096)
		n, err := from.Read(bytes)
		if err != nil {
			return
		}
		onWay <- packet{time.Now().Add(delay), bytes[:n]}
	}
}

// Both ends' handshakes outlast the usual limit, and the caller's first bytes outlast the usual silence.
func TestADistantPeerIsReached(t *testing.T) {
	t.Parallel()
	secure := replicaTLS(t)
	listener, addr := listen()
	b := start(t, Config{ID: 1, Addrs: []string{nowhere, addr}, Listener: listener, ServerTLS: secure, ClientTLS: secure})
	via := farAway(t, addr, timeouts.PeerGone+3*tickInterval)
	a := start(t, Config{Addrs: []string{nowhere, via}, ServerTLS: secure, ClientTLS: secure})
	eventually(t, "frames arrive both ways", func() bool {
		a.Send(1, []byte("there"))
		if len(b.received(0)) > 0 {
			b.Send(0, []byte("back"))
		}
		return len(a.received(1)) > 0
	})
}

// A call that is under way when the path heals may never get through.
func TestAPatientCallHoldsUpNoFreshOne(t *testing.T) {
	t.Parallel()
	listener, addr := listen()
	a := start(t, Config{Addrs: []string{nowhere, addr}})
	for range 6 { // on each of two routes, one that times out and then one of each kind
		defer must(listener.Accept()).Close()
	}
	healedAt := time.Now()
	b := start(t, Config{ID: 1, Addrs: []string{nowhere, addr}, Listener: listener})
	if a.reaches(t, b); time.Since(healedAt) > patient.handshake/2 {
		t.Errorf("it took %v", time.Since(healedAt))
	}
}

func TestASlowHandshakeWithANearPeerExcusesNoSilence(t *testing.T) {
	closed := false
	l := &link{conn: unread(t), dialled: true, tripTicks: 100, fail: func(error) { closed = true }}
	l.heard.Store(true)
	for range 1 + deadTicks {
		l.tick()
	}
	if !closed {
		t.Error("the silent link stays open")
	}
}

// A caller's half of the handshake takes one round trip here, which is within the usual limit.
// The listener's takes one and a half, which is not, and by then its own call has given it a link.
func TestDistantPeersThatCallEachOtherKeepTheirLinks(t *testing.T) {
	t.Parallel()
	const roundTrip = timeouts.PeerHandshake * 3 / 4
	listenerA, addrA := listen()
	listenerB, addrB := listen()
	addrs := []string{farAway(t, addrA, roundTrip), farAway(t, addrB, roundTrip)}
	var lost atomic.Int64
	count := func(int) { lost.Add(1) }
	start(t, Config{Addrs: addrs, Listener: listenerA, Lost: count})
	start(t, Config{ID: 1, Addrs: addrs, Listener: listenerB, Lost: count})
	if time.Sleep(5 * roundTrip); lost.Load() > 0 {
		t.Errorf("they lost each other %d times", lost.Load())
	}
}
