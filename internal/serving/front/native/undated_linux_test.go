package native

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/serving/edge/upstream"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
)

// offering names another version in a client's hello, so that both ends settle on that.
type offering struct {
	net.Conn
	version uint64
}

func (c offering) Write(b []byte) (int, error) {
	if self := (frame.Program{}).Encode(); string(b) == string(frame.Append(nil, frame.Hello, self, frame.Version)) {
		b = frame.Append(nil, frame.Hello, self, c.version)
	}
	return c.Conn.Write(b)
}

// speak connects at that version. The server reads on only when a submission's terms have been taken.
func speak(t *testing.T, version uint64) (*upstream.Client, net.Conn, <-chan submit.Terms) {
	port, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer port.Close()
	watched := poll.Watch(port)
	near, err := net.Dial("tcp", port.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { near.Close() })
	far, err := watched.Accept()
	if err != nil {
		t.Fatal(err)
	}
	backend := termsSeen{terms: make(chan submit.Terms)}
	go (&Server{Backend: backend, Browser: mirror{}, Ready: server.Ready, Buffers: server.Buffers}).Serve(far, nil, everyone)
	client, _, err := upstream.Open(t.Context(), afterRESP{offering{near, version}, strings.NewReader("+OK\r\n")}, "", "", frame.Program{})
	if err != nil {
		t.Fatal(err)
	}
	return client, near, backend.terms
}

func TestAServerThatKnowsNoDatesIsSentNone(t *testing.T) {
	client, _, seen := speak(t, frame.DatedVersion-1)
	for _, sent := range []submit.Terms{{Date: 7}, {Date: 8, For: 9}} {
		client.SendFor(sent.For, sent.Date, submit.Pack(nil).Append(1, get("k")), time.Second)
		if got := await(t, seen); got.Date != 0 || got.For != sent.For || got.Timeout != time.Second {
			t.Errorf("sent %+v, and got %+v", sent, got)
		}
	}
}

// The kernel dates all that waits in a socket by its last packet.
func TestAPackWithoutADateMayBeAsOldAsItsWaitInTheSocket(t *testing.T) {
	const wait = 200 * time.Millisecond
	for _, version := range []uint64{frame.DatedVersion - 1, frame.DatedVersion} {
		_, socket, seen := speak(t, version)
		for range 3 { // the first holds up the second, and the third renews its date
			socket.Write(frame.Append(nil, frame.Commands, submit.Pack(nil).Append(1, get("k")), 0))
			time.Sleep(wait)
		}
		await(t, seen)
		second := await(t, seen)
		await(t, seen)
		if isDated := version >= frame.DatedVersion; isDated && second.Doubt != 0 || !isDated && second.Age+second.Doubt < 2*wait-wait/4 {
			t.Errorf("version %d: a pack that waited for %v got %+v", version, 2*wait, second)
		}
	}
}

func await(t *testing.T, seen <-chan submit.Terms) submit.Terms {
	t.Helper()
	select {
	case terms := <-seen:
		return terms
	case <-time.After(time.Minute):
		t.Fatal("nothing was submitted")
		return submit.Terms{}
	}
}
