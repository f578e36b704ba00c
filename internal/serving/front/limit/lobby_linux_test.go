package limit

import (
	"errors"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/poll"
)

func newLobby(t *testing.T, size int) *lobby {
	l := Lobby(newDoor(t).kernelPort, size, nil, new(Strain)).(*lobby)
	t.Cleanup(func() { l.Close() })
	return l
}

// gather returns once all are in the kernel's queue.
func gather(t *testing.T, l *lobby, callers int, request string) (conns []*net.TCPConn) {
	t.Helper()
	before := queuedAt(l)
	for range callers {
		conns = append(conns, call(t, l, request))
	}
	await(t, "all have connected", func() bool { return queuedAt(l) == before+callers })
	return conns
}

// nextTwo allows for a busy host, on which the oldest may be due.
func nextTwo(t *testing.T, l *lobby) []string { return []string{next(t, l), next(t, l)} }

func TestInACrowdTheNewestGetsInFirstAndAllMayDial(t *testing.T) {
	l := newLobby(t, 4*crowd)
	usual := infoOf(l).Sacked
	gone := gather(t, l, crowd, "given up")
	gather(t, l, crowd, "waiting")
	time.Sleep(4 * leastPatienceMs * time.Millisecond)
	for _, conn := range gone {
		conn.Close()
	}
	time.Sleep(leastPatienceMs * time.Millisecond)
	gather(t, l, 1, "newest")

	requests := nextTwo(t, l)
	if !slices.Contains(requests, "newest") {
		t.Errorf("these got in first: %q", requests)
	}
	for len(l.guests) > 0 {
		requests = append(requests, next(t, l))
	}
	all := strings.Join(requests, ",")
	if strings.Count(all, "waiting") != crowd || strings.Count(all, "given up") > narrowest { // the last few are no crowd
		t.Errorf("these got in: %s", all)
	}
	if now := infoOf(l).Sacked; now != usual {
		t.Errorf("the kernel's queue may hold %d, where it was %d", now, usual)
	}
}

// A client that is short of connections gives each to a request that is about to give up.
func TestThoseWhoLeaveAtOnceMakeRoomBehindOneWhoStays(t *testing.T) {
	l := newLobby(t, 2*crowd)
	gather(t, l, crowd, "waiting")
	for _, conn := range gather(t, l, crowd, "given up") {
		conn.Close()
	}
	time.Sleep(leastPatienceMs * time.Millisecond)
	l.fill()
	gather(t, l, crowd, "newest")
	time.Sleep(sweepEvery)
	if requests := nextTwo(t, l); !slices.Contains(requests, "newest") || queuedAt(l) > 0 {
		t.Errorf("%q got in first, and %d are left outside", requests, queuedAt(l))
	}
}

func TestACallerFromAQuietAddressPassesACrowd(t *testing.T) {
	l := newLobby(t, 4*crowd)
	gather(t, l, crowd, "earlier")
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	quiet, err := dialer.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer quiet.Close()
	quiet.Write([]byte("quiet"))
	await(t, "it has connected", func() bool { return queuedAt(l) == crowd+1 })
	gather(t, l, crowd, "later")
	if requests := nextTwo(t, l); !slices.Contains(requests, "quiet") {
		t.Errorf("these got in first: %q", requests)
	}
	if l.Close(); len(l.parties) > 0 {
		t.Errorf("it still counts %d addresses", len(l.parties))
	}
}

func TestACrowdThatStaysDoesNotKeepTheOldestOut(t *testing.T) {
	l := newLobby(t, 4*crowd)
	gather(t, l, 1, "oldest")
	gather(t, l, crowd, "later")
	requests := []string{next(t, l)}
	time.Sleep(longestInLobby)
	for range oldestShare {
		requests = append(requests, next(t, l))
	}
	if !slices.Contains(requests, "oldest") {
		t.Errorf("these got in: %q", requests)
	}
}

// A client keeps the connections that it dialed and did not need. They would fill the lobby for good.
func TestSpareConnectionsGoFirstInAFullLobby(t *testing.T) {
	l := newLobby(t, crowd)
	spares := gather(t, l, 2*oldestShare, "")
	gather(t, l, 2*crowd, "later")
	for i, spare := range spares {
		conn, err := l.Accept()
		if err != nil {
			t.Fatal(err)
		}
		if conn.Close(); conn.RemoteAddr().String() != spare.LocalAddr().String() {
			t.Fatalf("another got turn %d", i)
		}
	}
}

// An id's date rests on this. The kernel's queue has been seen empty since, but this connection was not in it then.
func TestAGuestsInputIsNotDatedAfterItCame(t *testing.T) {
	l := newLobby(t, 4*crowd)
	gather(t, l, crowd, "waiting")
	sent := time.Now()
	next(t, l)
	time.Sleep(50 * time.Millisecond)
	for range crowd - 1 {
		conn, err := l.Accept()
		if err != nil {
			t.Fatal(err)
		}
		conn.Read(make([]byte, 64))
		if conn.Close(); conn.(*poll.Watched).Arrival().Earliest.After(sent) {
			t.Fatalf("it is dated %+v, and came by %v", conn.(*poll.Watched).Arrival(), sent)
		}
	}
}

func TestAFewGetInInOrderThoughTheyHaveLeft(t *testing.T) {
	l := newLobby(t, crowd)
	first := gather(t, l, 1, "first")[0]
	time.Sleep(4 * leastPatienceMs * time.Millisecond)
	first.CloseWrite()
	gather(t, l, 1, "second")
	if requests := nextTwo(t, l); requests[0] != "first" {
		t.Errorf("these got in: %q", requests)
	}
}

func TestALobbyHoldsNoMoreThanItsSizeAndClosesWithItsPort(t *testing.T) {
	l := newLobby(t, crowd)
	conns := gather(t, l, 2*crowd, "waiting")
	if next(t, l); len(l.guests) != crowd-1 {
		t.Errorf("it holds %d", len(l.guests))
	}
	l.Close()
	for _, conn := range conns {
		conn.SetReadDeadline(time.Now().Add(time.Minute))
		if _, err := conn.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal("a connection stayed open")
		}
	}
	if _, err := l.Accept(); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a closed lobby gave %v", err)
	}
}
