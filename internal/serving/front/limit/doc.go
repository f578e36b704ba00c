// Package limit bounds what clients can make a process hold, whichever port
// they come through. Package share has the rules; this applies them to sockets.
//
// All ports take their connections from one share.Room, so that the process has one
// number to plan its memory by. The RESP server does that itself, and a
// Listener does it for the libraries that serve HTTP and gRPC. An HTTP request
// can be far larger than its connection, so Meter counts its bytes as well, and
// TLS keeps buffers of its own, which a TLSConn holds to TLSBytes.
// The buffers of RESP, the native protocol, gRPC and the operator's pages share
// one share.Pool of bytes, which a Stranger does not touch.
//
// Nothing here waits for room. A client that is refused can go elsewhere.
package limit
