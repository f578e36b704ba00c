//go:build linux

package main

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sys/unix"
)

// window is what Envoy grants by default, to a connection and to each stream.
const window = 256 << 20

// caller is one connection. It writes frames itself, because gRPC's client costs
// as much as the server that it would measure.
type caller struct {
	from, until time.Time // calls that are due between these are measured
	headers     []hpack.HeaderField

	mu      sync.Mutex
	socket  net.Conn
	in      *bufio.Reader
	out     *bufio.Writer
	frames  *http2.Framer
	block   bytes.Buffer
	encoder *hpack.Encoder
	body    []byte

	traffic
	backlog  []time.Time // when each call that is not yet sent fell due
	inFlight map[uint32]*flight
	stream   uint32
	// What the server allows, and what we have read since we last told it.
	maxStreams, sendWindow, received int
	ended                            bool

	waits  []time.Duration
	failed int
}

type flight struct {
	due      time.Time
	keys     []key
	response []byte
}

func dial(addr string, trust *tls.Config, seed uint64, from time.Time) *caller {
	c := &caller{
		from: from, until: from.Add(*length), socket: must(net.Dial("tcp", addr)), traffic: newTraffic(seed),
		inFlight: map[uint32]*flight{}, stream: 1, maxStreams: 100, sendWindow: 65535,
	}
	ms := fmt.Sprint(timeout.Milliseconds())
	c.headers = []hpack.HeaderField{
		{Name: ":method", Value: "POST"},
		{Name: ":path", Value: "/envoy.service.ratelimit.v3.RateLimitService/ShouldRateLimit"},
		{Name: ":authority", Value: "tallyhouse"},
		{Name: ":scheme", Value: "http"},
		{Name: "te", Value: "trailers"},
		{Name: "grpc-timeout", Value: ms + "m"},
		{Name: "content-type", Value: "application/grpc"},
		{Name: "x-envoy-internal", Value: "true"},
		{Name: "x-forwarded-for", Value: "10.0.0.1"},
		{Name: "x-envoy-expected-rq-timeout-ms", Value: ms},
	}
	if trust != nil {
		trust = trust.Clone()
		trust.NextProtos = []string{"h2"}
		c.socket = tls.Client(c.socket, trust)
		c.headers = append(c.headers, hpack.HeaderField{Name: "authorization", Value: "Bearer envoy:" + secret})
	}
	c.in, c.out = bufio.NewReaderSize(c.socket, 64<<10), bufio.NewWriterSize(c.socket, 64<<10)
	c.frames, c.encoder = http2.NewFramer(c.out, c.in), hpack.NewEncoder(&c.block)
	c.frames.SetReuseFrames()
	io.WriteString(c.out, http2.ClientPreface)
	c.frames.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: window})
	c.frames.WriteWindowUpdate(0, window)
	for range *depth {
		c.backlog = append(c.backlog, time.Now())
	}
	c.send()
	return c
}

// offer makes calls fall due at random, whatever the server does. As in Envoy,
// those that gather on a connection while it is busy leave in one write.
func offer(callers []*caller, until time.Time) {
	runtime.LockOSThread() // Go's own timers are too coarse
	random := rand.New(rand.NewPCG(1, 1))
	for due := time.Now(); due.Before(until); {
		if wait := time.Until(due); wait > 0 {
			span := unix.NsecToTimespec(int64(wait))
			unix.Nanosleep(&span, nil)
		}
		for now := time.Now(); due.Before(now) && due.Before(until); {
			c := callers[random.IntN(len(callers))]
			c.locked(func() { c.backlog = append(c.backlog, due) })
			due = due.Add(time.Duration(random.ExpFloat64() * 1e9 / float64(*rate)))
		}
		for _, c := range callers {
			c.locked(c.send)
		}
	}
	for _, c := range callers {
		c.locked(func() {
			c.ended = true
			c.frames.WritePing(false, [8]byte{}) // wakes the reader
			c.send()
		})
	}
}

func (c *caller) locked(work func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	work()
}

// send writes as much of the backlog as the server allows.
func (c *caller) send() {
	for len(c.backlog) > 0 && len(c.inFlight) < c.maxStreams && c.sendWindow >= maxRequestBytes {
		f := &flight{due: c.backlog[0], keys: c.pick()}
		c.backlog, c.inFlight[c.stream] = c.backlog[1:], f
		c.block.Reset()
		for _, header := range c.headers {
			c.encoder.WriteField(header)
		}
		c.body = appendRequest(c.body[:0], f.keys)
		c.frames.WriteHeaders(http2.HeadersFrameParam{StreamID: c.stream, BlockFragment: c.block.Bytes(), EndHeaders: true})
		c.frames.WriteData(c.stream, true, c.body)
		c.stream, c.sendWindow = c.stream+2, c.sendWindow-len(c.body)
	}
	must(0, c.out.Flush())
}

// run reads until every call has ended.
func (c *caller) run() {
	defer c.socket.Close()
	c.socket.SetDeadline(c.until.Add(time.Minute))
	for done := false; !done; {
		frame := must(c.frames.ReadFrame())
		c.locked(func() {
			c.handle(frame)
			if c.in.Buffered() == 0 {
				c.send()
			}
			done = c.ended && len(c.inFlight)+len(c.backlog) == 0
		})
	}
}

func (c *caller) handle(frame http2.Frame) {
	switch frame := frame.(type) {
	case *http2.DataFrame:
		if f := c.inFlight[frame.StreamID]; f != nil {
			f.response = append(f.response, frame.Data()...)
		}
		if c.received += int(frame.Length); c.received > window/2 {
			c.frames.WriteWindowUpdate(0, uint32(c.received))
			c.received = 0
		}
	case *http2.HeadersFrame:
		if frame.StreamEnded() {
			c.finish(frame.StreamID)
		}
	case *http2.RSTStreamFrame:
		c.finish(frame.StreamID)
	case *http2.WindowUpdateFrame:
		if frame.StreamID == 0 {
			c.sendWindow += int(frame.Increment)
		}
	case *http2.SettingsFrame:
		if most, ok := frame.Value(http2.SettingMaxConcurrentStreams); ok {
			c.maxStreams = int(most)
		}
		if !frame.IsAck() {
			c.frames.WriteSettingsAck()
		}
	case *http2.PingFrame:
		if !frame.IsAck() {
			c.frames.WritePing(true, frame.Data)
		}
	case *http2.GoAwayFrame:
		log.Fatalf("the edge hung up: %v %s", frame.ErrCode, frame.DebugData())
	}
}

// finish takes a call without a response to have failed.
func (c *caller) finish(stream uint32) {
	f, now := c.inFlight[stream], time.Now()
	if f == nil {
		return
	}
	delete(c.inFlight, stream)
	c.record(f.keys, f.response)
	switch {
	case f.due.Before(c.from):
	case f.response == nil:
		c.failed++
	default:
		c.waits = append(c.waits, now.Sub(f.due))
	}
	if *depth == 0 {
		return
	}
	if c.ended = now.After(c.until); !c.ended {
		c.backlog = append(c.backlog, now)
	}
}
