package rpc

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
)

// fixture is a server with four methods. /echo replies with the request, and so does /large, which
// can be shed. /fail fails with it as the text, and /hold leaves the call to the test.
type fixture struct {
	*Server
	listener *bufconn.Listener
	held     chan *Call
	stop     func()
	stopped  chan struct{}
}

func (f *fixture) Screen(call *Call, _ string) error {
	if call.Method == "/large" {
		call.LargeBytes = MaxRequestBytes
	}
	return nil
}

func (f *fixture) Flush()   {}
func (f *fixture) Collect() {}
func (f *fixture) Close()   {}

// keeper skims nothing off.
type keeper []byte

func (k *keeper) Skim(piece []byte) { *k = append(*k, piece...) }

func (f *fixture) Handle(call *Call, request []byte) {
	if kept, ok := call.Skimmed.(*keeper); ok {
		request = *kept
	}
	switch call.Method {
	case "/hold":
		f.held <- call
	case "/fail":
		call.Fail(status.Error(codes.Aborted, string(request)))
	default:
		call.Reply(request)
	}
}

func start(t testing.TB, poolBytes int) *fixture {
	ctx, stop := context.WithCancel(context.Background())
	f := &fixture{listener: bufconn.Listen(4096), held: make(chan *Call, 2*maxCalls), stop: stop, stopped: make(chan struct{})}
	f.Server = &Server{NewHandler: func(*Conn) Handler { return f }, NewSkimmer: func() Skimmer { return new(keeper) }, Buffers: share.NewPool(poolBytes)}
	go func() {
		defer close(f.stopped)
		f.Serve(ctx, f.listener)
	}()
	t.Cleanup(func() {
		stop()
		if <-f.stopped; f.Buffers.Taken() != 0 {
			t.Errorf("%d bytes were never given back", f.Buffers.Taken())
		}
	})
	return f
}

// client writes frames itself, so that it can break the rules.
type client struct {
	net.Conn
	*http2.Framer
}

func (f *fixture) dial(t testing.TB, settings ...http2.Setting) client {
	conn, err := f.listener.Dial()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(time.Minute))
	c := client{conn, http2.NewFramer(conn, conn)}
	c.AllowIllegalWrites, c.ReadMetaHeaders = true, hpack.NewDecoder(headerTableBytes, nil)
	io.WriteString(conn, http2.ClientPreface)
	c.WriteSettings(settings...)
	return c
}

func callHeaders(method string, more ...string) []byte {
	return appendHeaders(nil, append([]string{":method", "POST", ":scheme", "http", ":path", method, "content-type", "application/grpc"}, more...)...)
}

func prefixed(message string) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
}

func (c client) begin(stream uint32, method string, more ...string) {
	c.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: callHeaders(method, more...), EndHeaders: true})
}

func (c client) call(stream uint32, method, message string, more ...string) {
	c.begin(stream, method, more...)
	c.WriteData(stream, true, prefixed(message))
}

// next describes the next frame, apart from settings, windows and a response's first headers.
func (c client) next() string {
	for {
		frame, err := c.ReadFrame()
		if err != nil {
			return err.Error()
		}
		switch f := frame.(type) {
		case *http2.DataFrame:
			return "data " + strconv.Quote(string(f.Data()))
		case *http2.RSTStreamFrame:
			return "reset " + f.ErrCode.String()
		case *http2.GoAwayFrame:
			return "goaway " + f.ErrCode.String() + " " + strconv.Itoa(int(f.LastStreamID))
		case *http2.PingFrame:
			return "ping"
		case *http2.MetaHeadersFrame:
			for _, field := range f.Fields {
				if code, _ := strconv.Atoi(field.Value); field.Name == "grpc-status" {
					return codes.Code(code).String()
				}
			}
		}
	}
}

func (c client) expect(t *testing.T, frames ...string) {
	t.Helper()
	for _, want := range frames {
		if got := c.next(); got != want {
			t.Fatalf("got %s, want %s", got, want)
		}
	}
}

func TestGRPCsOwnClientIsServed(t *testing.T) {
	f := start(t, 1<<30)
	conn, err := grpc.NewClient("passthrough:x", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return f.listener.Dial() }))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	// Together these use up the windows in both directions several times.
	for size := 0; size < MaxRequestBytes-8; size += 9973 {
		request, response := wrapperspb.String(strings.Repeat("0123456789", size)[:size]), new(wrapperspb.StringValue)
		if err := conn.Invoke(t.Context(), "/echo", request, response); err != nil || response.Value != request.Value {
			t.Fatalf("%d bytes came back as %d: %v", size, len(response.Value), err)
		}
	}
	const text = "100% naïve\r\n"
	err = conn.Invoke(t.Context(), "/fail", wrapperspb.String(text+strings.Repeat("\n", 20_000)), new(wrapperspb.StringValue))
	if status.Code(err) != codes.Aborted || !strings.Contains(status.Convert(err).Message(), text) {
		t.Errorf("got %.200q", err)
	}
}

func TestBreakingTheProtocolEndsTheConnection(t *testing.T) {
	endless := func(fragment []byte) func(client) {
		return func(c client) {
			c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1})
			for c.WriteContinuation(1, false, fragment) == nil {
			}
		}
	}
	for name, attack := range map[string]struct {
		send func(client)
		want string
	}{
		"an even stream":           {func(c client) { c.begin(2, "/echo") }, "PROTOCOL_ERROR 0"},
		"a stream used twice":      {func(c client) { c.begin(3, "/echo"); c.begin(3, "/echo") }, "PROTOCOL_ERROR 3"},
		"data before headers":      {func(c client) { c.WriteData(1, true, nil) }, "PROTOCOL_ERROR 0"},
		"data after the end":       {func(c client) { c.call(1, "/hold", ""); c.WriteData(1, true, prefixed("")) }, "STREAM_CLOSED 1"},
		"a reset of nothing":       {func(c client) { c.WriteRSTStream(1, http2.ErrCodeCancel) }, "PROTOCOL_ERROR 0"},
		"a huge frame":             {func(c client) { c.WriteData(1, false, make([]byte, maxFrameBytes+1)) }, "FRAME_SIZE_ERROR 0"},
		"a window too wide":        {func(c client) { c.WriteWindowUpdate(0, 1<<31-1) }, "FLOW_CONTROL_ERROR 0"},
		"a call's window too wide": {func(c client) { c.begin(1, "/echo"); c.WriteWindowUpdate(1, 1<<31-1) }, "FLOW_CONTROL_ERROR 1"},
		"a window of nothing":      {func(c client) { c.begin(1, "/echo"); c.WriteWindowUpdate(1, 0) }, "PROTOCOL_ERROR 1"},
		"a bad setting":            {func(c client) { c.WriteSettings(http2.Setting{ID: http2.SettingMaxFrameSize, Val: 1}) }, "PROTOCOL_ERROR 0"},
		"bad HPACK": {func(c client) {
			c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{0xff, 0x7f}, EndHeaders: true})
		}, "COMPRESSION_ERROR 0"},
		"endless headers":       {endless(appendHeaders(nil, "a", "b")), "ENHANCE_YOUR_CALM 0"},
		"endless empty headers": {endless(nil), "ENHANCE_YOUR_CALM 0"},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 1<<30).dial(t)
			go attack.send(client{c.Conn, illegalWriter(c.Conn)})
			c.expect(t, "goaway "+attack.want, "EOF")
		})
	}
}

func illegalWriter(w io.Writer) *http2.Framer {
	frames := http2.NewFramer(w, nil)
	frames.AllowIllegalWrites = true
	return frames
}

func TestABadCallFailsAlone(t *testing.T) {
	data := func(last bool, bytes ...byte) func(client) {
		return func(c client) { c.begin(1, "/echo"); c.WriteData(1, last, bytes) }
	}
	headers := func(block []byte, last bool) func(client) {
		return func(c client) {
			c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block, EndHeaders: true, EndStream: last})
		}
	}
	timeout := func(text string) func(client) {
		return func(c client) { c.call(1, "/echo", "", "grpc-timeout", text) }
	}
	// A field of 1,000 bytes enters the table, and is then named by one byte, a hundred times.
	var bomb bytes.Buffer
	encoder := hpack.NewEncoder(&bomb)
	for range 100 {
		encoder.WriteField(hpack.HeaderField{Name: "a", Value: strings.Repeat("x", 1000)})
	}
	const enough = "reset NO_ERROR"
	for name, bad := range map[string]struct {
		send func(client)
		want []string
	}{
		"no request":          {headers(callHeaders("/echo"), true), []string{"Internal"}},
		"half a prefix":       {data(true, 0, 0), []string{"Internal"}},
		"half a request":      {data(true, 0, 0, 0, 0, 2, 'x'), []string{"Internal"}},
		"two requests":        {data(false, make([]byte, 10)...), []string{"Internal", enough}},
		"a compressed one":    {data(true, 1, 0, 0, 0, 0), []string{"Unimplemented"}},
		"a promise of 4 GiB":  {data(false, 0, 255, 255, 255, 255), []string{"ResourceExhausted", enough}},
		"not gRPC":            {headers(appendHeaders(nil, ":method", "GET", ":scheme", "http", ":path", "/"), true), []string{"InvalidArgument"}},
		"headers that expand": {headers(append(callHeaders("/echo"), bomb.Bytes()...), true), []string{"Internal"}},
		"no scheme":           {headers(appendHeaders(nil, ":method", "POST", ":path", "/echo"), false), []string{"reset PROTOCOL_ERROR"}},
		"a second path":       {headers(callHeaders("/echo", ":path", "/fail"), false), []string{"reset PROTOCOL_ERROR"}},
		"a name in capitals":  {headers(callHeaders("/echo", "Authorization", "x"), false), []string{"reset PROTOCOL_ERROR"}},
		"no unit of time":     {timeout("5"), []string{"InvalidArgument", enough}},
		"a negative time":     {timeout("-5S"), []string{"InvalidArgument", enough}},
		"no time":             {timeout("0n"), []string{"DeadlineExceeded", enough}},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 1<<30).dial(t)
			bad.send(c)
			c.expect(t, bad.want...)
			c.call(3, "/echo", "", "grpc-timeout", "99999999H")
			c.expect(t, `data "\x00\x00\x00\x00\x00"`, "OK")
		})
	}
}

func TestResettingACallDoesNotFreeItsPlace(t *testing.T) {
	f := start(t, 1<<30)
	c := f.dial(t)
	for i := range uint32(maxCalls + 1) {
		c.call(2*i+1, "/hold", "")
		c.WriteRSTStream(2*i+1, http2.ErrCodeCancel)
	}
	c.expect(t, "reset REFUSED_STREAM")
	if len(f.held) != maxCalls || f.Buffers.Taken() < maxCalls*CallBytes {
		t.Fatalf("%d calls are handled, for %d bytes", len(f.held), f.Buffers.Taken())
	}
	(<-f.held).Reply([]byte("for nobody"))
	c.call(2*maxCalls+3, "/fail", "")
	c.expect(t, "Aborted")
}

func TestAClientThatDoesNotReadIsNotRead(t *testing.T) {
	for name, ask := range map[string]func(c client, stream uint32){
		"pings":    func(c client, _ uint32) { c.WritePing(false, [8]byte{}) },
		"settings": func(c client, _ uint32) { c.WriteSettings() },
		"calls":    func(c client, stream uint32) { c.call(stream, "/fail", "") },
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, 0)
			c := f.dial(t)
			var err error
			for stream := uint32(1); err == nil && stream < 200_000; stream += 2 {
				c.SetWriteDeadline(time.Now().Add(300 * time.Millisecond))
				ask(c, stream)
				err = c.WritePriority(stream, http2.PriorityParam{}) // which is not answered
			}
			if timeout, ok := errors.AsType[net.Error](err); !ok || !timeout.Timeout() {
				t.Errorf("the flood ended with %v", err)
			}
			if taken := f.Buffers.Taken(); taken > allowedBytes+2*growth*maxOutputBytes {
				t.Errorf("it holds %d bytes", taken)
			}
		})
	}
}

func TestAGrowingRequestIsRefusedWhenMemoryIsShort(t *testing.T) {
	c := start(t, 0).dial(t)
	c.begin(1, "/echo")
	request := prefixed(strings.Repeat("x", MaxRequestBytes))
	for ; len(request) > maxFrameBytes; request = request[maxFrameBytes:] {
		c.WriteData(1, false, request[:maxFrameBytes])
	}
	c.expect(t, "ResourceExhausted")
}

func TestAResponseKeepsToTheClientsWindow(t *testing.T) {
	c := start(t, 1<<30).dial(t, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 6})
	c.call(1, "/echo", "abcdef")
	c.expect(t, `data "\x00\x00\x00\x00\x06a"`)
	c.call(3, "/fail", "")
	c.expect(t, "Aborted")
	c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 2}) // which leaves it at -4
	c.WriteWindowUpdate(1, 6)
	c.expect(t, `data "bc"`)
	c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 100})
	c.expect(t, `data "def"`, "OK")
}

// The backend takes a request's age for a sign of its own backlog, and refuses others for it.
func TestASlowRequestDoesNotLookLikeABacklog(t *testing.T) {
	const pause = 20 * time.Millisecond
	f := start(t, 1<<30)
	c := f.dial(t)
	c.begin(1, "/hold")
	c.begin(3, "/hold", "grpc-timeout", "1H")
	c.begin(5, "/echo", "grpc-timeout", "1m")
	c.WritePing(false, [8]byte{})
	c.expect(t, "ping")
	time.Sleep(pause)
	finished := time.Now()
	for stream := uint32(1); stream <= 5; stream += 2 {
		c.WriteData(stream, true, prefixed(""))
	}
	endless, timed := <-f.held, <-f.held
	if endless.Arrived.Before(finished) || timed.Arrived.Before(finished) {
		t.Errorf("it is %v old when its last byte is sent", finished.Sub(endless.Arrived))
	}
	if endless.Timeout != 0 || timed.Timeout <= 0 || timed.Timeout > time.Hour-pause {
		t.Errorf("what is left of their timeouts is %v and %v", endless.Timeout, timed.Timeout)
	}
	c.expect(t, "DeadlineExceeded")
}

func TestAClientThatReadsLateDoesNotLookLikeABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls = 1000
		f := start(t, 1<<30)
		c := f.dial(t)
		var flood bytes.Buffer
		for i, ahead := uint32(0), (client{nil, illegalWriter(&flood)}); i < calls; i++ {
			for range 10 {
				ahead.WritePing(false, [8]byte{})
			}
			ahead.call(2*i+1, "/hold", "")
		}
		go c.Write(flood.Bytes())
		time.Sleep(30 * time.Second)
		early, resumed := len(f.held), time.Now()
		if early == calls {
			t.Fatal("it was read to the end")
		}
		go io.Copy(io.Discard, c.Conn)
		for i := range calls {
			if call := <-f.held; i >= early && call.Arrived.Before(resumed) {
				t.Fatalf("call %d is %v old", i, resumed.Sub(call.Arrived))
			}
		}
	})
}

// A probe or a proxy that is given the wrong port would take 200 for a yes.
func TestWhatIsNotGRPCDoesNotGet200(t *testing.T) {
	for want, headers := range map[string][]string{
		"415": {":method", "GET", ":scheme", "http", ":path", "/v1/gate"},
		"405": {":method", "GET", ":scheme", "http", ":path", "/echo", "content-type", "application/grpc"},
	} {
		c := start(t, 1<<30).dial(t)
		c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: appendHeaders(nil, headers...), EndHeaders: true, EndStream: true})
		for got := ""; got == ""; {
			frame, err := c.ReadFrame()
			if err != nil {
				t.Fatal(err)
			}
			if response, ok := frame.(*http2.MetaHeadersFrame); ok {
				if got = response.PseudoValue("status"); got != want {
					t.Errorf("%q got %s, want %s", headers, got, want)
				}
			}
		}
	}
}

// Envoy's decoder insists on this, if it is configured with a small table.
func TestASmallerHeaderTableIsAcknowledged(t *testing.T) {
	c := start(t, 1<<30).dial(t, http2.Setting{ID: http2.SettingHeaderTableSize})
	c.ReadMetaHeaders = nil
	c.call(1, "/echo", "")
	for {
		frame, err := c.ReadFrame()
		if err != nil {
			t.Fatal(err)
		}
		if headers, ok := frame.(*http2.HeadersFrame); ok {
			if block := headers.HeaderBlockFragment(); block[0] != 0b001_00000 {
				t.Errorf("the headers are %x", block)
			}
			return
		}
	}
}

func TestStoppingLosesNoCall(t *testing.T) {
	f := start(t, 1<<30)
	c := f.dial(t)
	c.call(1, "/hold", "")
	slow := <-f.held
	f.stop()
	c.expect(t, "goaway NO_ERROR 2147483647", "ping")
	c.call(3, "/fail", "") // as if it had been on its way
	c.WritePing(true, farewellPing)
	c.expect(t, "Aborted", "goaway NO_ERROR 3")
	c.call(5, "/echo", "")
	c.expect(t, "reset REFUSED_STREAM")
	slow.Reply(nil)
	c.expect(t, `data "\x00\x00\x00\x00\x00"`, "OK", "EOF")
}

func TestASilentClientIsPingedAndThenDropped(t *testing.T) {
	f := start(t, 1<<30)
	c := f.dial(t)
	c.call(1, "/hold", "")
	call := <-f.held
	after := func(silence time.Duration) {
		f.each(func(c *Conn) { c.checkSilence(time.Now().Add(silence), time.Second) })
	}
	after(timeouts.GRPCPing + time.Second)
	c.expect(t, "ping")
	after(timeouts.GRPCGone + time.Second)
	if c.expect(t, "EOF"); !call.Abandoned() {
		t.Error("its call is still awaited")
	}
	call.Reply(nil)
}

func TestALongPauseOfOursIsNotTakenForTheClientsSilence(t *testing.T) {
	f := start(t, 1<<30)
	c := f.dial(t)
	c.call(1, "/hold", "")
	defer (<-f.held).Reply(nil)
	f.each(func(c *Conn) { c.checkSilence(time.Now().Add(2*timeouts.GRPCGone), 0) })
	c.expect(t, "ping")
}

// FuzzFrames requires that no input causes a panic or a hang, or leaves a charge.
// Its input is a run of frames with short headers: kind, flags, stream and length.
func FuzzFrames(f *testing.F) {
	frame := func(kind http2.FrameType, flags http2.Flags, stream byte, payload []byte) []byte {
		return append([]byte{byte(kind), byte(flags), stream, byte(len(payload))}, payload...)
	}
	for _, method := range []string{"/echo", "/fail", "/hold"} {
		f.Add(bytes.Join([][]byte{
			frame(http2.FrameSettings, 0, 0, []byte{0, 4, 0, 0, 0, 3}),
			frame(http2.FrameHeaders, 0, 1, callHeaders(method)),
			frame(http2.FrameContinuation, http2.FlagContinuationEndHeaders, 1, appendHeaders(nil, "grpc-timeout", "20m")),
			frame(http2.FrameData, 0, 1, prefixed("ab")[:6]),
			frame(http2.FrameData, http2.FlagDataEndStream, 1, []byte("b")),
			frame(http2.FrameWindowUpdate, 0, 1, []byte{0, 0, 0, 2}),
			frame(http2.FramePing, 0, 0, make([]byte, 8)),
			frame(http2.FrameRSTStream, 0, 1, []byte{0, 0, 0, 8}),
			frame(http2.FrameHeaders, http2.FlagHeadersEndHeaders, 3, callHeaders(method)),
			frame(http2.FrameData, http2.FlagDataEndStream, 3, prefixed("")),
		}, nil))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		server := start(t, 0)
		c, read := server.dial(t), make(chan error)
		go func() {
			_, err := io.Copy(io.Discard, c.Conn)
			read <- err
		}()
		for len(input) >= 4 {
			end := min(4+int(input[3]), len(input))
			c.WriteRawFrame(http2.FrameType(input[0]%10), http2.Flags(input[1]), uint32(input[2]), input[4:end])
			if input = input[end:]; len(server.held) > 1 {
				(<-server.held).Reply([]byte("late"))
			}
		}
		c.WriteRawFrame(http2.FramePing, 0, 0, nil) // too short, so the server hangs up
		if err := <-read; err != nil {
			t.Error(err)
		}
		for len(server.held) > 0 {
			(<-server.held).Reply(nil)
		}
	})
}

func TestARequestThatNeverComesEndsItsCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := start(t, 1<<30)
		c := f.dial(t)
		c.begin(1, "/echo", "grpc-timeout", "20M")
		c.call(3, "/hold", "")
		c.expect(t, "DeadlineExceeded", "reset NO_ERROR")
		if synctest.Wait(); f.Buffers.Taken() > 2*CallBytes {
			t.Errorf("%d bytes are still held", f.Buffers.Taken())
		}
		(<-f.held).Reply(nil) // one that waits for us is not the client's fault
		c.expect(t, `data "\x00\x00\x00\x00\x00"`, "OK")
	})
}

// Envoy admits a request whose call fails, or is not answered in time.
// Clients repeat a refused stream by themselves.
func TestNoCallThatWasHandledIsRefused(t *testing.T) {
	c := start(t, 1<<30).dial(t, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
	for i := range uint32(maxCalls) {
		c.call(2*i+1, "/hold", "")
	}
	c.call(2*maxCalls+1, "/large", "") // which is shed, and whose reply cannot be sent
	c.expect(t, "reset CANCEL")
}

func TestAShedCallIsAnsweredInTimeThoughItsRequestNeverComes(t *testing.T) {
	for timeout, limit := range map[string]time.Duration{"20m": 10 * time.Millisecond, "1H": 2 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			c, stream := start(t, 1).dial(t), uint32(1)
			for ; stream < 2*allowedBytes/CallBytes+3; stream += 2 { // until there is no room
				c.call(stream, "/hold", "")
			}
			c.WritePing(false, [8]byte{})
			for c.next() != "ping" {
			}
			began := time.Now()
			c.begin(stream, "/large", "grpc-timeout", timeout)
			c.expect(t, `data "\x00\x00\x00\x00\x00"`, "OK", "reset NO_ERROR")
			if took := time.Since(began); took > limit {
				t.Errorf("with a timeout of %s, it was answered after %v", timeout, took)
			}

			// The connection goes on, and a request that comes soon is still read.
			c.begin(stream+2, "/large", "grpc-timeout", timeout)
			time.Sleep(time.Millisecond)
			c.WriteData(stream+2, true, prefixed("a"))
			c.expect(t, `data "\x00\x00\x00\x00\x01a"`, "OK")
			time.Sleep(3 * time.Second)
			c.call(stream+4, "/large", "b")
			c.expect(t, `data "\x00\x00\x00\x00\x01b"`, "OK")
		})
	}
}

// A busy Envoy uses up a connection's stream numbers within a day, and then opens another.
func TestTheLastStreamOfAConnectionIsServed(t *testing.T) {
	const last = 1<<31 - 1
	c := start(t, 1<<30).dial(t)
	for _, stream := range []uint32{last - 2, last} {
		c.call(stream, "/echo", "")
		c.expect(t, "data "+strconv.Quote(string(prefixed(""))), "OK")
	}
	c.begin(1, "/echo")
	c.expect(t, "goaway PROTOCOL_ERROR "+strconv.Itoa(last), "EOF")
}
