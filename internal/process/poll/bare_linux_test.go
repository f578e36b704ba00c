package poll

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestABareConnectionJoinsALoopWithItsAddressesOptionsAndDate(t *testing.T) {
	port, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer port.Close()
	listener, loop := Watch(port).(*watchedListener), Start()
	defer loop.Close()
	client, err := net.Dial("tcp", port.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	client.Write([]byte("request"))
	sent := time.Now()
	bare, ok := listener.AcceptBare()
	for ; !ok; bare, ok = listener.AcceptBare() {
		time.Sleep(time.Millisecond)
	}
	time.Sleep(2 * lookEvery)
	listener.look()
	accepted, err := bare.Conn(loop)
	if err != nil {
		t.Fatal(err)
	}

	conn := loop.Adopt(accepted)
	if conn.RemoteAddr().String() != client.LocalAddr().String() || conn.LocalAddr().String() != port.Addr().String() {
		t.Errorf("it goes from %v to %v", conn.RemoteAddr(), conn.LocalAddr())
	}
	for _, option := range []struct{ level, name, want int }{
		{unix.IPPROTO_TCP, unix.TCP_NODELAY, 1},
		{unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1},
		{unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, wholeSeconds(keepAlive.Idle)},
		{unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, wholeSeconds(keepAlive.Interval)},
	} {
		if got, err := unix.GetsockoptInt(bare.fd, option.level, option.name); got != option.want {
			t.Errorf("option %+v is %d, %v", option, got, err)
		}
	}
	conn.Run(func() {
		if n, err := conn.Read(make([]byte, 64)); n != len("request") {
			t.Errorf("read %d bytes: %v", n, err)
		}
		if earliest := conn.Arrival().Earliest; earliest.IsZero() || earliest.After(sent) || conn.NotBefore().After(sent) {
			t.Errorf("it is dated %v, and came by %v", earliest, sent)
		}
	})
}
