package envoy

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/test/bufconn"
)

// deafClients accepts connections that take so many writes, like those that a client has closed.
type deafClients struct {
	net.Listener
	writes int64
}

type deafClient struct {
	net.Conn
	writes atomic.Int64
}

func (l deafClients) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	c := &deafClient{Conn: conn}
	c.writes.Store(l.writes)
	return c, err
}

func (c *deafClient) Write(p []byte) (int, error) {
	if c.writes.Add(-1) < 0 {
		return 0, syscall.EPIPE
	}
	return len(p), nil
}

// greetingAndReports is what a client sends without waiting for the server.
func greetingAndReports(count int) []byte {
	sent := bytes.NewBufferString(http2.ClientPreface)
	frames := http2.NewFramer(sent, nil)
	frames.WriteSettings()
	for i := range count {
		writeCall(frames, i, shouldRateLimit, makeRequest("shop", "account=ann"))
	}
	return sent.Bytes()
}

func TestReportsAreReadThoughTheirClientHasGone(t *testing.T) {
	for writes := range int64(2) {
		f, port := start(t, metered, Config{}), bufconn.Listen(256)
		f.serve(t, deafClients{port, writes})
		conn, err := port.Dial()
		if err != nil {
			t.Fatal(err)
		}
		if _, err := conn.Write(greetingAndReports(2000)); err != nil {
			t.Fatal("the edge stopped reading:", err)
		}
		conn.Close()
		eventually(t, "all are charged", func() bool { return f.balance(annsAccount) == `"-2000"` })
	}
}

func TestAnEdgeThatStopsReadsAConnectionThatItHasJustAccepted(t *testing.T) {
	f, port := start(t, metered, Config{}), bufconn.Listen(1<<16)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	served := make(chan error)
	go func() { served <- f.server.Serve(ctx, port) }()
	var conns [2]net.Conn
	for i := range conns {
		conns[i], _ = port.Dial()
		http2.NewFramer(nil, conns[i]).ReadFrame()
	}
	old := greet(conns[0])
	for stopping := false; !stopping; {
		switch frame, err := old.frames.ReadFrame(); frame.(type) {
		case nil:
			t.Fatal(err)
		case *http2.SettingsFrame:
			stop()
		case *http2.GoAwayFrame:
			stopping = true
		}
	}
	old.Close()
	go io.Copy(io.Discard, conns[1])
	conns[1].Write(greetingAndReports(5))
	conns[1].Close()
	if <-served; f.balance(annsAccount) != `"-5"` {
		t.Errorf("the balance is %s", f.balance(annsAccount))
	}
}
