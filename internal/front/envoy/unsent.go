package envoy

import (
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
)

// gRPC queues a call's outcome and keeps the call until that is sent, which a
// client can put off for ever. It does not say when that happens, so the charge
// is given back on two signs. A response is sent when its buffer is freed. An
// error has no buffer, but flow control does not hold it up either, so it is
// sent when the socket has taken all that was queued.

const (
	// writeBytes is the size of gRPC's write buffer, and of one TLS record. gRPC
	// writes less than this only when it has nothing more that it may send.
	writeBytes = 16 << 10
	// leastBufferBytes is large enough for gRPC to report a buffer's end.
	leastBufferBytes = 2 << 10
)

// response is a message that knows which connection pays for it.
type response struct {
	message proto.Message
	buffers responseBuffers
}

// meteredCodec charges each response from its encoding until it is sent.
type meteredCodec struct{ encoding.CodecV2 }

func (m meteredCodec) Marshal(value any) (mem.BufferSlice, error) {
	r, ok := value.(response)
	if !ok {
		return m.CodecV2.Marshal(value) // a watch's, which has paid in advance
	}
	buffer := r.buffers.Get(max(proto.Size(r.message), leastBufferBytes))
	encoded, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend((*buffer)[:0], r.message)
	if err != nil {
		r.buffers.Put(buffer)
		return nil, err
	}
	*buffer = encoded
	return mem.BufferSlice{mem.NewBuffer(buffer, r.buffers)}, nil
}

// responseBuffers is gRPC's pool, with each buffer charged together with the call
// that it keeps alive.
type responseBuffers struct {
	conn      *meteredConn
	callBytes int
}

func (r responseBuffers) Get(size int) *[]byte {
	buffer := mem.DefaultBufferPool().Get(size)
	r.conn.change(func() { r.conn.inResponses += r.callBytes + cap(*buffer) })
	return buffer
}

func (r responseBuffers) Put(buffer *[]byte) {
	r.conn.change(func() { r.conn.inResponses -= r.callBytes + cap(*buffer) })
	mem.DefaultBufferPool().Put(buffer)
}

// Write gives back the charge of the errors that it is the last to carry.
func (c *meteredConn) Write(p []byte) (int, error) {
	var queued int
	c.change(func() { c.backedUp, queued = true, c.inErrors })
	n, err := c.Conn.Write(p)
	if len(p) < writeBytes {
		c.change(func() { c.backedUp, c.inErrors = false, c.inErrors-queued })
	}
	return n, err
}

// fail ends a call that has no response.
func (m *meteredCall) fail() {
	m.conn.change(func() {
		if m.conn.backedUp {
			m.conn.inErrors += m.bytes
		}
	})
	m.end()
}

// Close gives back what was never sent, since gRPC does not free all of it.
func (c *meteredConn) Close() error {
	c.change(func() {
		if c.closed = true; c.stranger != nil {
			c.stranger.Leave()
		}
	})
	return c.Conn.Close()
}

func (c *meteredConn) unsentBytes() int {
	if c.closed {
		return 0
	}
	return c.inResponses + c.inErrors
}
