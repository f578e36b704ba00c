package limit

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"net"
	"sync"

	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
)

const (
	// TLSBytes is the most that a client can make a TLSConn keep. crypto/tls has
	// two buffers, which grow by doubling and never shrink: 40 KiB for a record and
	// what was read ahead, and 20 KiB for handshake messages. The rest is its keys,
	// and the names in the client's hello.
	TLSBytes = 72 << 10

	// maxSilentBytes of records may pass without any data coming of them. That is
	// twice a large handshake. Left alone, crypto/tls would gather a message of
	// 256 KiB, even after the handshake, when no client has one to send.
	maxSilentBytes = 8 << 10
	// readAheadBytes lets a small record, or several, arrive in one system call.
	readAheadBytes = 2 << 10

	recordHeaderBytes = 5
)

var errSilentRecords = errors.New("too many TLS records that carry no data")

// TLSConn is the server's end of TLS, for a client that is not trusted. It holds
// at most TLSBytes, and its handshake is computed in turns.
type TLSConn struct {
	*tls.Conn
	paced     share.Paced
	records   records
	handshake func() error
}

// ServeTLS puts TLS on a connection, which holds the given place.
func ServeTLS(conn net.Conn, place *share.Claim, config *tls.Config) *TLSConn {
	c := &TLSConn{paced: share.Paced{Conn: conn, Claim: place}}
	c.records.Conn = &c.paced
	c.Conn = tls.Server(&c.records, config)
	c.handshake = sync.OnceValue(func() error {
		defer c.paced.Stop()
		if err := c.Conn.Handshake(); err != nil {
			return err
		}
		return c.records.check()
	})
	return c
}

// Handshake need not be called: the first Read or Write does.
func (c *TLSConn) Handshake() error { return c.handshake() }

func (c *TLSConn) Read(p []byte) (int, error) {
	if err := c.handshake(); err != nil {
		return 0, err
	}
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.records.silent = 0
	}
	return n, err
}

func (c *TLSConn) Write(p []byte) (int, error) {
	if err := c.handshake(); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}

// records goes beneath TLS, and follows the lengths of the records that pass,
// which are not encrypted.
type records struct {
	net.Conn
	// The record that is arriving: its header, and how many of its bytes have come.
	header [recordHeaderBytes]byte
	got    int
	// silent counts the bytes of whole records since data last came out of one.
	silent int
}

// Read is called only once TLS has dealt with every whole record.
func (r *records) Read(p []byte) (int, error) {
	if err := r.check(); err != nil {
		return 0, err
	}
	// Ending at a long record's end leaves TLS's buffer empty, so that it is used
	// again from its start and need not grow.
	most := readAheadBytes
	if r.got > 0 {
		most = r.missing()
	}
	n, err := r.Conn.Read(p[:min(len(p), most)])
	r.follow(p[:n])
	return n, err
}

func (r *records) check() error {
	if r.silent > maxSilentBytes {
		return errSilentRecords
	}
	return nil
}

// missing is what has yet to come of the record's header, or else of the record.
func (r *records) missing() int {
	if r.got < recordHeaderBytes {
		return recordHeaderBytes - r.got
	}
	return recordHeaderBytes + int(binary.BigEndian.Uint16(r.header[3:])) - r.got
}

func (r *records) follow(read []byte) {
	for len(read) > 0 {
		step := min(len(read), r.missing())
		if r.got < recordHeaderBytes {
			copy(r.header[r.got:], read)
		}
		r.got, read = r.got+step, read[step:]
		if r.missing() == 0 {
			r.silent, r.got = r.silent+r.got, 0
		}
	}
}
