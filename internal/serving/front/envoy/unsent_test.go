package envoy

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync/atomic"
	"testing"

	rls "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/proto"

	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
)

// rawClient speaks HTTP/2 over a socket that buffers almost nothing.
type rawClient struct {
	net.Conn
	frames *http2.Framer
}

func dialRaw(t *testing.T, f *fixture, settings ...http2.Setting) rawClient {
	listener, served := bufconn.Listen(256), make(chan error)
	ctx, stop := context.WithCancel(t.Context())
	go func() { served <- f.server.Serve(ctx, listener) }()
	conn, err := listener.Dial()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close(); stop(); <-served })
	return greet(conn, settings...)
}

func greet(conn net.Conn, settings ...http2.Setting) rawClient {
	c := rawClient{conn, http2.NewFramer(conn, conn)}
	io.WriteString(conn, http2.ClientPreface)
	c.frames.WriteSettings(settings...)
	return c
}

func (c rawClient) call(number int, method, domain string) {
	writeCall(c.frames, number, method, makeRequest(domain, "user=ann"))
}

// callAndReset sends both in one write, and returns once the server has handled them.
func (c rawClient) callAndReset(t *testing.T, number int, request *rls.RateLimitRequest) {
	var all bytes.Buffer
	frames := http2.NewFramer(&all, nil)
	writeCall(frames, number, shouldRateLimit, request)
	frames.WriteRSTStream(uint32(2*number+1), http2.ErrCodeCancel)
	frames.WritePing(false, [8]byte{})
	c.Write(all.Bytes())
	for {
		frame, err := c.frames.ReadFrame()
		if err != nil {
			t.Fatal(err)
		}
		if frame.Header().Type == http2.FramePing {
			return
		}
	}
}

func writeHeaders(frames *http2.Framer, number int, method string, more ...[2]string) {
	var block bytes.Buffer
	headers, stream := hpack.NewEncoder(&block), uint32(2*number+1)
	for _, h := range append([][2]string{{":method", "POST"}, {":scheme", "http"}, {":authority", "x"}, {":path", method}, {"content-type", "application/grpc"}}, more...) {
		headers.WriteField(hpack.HeaderField{Name: h[0], Value: h[1], Sensitive: true})
	}
	frames.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: block.Bytes(), EndHeaders: true})
}

func writeCall(frames *http2.Framer, number int, method string, message *rls.RateLimitRequest, headers ...[2]string) {
	request, _ := proto.Marshal(message)
	writeHeaders(frames, number, method, headers...)
	frames.WriteData(uint32(2*number+1), true, append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(request))), request...))
}

// read takes all that comes, and counts the calls that have begun to answer.
func (c rawClient) read() *atomic.Int64 {
	answering := new(atomic.Int64)
	go func() {
		for frame, err := c.frames.ReadFrame(); err == nil; frame, err = c.frames.ReadFrame() {
			if frame.Header().Type == http2.FrameHeaders {
				answering.Add(1)
			}
		}
	}()
	return answering
}

const shouldRateLimit = rls.RateLimitService_ShouldRateLimit_FullMethodName

func TestResponsesAreChargedUntilTheyAreGone(t *testing.T) {
	const calls = 50
	for name, release := range map[string]func(rawClient){
		"the window opens": func(c rawClient) {
			c.frames.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 16})
		},
		"the calls are cancelled": func(c rawClient) {
			for i := range uint32(calls) {
				c.frames.WriteRSTStream(2*i+1, http2.ErrCodeCancel)
			}
		},
		"the client hangs up": func(c rawClient) { c.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			pool := share.NewPool(1 << 30)
			c := dialRaw(t, start(t, shopAndBank, Config{Buffers: pool}), http2.Setting{ID: http2.SettingInitialWindowSize})
			answering := c.read()
			for i := range calls {
				c.call(i, shouldRateLimit, "shop")
			}
			eventually(t, "all are handled", func() bool { return answering.Load() == calls })
			if pool.Taken() < calls*callBytes {
				t.Errorf("%d unsent responses are charged %d bytes", calls, pool.Taken())
			}
			release(c)
			eventually(t, "all is given back", func() bool { return pool.Taken() == 0 })
		})
	}
}

func TestErrorsAreChargedUntilTheSocketTakesThem(t *testing.T) {
	const calls = 300
	for name, method := range map[string]string{"from the handler": shouldRateLimit, "from gRPC": "/no/such"} {
		t.Run(name, func(t *testing.T) {
			pool := share.NewPool(1 << 30)
			c := dialRaw(t, start(t, shopAndBank, Config{Buffers: pool}))
			for i := range calls {
				c.call(i, method, "")
			}
			// The first few fit in the socket.
			eventually(t, "the rest are charged", func() bool { return pool.Taken() > calls*2/3*callBytes })
			c.read()
			eventually(t, "all is given back", func() bool {
				c.frames.WriteSettings() // for a write, as an error may have ended during the last
				return pool.Taken() == 0
			})
		})
	}
}
