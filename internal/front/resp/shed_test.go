package resp

import (
	"net"
	"sync"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/call"
	"github.com/tallyhouse/tallyhouse/internal/quota"
)

// metered gives a backend's ports a fixed credit, and records what they are told.
type metered struct {
	call.Backend
	credit call.Credit

	mu      sync.Mutex
	last    call.Terms
	refused int
	closed  bool
}

type meteredPort struct {
	call.Port
	*metered
}

func (m *metered) Open(deliver func(call.Pack)) call.Port {
	return meteredPort{m.Backend.Open(deliver), m}
}

func (p meteredPort) Credit(call.Terms) call.Credit { return p.credit }

func (p meteredPort) Submit(commands call.Pack, terms call.Terms) {
	p.mu.Lock()
	p.last, p.refused = terms, p.refused+terms.Refused
	p.mu.Unlock()
	p.Port.Submit(commands, terms)
}

func (p meteredPort) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
}

func (m *metered) seen() (last call.Terms, refused int, closed bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.last, m.refused, m.closed
}

func TestWhatIsBeyondTheCreditIsRefusedInItsPlace(t *testing.T) {
	seven := constant(quota.AppendInt(nil, 7))
	backend := &metered{Backend: seven, credit: call.Credit{Commands: 1}}
	_, addr := start(t, Config{Backend: backend, Browser: seven})
	w := dial(t, addr)
	w.play("INCR opens-the-port → 7")
	w.play(`
		INCR a → 7
		INCR b → -TRYAGAIN …
		PING   → PONG
		MULTI  → OK
		INCR c → QUEUED
		INCR d → QUEUED
		EXEC   → [7 7]
		INCR e → -TRYAGAIN …`)
	w.play("INCR f → 7")
	if _, refused, _ := backend.seen(); refused != 2 {
		t.Errorf("the backend heard of %d refusals", refused)
	}
}

func TestAConnectionNamesItsDeadline(t *testing.T) {
	seven := constant(quota.AppendInt(nil, 7))
	backend := &metered{Backend: seven, credit: call.Unlimited}
	_, addr := start(t, Config{Backend: backend, Browser: seven})
	w := dial(t, addr)
	for _, step := range []struct {
		script string
		want   time.Duration
	}{
		{"INCR a → 7", 0},
		{"TH.DEADLINE 20 → OK\nINCR a → 7", 20 * time.Millisecond},
		{"TH.DEADLINE -1 → -ERR …\nTH.DEADLINE 60001 → -ERR …\nINCR a → 7", 20 * time.Millisecond},
		{"TH.DEADLINE 0 → OK\nINCR a → 7", 0},
	} {
		w.play(step.script)
		if terms, _, _ := backend.seen(); terms.Patience != step.want {
			t.Errorf("after %q the terms are %+v", step.script, terms)
		}
	}
}

func TestTheWaitBehindAnotherCommandCountsAsAge(t *testing.T) {
	byHand := &manual{}
	backend := &metered{Backend: byHand, credit: call.Unlimited}
	_, addr := start(t, Config{Backend: backend, Browser: constant(nil)})
	dial(t, addr).send("INCR a", "GET a")
	first := byHand.take(t, "incrby a")[0]
	time.Sleep(30 * time.Millisecond)
	first.answer(1)
	byHand.take(t, "get a")
	if terms, _, _ := backend.seen(); terms.Age < 30*time.Millisecond {
		t.Errorf("the terms are %+v", terms)
	}
}

func TestAPausedConnectionReadsOnAsItIsAnswered(t *testing.T) {
	byHand := &manual{}
	backend := &metered{Backend: byHand, credit: call.Credit{Commands: 100, Pause: true}}
	_, addr := start(t, Config{Backend: backend, Browser: constant(nil)})
	w := dial(t, addr)
	w.send("GET a")
	first := byHand.take(t, "get a")[0]
	w.send("GET b", "GET c")
	first.answer(1)
	byHand.take(t, "get b")[0].answer(2)
	byHand.take(t, "get c")[0].answer(3)
	w.expect("1", "2", "3")
}

func TestAResetClosesThePortAndAHalfCloseDoesNot(t *testing.T) {
	for _, reset := range []bool{true, false} {
		byHand := &manual{}
		backend := &metered{Backend: byHand, credit: call.Unlimited}
		_, addr := start(t, Config{Backend: backend, Browser: constant(nil)})
		socket := must(net.Dial("tcp", addr)).(*net.TCPConn)
		w := wrap(t, socket)
		w.send("INCR a", "GET a")
		first := byHand.take(t, "incrby a")[0]
		if reset {
			socket.SetLinger(0)
			socket.Close()
			eventually(t, "the port is closed", func() bool { _, _, closed := backend.seen(); return closed })
			first.answer(1)
			byHand.take(t)
			continue
		}
		socket.CloseWrite()
		first.answer(1)
		byHand.take(t, "get a")[0].answer(1)
		w.expect("1", "1")
	}
}
