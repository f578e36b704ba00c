package poll

import (
	"errors"
	"io"
	"net"
	"slices"
	"syscall"
	"testing"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// watched returns a poller with one socket, and that socket's other end.
func watched(t *testing.T) (*Poller[string], *Socket, net.Conn) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	client := must(net.Dial("tcp", listener.Addr().String()))
	p, socket := must(New[string]()), must(Detach(must(listener.Accept())))
	if err := p.Add(socket, "owner"); err != nil {
		t.Fatal(err)
	}
	hang := time.AfterFunc(20*time.Second, p.Stop)
	t.Cleanup(func() { hang.Stop(); p.Close(); client.Close() })
	return p, socket, client
}

func TestNoInputIsMissedWhateverWaitsCameBefore(t *testing.T) {
	p, socket, client := watched(t)
	defer func() { socket.Attach().Close() }()
	go io.Copy(client, client)
	buffer := make([]byte, 1)
	for i := range 3000 {
		must(socket.Write([]byte{byte(i)}))
		for rest := time.Duration(i%3) * time.Microsecond; ; rest = 0 {
			if !p.Wait(rest) {
				t.Fatal("never woken for input", i)
			}
			if slices.Equal(p.Ready(nil), []string{"owner"}) {
				break
			}
		}
		if n := must(socket.Read(buffer)); n != 1 || buffer[0] != byte(i) {
			t.Fatalf("input %d is %v", i, buffer[:n])
		}
	}
	if _, err := socket.Read(buffer); err != syscall.EAGAIN {
		t.Fatal("an empty socket gives", err)
	}
}

func TestInputDoesNotEndARestButStopDoes(t *testing.T) {
	p, socket, client := watched(t)
	defer func() { socket.Attach().Close() }()
	must(client.Write([]byte("x")))
	time.AfterFunc(50*time.Millisecond, p.Stop)
	if p.Wait(time.Hour) || p.Wait(0) {
		t.Fatal("a wait ended before the poller was stopped")
	}
}

func TestAConnectionSurvivesMovingBackAndForth(t *testing.T) {
	p, socket, client := watched(t)
	must(client.Write([]byte("in")))
	p.Remove(socket)
	if ready := p.Ready(nil); len(ready) > 0 {
		t.Fatal("a removed socket is ready")
	}
	conn := must(Detach(socket.Attach())).Attach()
	defer conn.Close()
	must(io.CopyN(conn, conn, 2))
	conn.(*fileConn).CloseWrite()
	if got := must(io.ReadAll(client)); string(got) != "in" || conn.RemoteAddr().String() != client.LocalAddr().String() {
		t.Fatalf("got %q from %v", got, conn.RemoteAddr())
	}
	if _, err := Detach(struct{ net.Conn }{conn}); !errors.Is(err, errors.ErrUnsupported) {
		t.Fatal("detaching a wrapper gives", err)
	}
}
