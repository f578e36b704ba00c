package peer

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/process/poll"
)

// timeout only ends a test that would otherwise hang.
const timeout = 20 * time.Second

// nowhere refuses connections.
const nowhere = "127.0.0.1:1"

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func listen() (net.Listener, string) {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	return l, l.Addr().String()
}

func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !done(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited in vain until %s", what)
		}
	}
}

// A node is a transport that records what it receives and logs.
type node struct {
	*Transport
	mu     sync.Mutex
	frames map[int][][]byte
	log    strings.Builder
}

func start(t testing.TB, c Config) *node {
	n := &node{frames: map[int][][]byte{}}
	if c.Deliver == nil { // any other may block
		c.Deliver, c.Loop = n.deliver, poll.Start()
		t.Cleanup(c.Loop.Close)
	}
	if c.Listener == nil {
		c.Listener, _ = listen()
	}
	c.Log = slog.New(slog.NewTextHandler(n, nil))
	n.Transport = must(Start(c))
	t.Cleanup(func() { n.Close() })
	return n
}

func startPair(t testing.TB, a, b Config) (*node, *node) {
	addrs := make([]string, 2)
	a.Listener, addrs[0] = listen()
	b.Listener, addrs[1] = listen()
	a.Addrs, b.Addrs, b.ID = addrs, addrs, 1
	return start(t, a), start(t, b)
}

func (n *node) deliver(from int, frame []byte) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.frames[from] = append(n.frames[from], frame)
}

func (n *node) Write(p []byte) (int, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.log.Write(p)
}

func (n *node) received(from int) [][]byte {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.frames[from]
}

func (n *node) logged(text string) int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return strings.Count(n.log.String(), text)
}

// settle waits until frames no longer have a reason to change links.
func (n *node) settle(t testing.TB, peer int) {
	for _, r := range n.peer(peer).routes {
		eventually(t, "the preferred link carries", func() bool {
			r.mu.Lock()
			defer r.mu.Unlock()
			return r.current != nil && r.current.dialled == (n.config.ID < peer)
		})
	}
}

// reaches sends, as a protocol would, until something gets through.
func (n *node) reaches(t *testing.T, other *node) {
	t.Helper()
	word := fmt.Append(nil, time.Now())
	eventually(t, "a frame arrives", func() bool {
		n.Send(other.config.ID, word)
		got := other.received(n.config.ID)
		return len(got) > 0 && bytes.Equal(got[len(got)-1], word)
	})
}

func TestFramesArriveWholeAndInOrder(t *testing.T) {
	t.Parallel()
	a, b := startPair(t, Config{}, Config{})
	a.settle(t, 1)
	frame := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, i*i*i%5000) }
	for i := range 1000 {
		buffer := frame(i)
		a.Send(1, buffer)
		clear(buffer)
	}
	eventually(t, "all arrive", func() bool { return len(b.received(0)) == 1000 })
	for i, got := range b.received(0) {
		if !bytes.Equal(got, frame(i)) {
			t.Fatalf("frame %d is wrong", i)
		}
	}
}

func TestCloseFlushes(t *testing.T) {
	t.Parallel()
	a, b := startPair(t, Config{}, Config{})
	a.settle(t, 1)
	a.Send(1, []byte("last words"))
	a.Close()
	eventually(t, "they arrive", func() bool { return len(b.received(0)) == 1 })
}

func TestAFrameThatIsTooLargeIsLostAndHarmsNoOther(t *testing.T) {
	t.Parallel()
	a, b := startPair(t, Config{}, Config{})
	a.settle(t, 1)
	a.Send(1, make([]byte, MaxFrameBytes+1))
	a.reaches(t, b)
	if first := b.received(0)[0]; len(first) > MaxFrameBytes {
		t.Errorf("%d bytes arrived", len(first))
	}
}

//suite:cores 6
func TestLargestFrameFitsThroughASmallQueue(t *testing.T) {
	longtest.Mark(t)
	a, b := startPair(t, Config{QueueBytes: 1000}, Config{})
	a.settle(t, 1)
	frame := bytes.Repeat([]byte("0123456789abcdef"), MaxFrameBytes/16)
	a.SendBulk(1, frame)
	eventually(t, "it arrives", func() bool { return len(b.received(0)) == 1 })
	if !bytes.Equal(b.received(0)[0], frame) {
		t.Fatal("the frame is wrong")
	}
}

func TestStuckBulkIsDroppedAndDelaysNothingElse(t *testing.T) {
	t.Parallel()
	const queueBytes = 1 << 20
	unstuck := make(chan struct{})
	var liveFrames, lastBulk atomic.Uint32
	a, _ := startPair(t, Config{QueueBytes: queueBytes}, Config{Deliver: func(_ int, frame []byte) {
		if len(frame) == 1 {
			liveFrames.Add(1)
			return
		}
		<-unstuck
		lastBulk.Store(binary.BigEndian.Uint32(frame))
	}})
	a.settle(t, 1)
	sent := uint32(0)
	for frame := make([]byte, 100_000); a.Stats(1).DroppedBytes < 20*queueBytes; {
		sent++
		binary.BigEndian.PutUint32(frame, sent)
		if a.SendBulk(1, frame); a.Stats(1).QueuedBytes > queueBytes {
			t.Fatalf("%+v", a.Stats(1))
		}
	}
	a.Send(1, []byte{1})
	eventually(t, "the live frame arrives", func() bool { return liveFrames.Load() == 1 })
	time.Sleep(timeouts.PeerGone + 3*tickInterval) // Neither backpressure nor idleness is death.
	close(unstuck)
	eventually(t, "the newest bulk frame arrives", func() bool { return lastBulk.Load() == sent })
	if a.logged("lost the connection") > 0 {
		t.Fatal("an idle link was closed")
	}
}

func TestReplacementAtANewAddressIsReachedOnItsOwnLink(t *testing.T) {
	t.Parallel()
	a, old := startPair(t, Config{}, Config{})
	a.reaches(t, old)
	old.Close()
	eventually(t, "the loss is noticed", func() bool { return !a.Stats(1).Connected })
	replacement := start(t, Config{ID: 1, Addrs: []string{a.config.Addrs[0], nowhere}})
	a.reaches(t, replacement)
	replacement.reaches(t, a)
}

func TestQueueOfAnAbsentPeerIsDropped(t *testing.T) {
	t.Parallel()
	a := start(t, Config{Addrs: []string{nowhere, nowhere}})
	a.Send(1, []byte("stale"))
	eventually(t, "it is dropped", func() bool { return a.Stats(1).DroppedBytes > 0 && a.Stats(1).QueuedBytes == 0 })
}

// proxy forwards to target. Each call of swallow makes the connections that exist
// by then lose everything for good, without closing: TCP in its longest backoff.
func proxy(t *testing.T, target string) (addr string, swallow func()) {
	l, addr := listen()
	t.Cleanup(func() { l.Close() })
	var generation atomic.Int32
	forward := func(to, from net.Conn, born int32) {
		defer from.Close()
		for p := make([]byte, 4096); ; {
			n, err := from.Read(p)
			if err != nil {
				return
			}
			if generation.Load() == born {
				to.Write(p[:n])
			}
		}
	}
	go func() {
		for in, err := l.Accept(); err == nil; in, err = l.Accept() {
			if out, err := net.Dial("tcp", target); err == nil {
				go forward(in, out, generation.Load())
				go forward(out, in, generation.Load())
			}
		}
	}()
	return addr, func() { generation.Add(1) }
}

func TestBlackHoledLinkIsDialledAgain(t *testing.T) {
	t.Parallel()
	listener, addr := listen()
	via, swallow := proxy(t, addr)
	b := start(t, Config{ID: 1, Addrs: []string{nowhere, addr}, Listener: listener})
	a := start(t, Config{Addrs: []string{nowhere, via}})
	a.reaches(t, b)
	swallow()
	a.reaches(t, b)
	b.reaches(t, a)
	if a.logged(errSilent.Error()) == 0 {
		t.Fatal("the silence was not logged")
	}
}

func unread(t *testing.T) *poll.Conn {
	near, far := net.Pipe()
	t.Cleanup(func() { far.Close() })
	return poll.Plain(near)
}

func TestRouteLeavesASilentLinkBeforeClosingIt(t *testing.T) {
	closed := 0
	ours, theirs := &link{conn: unread(t), preferred: true, fail: func(error) { closed++ }}, &link{conn: unread(t)}
	var r route
	r.add(ours)
	r.add(theirs)
	for tick := range deadTicks {
		if (r.current == ours) != (tick < silentTicks) || closed > 0 {
			t.Fatalf("after %d ticks: on our link: %t, closed: %d", tick, r.current == ours, closed)
		}
		theirs.heard.Store(true)
		r.tick()
	}
	if closed != 1 {
		t.Fatal("the silent link stays open")
	}
}

func TestAReaderThatIsBusyDoesNotBlameItsPeer(t *testing.T) {
	ours, theirs := net.Pipe()
	defer theirs.Close()
	closed := false
	l := &link{conn: poll.Plain(ours), fail: func(error) { closed = true }}
	go theirs.Write([]byte{1})
	must(l.Read(make([]byte, 1)))
	for range 2 * deadTicks {
		l.tick()
	}
	if closed {
		t.Fatal("a link that nobody was reading was closed for its silence")
	}
	go l.Read(make([]byte, 1))
	eventually(t, "real silence closes it", func() bool { l.tick(); return closed })
}

func TestALargeFrameIsCopiedWithoutHoldingUpHeartbeats(t *testing.T) {
	allocated := func() uint64 {
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		return memory.TotalAlloc
	}
	r, frame := &route{queueBytes: 1000}, make([]byte, 4<<20)
	r.mu.Lock()
	defer r.mu.Unlock()
	before := allocated()
	go r.enqueue(frame)
	eventually(t, "it is copied outside the lock", func() bool { return allocated()-before >= uint64(len(frame)) })
}

func TestAPeerIsLostWhenItHangsUpAndNotWhenItIsSilent(t *testing.T) {
	t.Parallel()
	for _, hangsUp := range []bool{true, false} {
		lost := false
		a := start(t, Config{Addrs: []string{nowhere, nowhere}, Lost: func(int) { lost = true }})
		ours, theirs := net.Pipe()
		if hangsUp {
			theirs.Close()
		}
		if cause := a.serve(a.peer(1).routes[live], poll.Plain(ours), true, cards{}, 0); lost != hangsUp {
			t.Errorf("the link ended with %q, and lost is %t", cause, lost)
		}
	}
}

func TestMismatchesAreRefusedAndExplainedAtBothEnds(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		id    int
		addrs func(target string) []string
		want  string
	}{
		{1, func(target string) []string { return []string{target, nowhere} }, "compare the lists"},
		{1, func(target string) []string { return []string{nowhere, nowhere, target} }, "compare the order"},
		{0, func(target string) []string { return []string{nowhere, target, nowhere} }, "compare the order"},
	} {
		listener, addr := listen()
		a := start(t, Config{Addrs: []string{addr, nowhere, nowhere}, Listener: listener})
		b := start(t, Config{ID: c.id, Addrs: c.addrs(addr)})
		eventually(t, "both say "+c.want, func() bool { return a.logged(c.want) > 0 && b.logged(c.want) > 0 })
		time.Sleep(20 * timeouts.FirstPeerRedial)
		if a.Stats(1).Connected || a.logged(c.want) > 1 {
			t.Fatalf("connected: %t, logged %d times", a.Stats(1).Connected, a.logged(c.want))
		}
	}
}

func TestStrangersAreTurnedAway(t *testing.T) {
	t.Parallel()
	for greeting, want := range map[string]string{
		"GET / HTTP/1.1\r\n\r\n":                                      "not a replica's peer port",
		string(hello{oldestWireVersion - 1, 2, 1, 0, live}.encode()):  fmt.Sprint("wire version ", oldestWireVersion-1),
		string(hello{2, 2, 1, 0, live}.encode()):                      "wire version 2", // whose beacons may lack the echo
		string(hello{wireVersion, 2, 0, 0, live}.encode()):            "its own id",
		string(hello{wireVersion, 2, 9, 0, live}.encode()):            "its own id",
		string(hello{wireVersion, 2, 1, 0, firstStripe + 1}.encode()): "unknown class",
	} {
		listener, addr := listen()
		a := start(t, Config{Addrs: []string{addr, nowhere}, Listener: listener})
		conn := must(net.Dial("tcp", addr))
		defer conn.Close()
		conn.Write(append([]byte(greeting), encode([]byte("intruder"))...))
		eventually(t, "it logs "+want, func() bool { return a.logged(want) > 0 })
		if len(a.received(1)) > 0 {
			t.Fatal("a stranger's frame was delivered")
		}
	}
}

func TestANewerReleaseIsOfferedOurVersion(t *testing.T) {
	t.Parallel()
	listener, addr := listen()
	a := start(t, Config{Addrs: []string{addr, nowhere}, Listener: listener})
	conn := must(net.Dial("tcp", addr))
	defer conn.Close()
	conn.Write(slices.Concat(hello{wireVersion + 1, 2, 1, 0, live}.encode(), card{}.encode(), encode([]byte("newer"))))
	if answer := must(readHello(conn)); answer.version != wireVersion {
		t.Errorf("it answers with version %d", answer.version)
	}
	eventually(t, "the frame is delivered", func() bool { return len(a.received(1)) > 0 })
}

func replicaTLS(t *testing.T) *tls.Config {
	files := must(must(auth.OpenAuthority(t.TempDir())).Issue(auth.Subject{Name: "replica", Replica: true, Lifetime: time.Hour}))
	return must(auth.LoadCerts(files)).Peer()
}

func TestMutualTLS(t *testing.T) {
	t.Parallel()
	ours, foreign := replicaTLS(t), replicaTLS(t)
	foreign.VerifyConnection = nil // An intruder does not mind who we are.
	secure := Config{ServerTLS: ours, ClientTLS: ours}
	a, b := startPair(t, secure, secure)
	a.reaches(t, b)
	b.reaches(t, a)
	for _, intruder := range []Config{{}, {ServerTLS: foreign, ClientTLS: foreign}} {
		a, b := startPair(t, secure, intruder)
		b.Send(0, []byte("let me in"))
		eventually(t, "both ways fail", func() bool { return a.logged("refused") > 0 && a.logged("handshake with peer failed") > 0 })
		if len(a.received(1)) > 0 || a.Stats(1).Connected {
			t.Fatal("the intruder got in")
		}
	}
}

func TestDefaultListen(t *testing.T) {
	for addr, want := range map[string]string{
		"10.0.0.1:7": "10.0.0.1:7", "[::1]:7": "[::1]:7", "localhost:7": "localhost:7", "replica-0.tallyhouse:7": ":7",
	} {
		if got := defaultListen(addr); got != want {
			t.Errorf("%s: listens on %s", addr, got)
		}
	}
}

// BenchmarkRoundTrip times a small frame alone, and beside a transfer that keeps
// four frames of 1 MiB in flight.
func BenchmarkRoundTrip(b *testing.B) {
	b.Run("alone", func(b *testing.B) { benchmarkRoundTrip(b, nil) })
	b.Run("beside SendBulk", func(b *testing.B) { benchmarkRoundTrip(b, (*Transport).SendBulk) })
	b.Run("beside Send", func(b *testing.B) { benchmarkRoundTrip(b, (*Transport).Send) })
}

func benchmarkRoundTrip(b *testing.B, transfer func(t *Transport, to int, frame []byte)) {
	small, large := make([]byte, 1000), make([]byte, 1<<20)
	var near, far *node
	started, back := make(chan struct{}), make(chan struct{})
	near, far = startPair(b,
		Config{Deliver: func(int, []byte) { back <- struct{}{} }},
		Config{Deliver: func(_ int, frame []byte) {
			if <-started; len(frame) == len(small) {
				far.Send(0, frame)
			} else {
				transfer(near.Transport, 1, frame)
			}
		}})
	close(started)
	near.settle(b, 1)
	far.settle(b, 0)
	for i := 0; i < 4 && transfer != nil; i++ {
		transfer(near.Transport, 1, large)
	}
	for ; b.Loop(); <-back {
		near.Send(1, small)
	}
}

func BenchmarkStream(b *testing.B) {
	for _, size := range []int{1000, 1 << 20} {
		b.Run(fmt.Sprint(size, "B"), func(b *testing.B) {
			inFlight := make(chan struct{}, (4<<20)/size)
			near, _ := startPair(b, Config{}, Config{Deliver: func(int, []byte) { <-inFlight }})
			near.settle(b, 1)
			b.SetBytes(int64(size))
			for frame := make([]byte, size); b.Loop(); near.SendBulk(1, frame) {
				inFlight <- struct{}{}
			}
		})
	}
}

// Only the newcomer can dial here, as when it has come back at a new address. It
// used to wait in line behind each silent socket's timeout, and give up first.
func TestSilentSocketsDoNotKeepAPeerOut(t *testing.T) {
	t.Parallel()
	secure := replicaTLS(t)
	listener, addr := listen()
	start(t, Config{Addrs: []string{addr, nowhere}, Listener: listener, ServerTLS: secure, ClientTLS: secure})
	for range 1000 {
		conn := must(net.Dial("tcp", addr))
		go func() {
			for err := error(nil); err == nil; conn, err = net.Dial("tcp", addr) {
				conn.Read(make([]byte, 1))
				conn.Close()
				select {
				case <-t.Context().Done():
					return
				case <-time.After(100 * time.Millisecond):
				}
			}
		}()
	}
	b := start(t, Config{ID: 1, Addrs: []string{addr, nowhere}, ServerTLS: secure, ClientTLS: secure})
	eventually(t, "the peer gets in", func() bool { return b.Stats(0).Connected })
}

func TestAnEndlessHandshakeIsCutShort(t *testing.T) {
	t.Parallel()
	secure := replicaTLS(t)
	listener, addr := listen()
	a := start(t, Config{Addrs: []string{addr, nowhere}, Listener: listener, ServerTLS: secure, ClientTLS: secure})
	conn := must(net.Dial("tcp", addr))
	defer conn.Close()
	// Records of 16 KiB, which begin a ClientHello of 65,535 bytes.
	record := append([]byte{22, 3, 1, 0x40, 0, 1, 0, 0xff, 0xff}, make([]byte, 16<<10-4)...)
	conn.Write(bytes.Repeat(record, 3))
	eventually(t, "it is refused for its length", func() bool { return a.logged("too long") > 0 })
}
