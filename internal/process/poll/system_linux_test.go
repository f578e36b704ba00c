package poll

import (
	"io"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"
)

func TestAgeCountsTheTimeInTheSocket(t *testing.T) {
	l := Start()
	defer l.Close()
	const lain = 30 * time.Millisecond
	// The kernel begins to note the time a moment after it is first asked to.
	for until := time.Now().Add(timeout); time.Now().Before(until); {
		c, client := connect(t, l)
		client.Write([]byte{1})
		time.Sleep(lain)
		var age time.Duration
		if c.Run(func() { c.Read(make([]byte, 1)); age, _ = c.Ages() }); age >= lain/2 && age < timeout {
			return
		}
	}
	t.Fatal("bytes that lay in the socket never had an age")
}

func TestWhatAClientSentBeforeItsResetIsNotRead(t *testing.T) {
	l := Start()
	defer l.Close()
	c, client := connect(t, l)
	client.Write([]byte("abandoned"))
	client.SetLinger(0)
	client.Close()
	for until := time.Now().Add(timeout); !c.Closed() && time.Now().Before(until); {
		time.Sleep(time.Millisecond)
	}
	var read []byte
	if c.Run(func() { read, _ = io.ReadAll(c) }); len(read) > 0 {
		t.Errorf("read %q", read)
	}
}

func TestClosingTheLoopEndsItsConnections(t *testing.T) {
	l := Start()
	c, client := connect(t, l)
	echo(c)
	l.Close()
	if _, err := client.Read(make([]byte, 1)); err != io.EOF {
		t.Error(err)
	}
	for _, s := range l.system.(*epoll).sets {
		if left := len(s.tasks) - len(s.vacant); left > 0 {
			t.Errorf("%d connections are left", left)
		}
	}
}

// The kernel's own figure is that of the latest bytes.
func TestFreshBytesDoNotHideHowLongOthersHaveWaited(t *testing.T) {
	const lain = 50 * time.Millisecond
	l := Start()
	defer l.Close()
	c, client := connect(t, l)
	client.Write([]byte{1})
	for until := time.Now().Add(timeout); !c.link.(*task).readable.Load() && time.Now().Before(until); {
		time.Sleep(time.Millisecond)
	}
	time.Sleep(lain)
	client.Write([]byte{2})
	var age time.Duration
	if c.Run(func() { c.Read(make([]byte, 8)); age, _ = c.Ages() }); age < lain {
		t.Errorf("bytes that had lain for %v had an age of %v", lain, age)
	}
}

func TestARestHoldsUpRequestsButNotRepliesOrLinks(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	l := Start()
	defer l.Close()
	c, client := connect(t, l)
	c.OnWake(func() { c.Write([]byte("reply")) })
	echo(c)
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	peer := must(net.Dial("tcp", listener.Addr().String()))
	defer peer.Close()
	echo(l.AdoptLink(must(listener.Accept())))
	rest := func(until time.Duration) {
		l.Drive(func() (time.Duration, bool) {
			l.system.(*epoll).home.restsUntil = until
			return 0, false
		})
	}
	expect := func(from net.Conn, want string) {
		t.Helper()
		got := make([]byte, len(want))
		from.SetDeadline(time.Now().Add(timeout))
		if _, err := io.ReadFull(from, got); string(got) != want {
			t.Fatalf("got %q, want %q: %v", got, want, err)
		}
	}
	client.Write([]byte("first"))
	expect(client, "first")
	rest(now() + time.Hour)
	client.Write([]byte("request"))
	peer.Write([]byte("vote"))
	expect(peer, "vote")
	c.Wake()
	expect(client, "reply")
	rest(0)
	expect(client, "request")
}

func TestClientsAreReadThoughTheBackendNeverNeedsInput(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	l := Start()
	defer l.Close()
	c, client := connect(t, l)
	echo(c)
	var answered atomic.Bool
	go func() {
		defer answered.Store(true)
		client.SetDeadline(time.Now().Add(timeout))
		for range 10 {
			client.Write([]byte{1})
			if _, err := client.Read(make([]byte, 1)); err != nil {
				t.Error(err)
				return
			}
		}
	}()
	l.Drive(func() (time.Duration, bool) {
		l.NeedsNoInputFor(time.Hour)
		return longestRest / 10, !answered.Load()
	})
}

func TestWithOneThreadTheLoopRunsEveryConnection(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	l := Start()
	defer l.Close()
	c, _ := connect(t, l)
	task := c.link.(*task)
	task.cost = 2 * longestLine // so its set would leave
	c.Run(func() {
		if task.place != onLoop || !task.set.owner.Load().isLoop() {
			t.Errorf("it ran in place %d", task.place)
		}
	})
}
