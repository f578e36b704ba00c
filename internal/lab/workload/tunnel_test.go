package workload

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyhouse/tallyhouse/internal/process/auth/authtest"
)

// The server reads nothing until the socket has refused a write, and then echoes.
func TestATunnelLosesNothingWhenItsSocketIsFull(t *testing.T) {
	certificate := authtest.NewCertificate(t)
	listener, err := tls.Listen("tcp", "127.0.0.1:0", certificate.Server)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	full := make(chan struct{})
	go func() {
		if server, err := listener.Accept(); err == nil && server.(*tls.Conn).Handshake() == nil {
			defer server.Close()
			<-full
			io.Copy(server, server)
		}
	}()
	client, err := (&Config{TLS: certificate.Client}).open(t.Context(), listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	a, err := new(run).detach(client, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(a.fd)

	c, piece := &conn{fd: a.fd, tunnel: a.tunnel}, make([]byte, 100_000)
	var sent, echoed []byte
	written := 0
	for refusals := 0; refusals < 3; {
		rand.Read(piece)
		sent = append(sent, piece...)
		n := c.write(sent[written:])
		if written += n; n == 0 {
			refusals++
		}
	}
	close(full)
	for end := time.Now().Add(time.Minute); len(echoed) < len(sent); {
		written += c.write(sent[written:])
		n, err := c.read(piece)
		if echoed = append(echoed, piece[:n]...); err != nil && err != unix.EAGAIN || time.Now().After(end) {
			t.Fatalf("after %d bytes of %d: %v", len(echoed), len(sent), err)
		}
	}
	if !bytes.Equal(echoed, sent) {
		t.Error("the echo differs from what was sent")
	}
}
