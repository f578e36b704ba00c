package limit

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/process/auth/authtest"
	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
)

const crowd = 4 * narrowest

func newDoor(t *testing.T) *door {
	port, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { port.Close() })
	return Door(poll.Watch(port)).(*door)
}

func call(t *testing.T, d net.Listener, request string) *net.TCPConn {
	conn, err := net.Dial("tcp", d.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	io.WriteString(conn, request)
	return conn.(*net.TCPConn)
}

// next returns the request of the next connection that gets in.
func next(t *testing.T, d net.Listener) string {
	conn, err := d.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	request := make([]byte, 64)
	n, _ := conn.Read(request)
	return string(request[:n])
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for until := time.Now().Add(time.Minute); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(until) {
			t.Fatal("never:", what)
		}
	}
}

// backlog is the limit that the kernel has for the queue.
func backlog(d *door) int { return int(infoOf(d).Sacked) }

func TestCallersThatHaveGivenUpShortenTheQueueUntilItEmpties(t *testing.T) {
	d := newDoor(t)
	usual := backlog(d)
	closes, resets := call(t, d, "given up"), call(t, d, "given up")
	for range crowd {
		call(t, d, "waiting")
	}
	time.Sleep(4 * leastPatienceMs * time.Millisecond)
	resets.SetLinger(0)
	resets.Close()
	closes.Close()
	time.Sleep(leastPatienceMs * time.Millisecond)

	if request := next(t, d); request != "waiting" {
		t.Fatalf("%q got in first", request)
	}
	if time.Sleep(2 * widenEvery); backlog(d) != narrowest {
		t.Errorf("with a crowd outside, the queue may hold %d", backlog(d))
	}
	for range crowd - 1 {
		giveWay(d)
		next(t, d) // nobody who waits is turned away
	}
	await(t, "the queue is as long as it was", func() bool { return backlog(d) == usual })
}

func TestAReadingDoorLetsInThoseWhoHaveGivenUp(t *testing.T) {
	d := ReadingDoor(newDoor(t).kernelPort).(*door)
	gone := call(t, d, "a report")
	for range crowd {
		call(t, d, "waiting")
	}
	time.Sleep(4 * leastPatienceMs * time.Millisecond)
	gone.Close()
	time.Sleep(leastPatienceMs * time.Millisecond)
	if request := next(t, d); request != "a report" {
		t.Errorf("%q got in first", request)
	}
}

func TestADoorThatClosesRefusesNewCallersAndKeepsItsQueue(t *testing.T) {
	d := newDoor(t)
	call(t, d, "a report")
	d.refuseCallers()
	if _, err := net.Dial("tcp", d.Addr().String()); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("a new caller got %v", err)
	}
	if request := next(t, d); request != "a report" {
		t.Errorf("%q got in", request)
	}
}

// Such as `echo PING | nc`.
func TestAClientThatHasOnlyFinishedWritingGetsIn(t *testing.T) {
	inOnePacket := newDoor(t)
	raw, _ := call(t, inOnePacket, "").SyscallConn()
	raw.Control(func(fd uintptr) {
		unix.Sendto(int(fd), []byte("finished"), unix.MSG_MORE, nil)
		unix.Shutdown(int(fd), unix.SHUT_WR)
	})
	var inTwo *door
	await(t, "the host lets a close follow its write at once", func() bool {
		inTwo = newDoor(t)
		conn, began := call(t, inTwo, ""), time.Now()
		io.WriteString(conn, "finished")
		conn.CloseWrite()
		return time.Since(began) <= leastPatienceMs*time.Millisecond/3
	})
	for _, d := range []*door{inOnePacket, inTwo} {
		for range crowd {
			call(t, d, "waiting")
		}
		time.Sleep(4 * leastPatienceMs * time.Millisecond)
		if request := next(t, d); request != "finished" || backlog(d) == narrowest {
			t.Errorf("%q got in first", request)
		}
	}
	if givenUp(&unix.TCPInfo{State: unix.BPF_TCP_CLOSE_WAIT, Last_data_recv: 100 + leastPatienceMs/3, Last_ack_recv: 100}) {
		t.Error("a close just after the write counts as giving up")
	}
}

func TestWithoutACrowdEverybodyGetsIn(t *testing.T) {
	d := newDoor(t)
	conn := call(t, d, "given up")
	time.Sleep(4 * leastPatienceMs * time.Millisecond)
	conn.Close()
	call(t, d, "waiting")
	if request := next(t, d); request != "given up" || backlog(d) == narrowest {
		t.Errorf("%q got in first", request)
	}
}

// Whoever is evicted dials again, so the flood waits in the kernel's queue, and not for a turn.
func TestAFamiliarAddressIsLetInAheadOfAFlood(t *testing.T) {
	l := &Listener{Listener: newDoor(t), Places: share.NewRoom(4, 4)}
	user, err := authtest.Users(t).AuthenticateHeader(authtest.Bearer("gateway"))
	if err != nil {
		t.Fatal(err)
	}
	if err := l.Places.Claim(l.Addr(), func() {}).Trust(user, 0); err != nil {
		t.Fatal(err)
	}
	for i := range byte(crowd) {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 1, 0, 1+i)}}
		conn, err := dialer.Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		io.WriteString(conn, "flood")
	}
	call(t, l, "familiar")
	knownbug.Expect(t, "K62", "it waits behind the flood", func() error {
		for range crowd / 2 {
			if next(t, l) == "familiar" {
				return nil
			}
		}
		return errors.New("it waits behind the flood")
	})
}
