package httpd

import (
	"io"
	"net/http"
)

// maxUnwantedBytes of a body are read though no handler has asked for them. After a longer one the connection is closed.
const maxUnwantedBytes = 256 << 10

// body is a request's.
type body struct {
	rest io.Reader
	// invitee is the client, for as long as it waits to be told that it may send the body.
	invitee io.Writer
	isRead  bool
}

func newBody(r *http.Request, client io.Writer) body {
	b := body{rest: r.Body, isRead: r.Body == http.NoBody}
	if !b.isRead && r.Header.Get("Expect") != "" && r.ProtoAtLeast(1, 1) {
		b.invitee = client
	}
	return b
}

func (b *body) Read(p []byte) (int, error) {
	if b.invitee != nil {
		io.WriteString(b.invitee, "HTTP/1.1 100 Continue\r\n\r\n")
		b.invitee = nil
	}
	n, err := b.rest.Read(p)
	if b.isRead = err == io.EOF; err != nil && !b.isRead {
		b.rest = failed{err} // net/http's would now say that it has ended well
	}
	return n, err
}

func (b *body) Close() error { return nil }

// skip reports whether the next request can be found.
func (b *body) skip() bool {
	if !b.isRead && b.invitee == nil {
		io.CopyN(io.Discard, b, maxUnwantedBytes+1)
	}
	return b.isRead
}

type failed struct{ err error }

func (f failed) Read([]byte) (int, error) { return 0, f.err }
