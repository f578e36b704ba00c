package envoy

import (
	"container/list"
	"context"
	"net"
	"strings"
	"sync"

	rls "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/proto"

	"github.com/tallyhouse/tallyhouse/internal/front/limit"
)

const (
	// callBytes is for a call's goroutine and stream.
	callBytes = 16 << 10
	// partBytes is for a descriptor, an entry or a header once it is decoded.
	partBytes = 128
	// arrivalGrowth allows for a request to be copied and decoded.
	arrivalGrowth = 4

	// When the pool is used up, a connection may still have this much in calls,
	// and this much of unfinished requests.
	allowedCallBytes     = 32 * callBytes
	allowedArrivingBytes = 128 << 10
)

var errNoMemory = status.Error(codes.ResourceExhausted, "short of memory; nothing was charged")

// meter charges each connection's calls to a pool. gRPC buffers a request before
// any code of ours sees it or its size, so the bytes are counted at the socket.
type meter struct {
	net.Listener
	config *Config
}

func (m meter) Accept() (net.Conn, error) {
	conn, err := m.Listener.Accept()
	if err != nil {
		return nil, err
	}
	metered := &meteredConn{Conn: conn, pool: m.config.Buffers}
	if m.config.Users == nil {
		limit.Trust(conn)
	} else {
		metered.stranger = limit.NewStranger(m.config.StrangersBuffers, conn)
	}
	return metered, nil
}

type meteredConn struct {
	net.Conn
	pool *limit.Pool

	mu sync.Mutex
	// stranger pays in place of pool, until a call has shown a credential.
	stranger *limit.Stranger
	// The bytes read so far, and those before the latest read.
	read, readBefore int64
	// arriving has, for each call whose request is not yet whole, how much had
	// been read before it began. The oldest is first.
	arriving list.List
	inCalls  int
	// These pay for calls that have ended: see unsent.go.
	inResponses, inErrors int
	backedUp, closed      bool
	charged               int
}

// address is how a call finds its connection, through gRPC and TLS.
type address struct {
	net.Addr
	conn *meteredConn
}

func (c *meteredConn) LocalAddr() net.Addr { return address{c.Conn.LocalAddr(), c} }

// Read ends a connection that piles up unfinished requests when memory is
// short. Waiting instead would keep them unfinished.
func (c *meteredConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.read, c.readBefore = c.read+int64(n), c.read
	if c.account(); c.arrivingBytes() > allowedArrivingBytes && c.pool.Free() < 0 {
		return 0, errNoMemory
	}
	return n, err
}

// arrivingBytes is the most that the unfinished requests can have brought.
func (c *meteredConn) arrivingBytes() int {
	oldest := c.arriving.Front()
	if oldest == nil {
		return 0
	}
	return int(min(c.read-oldest.Value.(int64), int64(c.arriving.Len())*maxRequestBytes))
}

func (c *meteredConn) change(counts func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	counts()
	c.account()
}

func (c *meteredConn) account() {
	now := c.inCalls + c.unsentBytes() + arrivalGrowth*c.arrivingBytes()
	if c.stranger == nil {
		c.pool.Overdraw(now - c.charged)
		c.charged = now
	} else if !c.stranger.Pay(now, c.read) {
		c.Conn.Close()
	}
}

func (c *meteredConn) isStranger() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.stranger != nil
}

func (c *meteredConn) welcome() {
	limit.Trust(c.Conn)
	c.change(func() {
		if c.stranger != nil {
			c.stranger.Leave()
			c.stranger = nil
		}
	})
}

// meteredCall is one call's part of its connection's charge.
type meteredCall struct {
	conn    *meteredConn
	place   *list.Element // in conn.arriving
	least   int           // for the call without its request
	bytes   int
	unwatch func() bool
}

type callKey struct{}

// screenCall runs when a call's headers arrive, before gRPC spends more on it. A
// stranger may only ask about our health.
func (s *Server) screenCall(ctx context.Context, info *tap.Info) (context.Context, error) {
	client, _ := peer.FromContext(ctx)
	conn := client.LocalAddr.(address).conn
	if conn.isStranger() {
		if _, err := s.authenticate(info.Header.Get("authorization")); err == nil {
			conn.welcome()
		} else if !strings.HasPrefix(info.FullMethodName, "/"+healthv1.Health_ServiceDesc.ServiceName+"/") {
			refusal := status.Error(codes.Unauthenticated, err.Error())
			s.metrics.countCall(nil, refusal)
			return nil, refusal
		}
	}
	return beginCall(ctx, conn, info)
}

func beginCall(ctx context.Context, conn *meteredConn, info *tap.Info) (context.Context, error) {
	call := &meteredCall{conn: conn, least: callBytes + metadataBytes(info.Header)}
	size := call.least
	// A watch lasts for ever, and we do not see its request end.
	watch := info.FullMethodName == healthv1.Health_Watch_FullMethodName
	if watch {
		size += maxRequestBytes
	}
	if !call.resize(size, !watch) {
		return nil, errNoMemory
	}
	call.unwatch = context.AfterFunc(ctx, call.fail)
	return context.WithValue(ctx, callKey{}, call), nil
}

// holdCall charges a request at its real size for as long as it is handled,
// which may be after the caller has given up.
func holdCall(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	call := ctx.Value(callKey{}).(*meteredCall)
	if !call.unwatch() {
		call = &meteredCall{conn: call.conn, least: call.least} // that one has ended
	}
	if !call.resize(call.least+decodedBytes(request), false) {
		call.fail()
		return nil, errNoMemory
	}
	message, err := handle(ctx, request)
	if err != nil {
		call.fail()
		return nil, err
	}
	call.end()
	return response{message.(proto.Message), responseBuffers{call.conn, call.least}}, nil
}

func metadataBytes(headers metadata.MD) (size int) {
	for name, values := range headers {
		for _, value := range values {
			size += partBytes + arrivalGrowth*(len(name)+len(value))
		}
	}
	return size
}

func decodedBytes(request any) int {
	size := 2 * proto.Size(request.(proto.Message))
	if r, ok := request.(*rls.RateLimitRequest); ok {
		for _, descriptor := range r.Descriptors {
			size += partBytes * (1 + len(descriptor.Entries))
		}
	}
	return size
}

func (m *meteredCall) end() { m.resize(0, false) }

// resize sets the call's charge, or reports that there is no room for it. A call
// that was let in is refused later only if its request is unusually large.
func (m *meteredCall) resize(bytes int, arriving bool) bool {
	c, more := m.conn, bytes-m.bytes
	c.mu.Lock()
	defer c.mu.Unlock()
	ordinary := !arriving && more < callBytes
	if !ordinary && c.inCalls+c.unsentBytes()+more > allowedCallBytes && c.pool.Free() < more {
		return false
	}
	c.inCalls, m.bytes = c.inCalls+more, bytes
	if arriving {
		m.place = c.arriving.PushBack(c.readBefore)
	} else if m.place != nil {
		c.arriving.Remove(m.place)
		m.place = nil
	}
	c.account()
	return true
}
