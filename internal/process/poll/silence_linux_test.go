package poll

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

func TestNothingArrivesAfterALongCutInsideTheHandshake(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	port, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	watched := Watch(port)
	defer watched.Close()
	go func() {
		if conn, err := watched.Accept(); err == nil {
			defer conn.Close()
			io.Copy(conn, conn)
		}
	}()
	keepBehindSYN(t, port, 0)
	client, err := net.Dial("tcp", port.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	io.WriteString(client, "a command")
	time.Sleep(2 * (timeouts.ClientSilent + timeouts.ClientSilentLook))
	keepBehindSYN(t, port, 1<<30)
	if n, err := client.Read(make([]byte, 64)); !errors.Is(err, unix.ECONNRESET) {
		t.Errorf("%d bytes came through, and then %v", n, err)
	}
}

// keepBehindSYN has a port keep only so many bytes of each packet that is no SYN.
func keepBehindSYN(t *testing.T, port net.Listener, bytes uint32) {
	const flagsOffset, syn = 13, 2
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: flagsOffset},
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: syn, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 30},
		{Code: unix.BPF_RET | unix.BPF_K, K: bytes},
	}
	raw, err := port.(*net.TCPListener).SyscallConn()
	if err == nil {
		raw.Control(func(fd uintptr) {
			err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})
		})
	}
	if err != nil {
		t.Fatal(err)
	}
}

// withSocket calls f with both ends of a new connection.
func withSocket(t *testing.T, f func(client net.Conn, server *socket)) {
	client, server := watchedPair(t)
	fd, err := duplicate(server)
	if err != nil {
		t.Fatal(err)
	}
	defer closeSocket(fd)
	f(client, &socket{fd: fd})
}

func TestLookingForSilenceAllocatesNothing(t *testing.T) {
	withSocket(t, func(_ net.Conn, server *socket) {
		if allocs := testing.AllocsPerRun(100, func() { contactOf(server.fd) }); allocs > 0 {
			t.Errorf("%v allocations for each connection in each second", allocs)
		}
	})
}

func TestWhatComesAtTheEndOfALongPauseIsDatedFromItsStart(t *testing.T) {
	withSocket(t, func(client net.Conn, server *socket) {
		// The kernel takes a moment to begin its dates.
		for deadline := time.Now().Add(20 * time.Second); server.ageAt(time.Now()) == 0; time.Sleep(time.Millisecond) {
			if client.Write([]byte("?")); time.Now().After(deadline) {
				t.Fatal("no packet is ever dated")
			}
			server.receive(make([]byte, 4096))
		}
		const pause = 4 * timeouts.ClientSilent
		if age := time.Since(server.arrival(now() - pause).Latest); age < pause {
			t.Errorf("after %v without a look, it passes for %v old", pause, age)
		}
	})
}

func TestACutThatHealedInAPauseEndsItsConnection(t *testing.T) {
	for _, c := range []struct{ cut, paused bool }{{true, true}, {true, false}, {false, true}} {
		withSocket(t, func(_ net.Conn, server *socket) {
			if c.cut {
				deaf := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}
				if err := unix.SetsockoptSockFprog(server.fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &deaf}); err != nil {
					t.Fatal(err)
				}
				for server.send([]byte("a reply")); contactOf(server.fd).resent < 2; {
					time.Sleep(10 * time.Millisecond)
				}
				unix.SetsockoptInt(server.fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
			}
			r := roster{descriptors: map[*socket]watchedClient{server: {fd: server.fd}}}
			r.endIfCutOff(server, now()-map[bool]time.Duration{true: 2 * timeouts.ClientSilent}[c.paused])
			if _, err := server.receive(make([]byte, 1)); (err != unix.EAGAIN) != (c.cut && c.paused) {
				t.Errorf("%+v: a read gives %v", c, err)
			}
		})
	}
}

func TestAClientThatWasBehindInAPauseStaysAndHasOneInputBackdated(t *testing.T) {
	withSocket(t, func(client net.Conn, server *socket) {
		r := roster{descriptors: map[*socket]watchedClient{server: {server.fd, contact{hasUnsent: true}}}}
		r.endIfCutOff(server, now()-time.Hour)
		for _, backdated := range []bool{true, false} {
			client.Write([]byte("?"))
			n, err := 0, error(unix.EAGAIN)
			for ; err == unix.EAGAIN; time.Sleep(time.Millisecond) {
				n, err = server.receive(make([]byte, 16))
			}
			if age := time.Since(server.arrival(now()).Latest); n != 1 || (age >= time.Hour) != backdated {
				t.Errorf("it read %d bytes (%v), which pass for %v old", n, err, age)
			}
		}
	})
}
