package poll

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// watchedPair returns a client, and the server's end as a listener that is watched accepts it.
func watchedPair(t *testing.T) (net.Conn, *Watched) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer inner.Close()
	client, err := net.Dial("tcp", inner.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	server, err := Watch(inner).Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close(); server.Close() })
	return client, server.(*Watched)
}

func TestInputIsNeverDatedAfterItCameAndSilenceIsSeen(t *testing.T) {
	client, server := watchedPair(t)
	one := make([]byte, 1)
	client.Write([]byte("a"))
	server.Read(one)
	silentAt := now()
	for deadline := time.Now().Add(20 * time.Second); time.Duration(server.emptyAt.Load()) < silentAt; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("a silent socket is never seen to be empty")
		}
	}
	client.Write([]byte("bc"))
	cameBy := time.Now()
	for range 2 {
		time.Sleep(3 * lookEvery)
		if server.Read(one); server.Arrival().Earliest.After(cameBy) || server.Arrival().Earliest.Before(epoch.Add(silentAt)) {
			t.Errorf("%q is dated %v after it came", one, server.Arrival().Earliest.Sub(cameBy))
		}
	}
}

func TestAWatchedSocketFailsAsAnyOther(t *testing.T) {
	client, server := watchedPair(t)
	server.SetReadDeadline(time.Now())
	if _, err := server.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) || !err.(net.Error).Timeout() {
		t.Errorf("a deadline gives %v", err)
	}
	server.SetReadDeadline(time.Time{})
	client.Close()
	if _, err := server.Read(make([]byte, 1)); err != io.EOF {
		t.Errorf("the end gives %v", err)
	}
	server.Close()
	if _, err := server.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("after Close it gives %v", err)
	}
	watcher.mu.Lock()
	defer watcher.mu.Unlock()
	if _, kept := watcher.places[server]; kept {
		t.Error("it is still watched")
	}
}

// Each read takes one of the two bytes that wait, so the socket is never empty.
func TestABacklogIsDatedAsItMoves(t *testing.T) {
	for _, loop := range []*Loop{nil, Start()} {
		client, server := watchedPair(t)
		var sentAt, cameBy []time.Time
		send := func() {
			sentAt = append(sentAt, time.Now())
			client.Write([]byte("a"))
			cameBy = append(cameBy, time.Now())
		}
		conn := loop.Adopt(server)
		conn.Run(func() {
			send()
			for i := range 20 {
				send()
				if conn.Read(make([]byte, 1)); conn.Arrival().Earliest.After(cameBy[i]) || i > 10 && conn.Arrival().Earliest.Before(sentAt[i-10]) {
					t.Errorf("byte %d is dated %v before it came; on a loop: %v", i, cameBy[i].Sub(conn.Arrival().Earliest), loop != nil)
				}
			}
		})
		if loop != nil {
			loop.Close()
		}
	}
}

func TestInputBehindAnUrgentByteKeepsItsDate(t *testing.T) {
	for _, loop := range []*Loop{nil, Start()} {
		client, server := watchedPair(t)
		raw, _ := client.(*net.TCPConn).SyscallConn()
		client.Write([]byte("a"))
		raw.Control(func(fd uintptr) { unix.Sendto(int(fd), []byte("!"), unix.MSG_OOB, nil) })
		client.Write([]byte("b"))
		cameBy := time.Now()
		time.Sleep(2 * lookEvery)
		conn := loop.Adopt(server)
		conn.Run(func() {
			for space := make([]byte, 8); !bytes.Contains(space, []byte("b")); {
				if _, err := conn.Read(space); err != nil || conn.Arrival().Earliest.After(cameBy) {
					t.Errorf("%q is dated %v after it came (%v); on a loop: %v", space, conn.Arrival().Earliest.Sub(cameBy), err, loop != nil)
					return
				}
			}
		})
		if loop != nil {
			loop.Close()
		}
	}
}

func TestAConnectionThatBeatsTheFirstAcceptIsNoOlderThanTheWatch(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer inner.Close()
	began, watched := now(), Watch(inner)
	client, err := net.Dial("tcp", inner.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	server, err := watched.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	if early := began - time.Duration(server.(*Watched).emptyAt.Load()); early > 0 {
		t.Errorf("it may have come %v before anybody dialed", early)
	}
}

// No test can time a signal so well, so this one makes up the outcome of the read that it interrupts.
func TestAReadThatASignalStopsAtAnUrgentByteIsMadeAgain(t *testing.T) {
	client, server := watchedPair(t)
	raw, _ := client.(*net.TCPConn).SyscallConn()
	raw.Control(func(fd uintptr) { unix.Sendto(int(fd), []byte("!"), unix.MSG_OOB, nil) })
	client.Write([]byte("b"))
	server.raw.Control(func(fd uintptr) {
		unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 10_000)
		s, space := socket{fd: int(fd)}, make([]byte, 8)
		if n, err := s.passUrgentByte(space, 0, unix.EAGAIN); err != nil || string(space[:n]) != "b" {
			t.Errorf("it read %q (%v)", space, err)
		}
	})
}
