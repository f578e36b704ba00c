package native

import (
	"bytes"
	"io"
	"net"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/uplink/upstream"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// recording is a connection that says its piece and hangs up.
type recording struct {
	net.Conn
	says  io.Reader
	heard bytes.Buffer
}

func (r *recording) Read(b []byte) (int, error)     { return r.says.Read(b) }
func (r *recording) Write(b []byte) (int, error)    { return r.heard.Write(b) }
func (*recording) LocalAddr() net.Addr              { return nil }
func (*recording) RemoteAddr() net.Addr             { return nil }
func (*recording) Close() error                     { return nil }
func (*recording) SetDeadline(time.Time) error      { return nil }
func (*recording) SetReadDeadline(time.Time) error  { return nil }
func (*recording) SetWriteDeadline(time.Time) error { return nil }

// Whatever a client says, no invalid command reaches the backend (the mirror
// would panic), and the server says only whole frames.
func FuzzServer(f *testing.F) {
	seed := ourHello()
	seed = frame.Append(seed, frame.Commands, submit.Pack(nil).Append(1, get("k")).Append(2, []byte{0xff}), 500)
	seed = frame.Append(frame.Append(frame.Append(seed, frame.Ping, nil), frame.Scan, nil, 1, 0, 10), frame.Count, nil, 2)
	f.Add(seed, uint8(3))
	f.Add(frame.Append(ourHello(), frame.ListAccounts, []byte("acme/"), 1, 0, 10, uint64(command.Spenders), 80), uint8(0))
	f.Fuzz(func(t *testing.T, input []byte, buffered uint8) {
		cut := min(int(buffered), len(input))
		conn := &recording{says: bytes.NewReader(input[cut:])}
		server.Serve(conn, input[:cut], everyone)
		for frames := frame.NewReader(&conn.heard); ; {
			k, payload, err := frames.Next()
			if err == io.EOF {
				return
			}
			if err != nil || k == frame.Replies && !frame.WellFormed(payload) {
				t.Fatalf("the server sent frame %d, %x: %v", k, payload, err)
			}
		}
	})
}

// Whatever a server says, the client ends, and hands over only whole packs.
func FuzzClient(f *testing.F) {
	seed := frame.Append([]byte("+OK\r\n"), frame.Hello, nil, frame.Version, 1, 1e15, 1, 1<<20, 8)
	seed = frame.Append(seed, frame.Replies, submit.Pack(nil).Append(1, []byte("reply")))
	seed = frame.Append(frame.Append(seed, frame.Pong, nil, 0, 1e15, 1, 1<<20, 8), frame.Browsed, nil, 1, 0)
	f.Add(frame.Append(frame.Append(seed, frame.Failed, []byte("why"), 2), frame.Goodbye, []byte("bye")))
	f.Fuzz(func(t *testing.T, input []byte) {
		client, _, err := upstream.Open(t.Context(), &recording{says: bytes.NewReader(input)}, "", "", frame.Program{})
		if err != nil {
			return
		}
		client.Listen(time.Minute, func(replies submit.Pack) {
			if !frame.WellFormed(replies) {
				t.Errorf("got the pack %x", replies)
			}
		}, func(upstream.Pong) {})
	})
}
