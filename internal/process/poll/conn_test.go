package poll

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// timeout only ends a test that would otherwise hang.
const timeout = time.Minute

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// onBoth runs a test on the system's loop and on the portable one.
func onBoth(t *testing.T, test func(*testing.T, *Loop)) {
	for name, start := range map[string]func() *Loop{"own": Start, "portable": startPortable} {
		t.Run(name, func(t *testing.T) {
			l := start()
			t.Cleanup(l.Close)
			test(t, l)
		})
	}
}

// connect returns both ends of a connection. The loop's is not started.
func connect(t *testing.T, l *Loop) (*Conn, *net.TCPConn) {
	return connectThrough(t, l, must(net.Listen("tcp", "127.0.0.1:0")))
}

func connectThrough(t *testing.T, l *Loop, listener net.Listener) (*Conn, *net.TCPConn) {
	defer listener.Close()
	client := must(net.Dial("tcp", listener.Addr().String())).(*net.TCPConn)
	client.SetDeadline(time.Now().Add(timeout))
	t.Cleanup(func() { client.Close() })
	return l.Adopt(must(listener.Accept())), client
}

func echo(c *Conn) {
	c.Go(func() {
		buffer := make([]byte, 50_000)
		for n, err := c.Read(buffer); err == nil; n, err = c.Read(buffer) {
			c.Write(buffer[:n])
			for c.Unsent() > 0 && c.Wait(time.Time{}) {
			}
		}
	})
}

func roundTrip(t *testing.T, client net.Conn, message []byte) {
	go client.Write(message)
	back := make([]byte, len(message))
	if _, err := io.ReadFull(client, back); err != nil || !bytes.Equal(back, message) {
		t.Errorf("%d bytes came back changed, or not at all: %v", len(message), err)
	}
}

// A lost wake-up would leave one of these waiting for good.
func TestEveryByteReturnsWhateverTheSizes(t *testing.T) {
	onBoth(t, func(t *testing.T, l *Loop) {
		var clients sync.WaitGroup
		for seed := range 40 {
			c, client := connect(t, l)
			if seed%4 == 0 {
				c.Prefer()
			}
			echo(c)
			clients.Go(func() {
				source := rand.NewChaCha8([32]byte{byte(seed)})
				for random := rand.New(source); !t.Failed() && c.Sent() < 3<<20; {
					message := make([]byte, 1+random.IntN(1<<random.IntN(21)))
					source.Read(message)
					roundTrip(t, client, message)
				}
			})
		}
		clients.Wait()
	})
}

func TestWhatTheSocketHasNoRoomForLeavesLater(t *testing.T) {
	onBoth(t, func(t *testing.T, l *Loop) {
		c, client := connect(t, l)
		message := make([]byte, 32<<20)
		rand.NewChaCha8([32]byte{}).Read(message)
		c.Go(func() { c.Read(make([]byte, 1)) })
		if c.Write(message); c.Unsent() == 0 {
			t.Fatal("the socket took everything")
		}
		back := make([]byte, len(message))
		if _, err := io.ReadFull(client, back); err != nil || !bytes.Equal(back, message) {
			t.Fatal("it arrived changed, or not at all:", err)
		}
	})
}

func TestAReadEndsForEachOfItsReasons(t *testing.T) {
	for want, end := range map[error]func(*Conn, *net.TCPConn){
		io.EOF:        func(_ *Conn, client *net.TCPConn) { client.Write([]byte("last")); client.CloseWrite() },
		net.ErrClosed: func(c *Conn, _ *net.TCPConn) { c.Close() },
		os.ErrDeadlineExceeded: func(c *Conn, _ *net.TCPConn) {
			for _, d := range []time.Duration{time.Hour, 5 * time.Millisecond, 20 * time.Millisecond} {
				c.SetReadDeadline(time.Now().Add(d))
			}
		},
	} {
		onBoth(t, func(t *testing.T, l *Loop) {
			c, client := connect(t, l)
			go end(c, client)
			var err error
			c.Run(func() {
				for err == nil {
					_, err = c.Read(make([]byte, 100))
				}
			})
			if !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		})
	}
}

func TestNobodyWaitsForAServerThatIsAside(t *testing.T) {
	onBoth(t, func(t *testing.T, l *Loop) {
		release := make(chan struct{})
		defer close(release)
		for range 2 * runtime.GOMAXPROCS(0) {
			c, _ := connect(t, l)
			c.Go(func() { c.Aside(func() { <-release }) })
		}
		c, client := connect(t, l)
		echo(c)
		roundTrip(t, client, make([]byte, 1<<20))
	})
}

func TestAFloodKeepsNeitherTheBackendNorAnotherClientWaiting(t *testing.T) {
	onBoth(t, func(t *testing.T, l *Loop) {
		for range 8 {
			c, client := connect(t, l)
			c.Go(func() { io.Copy(io.Discard, c) })
			go io.Copy(client, rand.NewChaCha8([32]byte{}))
		}
		c, client := connect(t, l)
		echo(c)
		turns := 0
		l.Drive(func() (time.Duration, bool) { turns++; return 0, turns < 20 })
		roundTrip(t, client, []byte("hello"))
	})
}

func TestNoWakeIsLost(t *testing.T) {
	onBoth(t, func(t *testing.T, l *Loop) {
		c, _ := connect(t, l)
		var asked atomic.Int64
		heard := make(chan struct{}, 1)
		c.OnWake(func() { signal(heard) })
		c.Go(func() { c.Read(make([]byte, 1)) })
		go func() {
			for range 2000 {
				asked.Add(1)
				l.Wake()
				<-heard
			}
			asked.Store(-1)
			l.Wake()
		}()
		l.Drive(func() (time.Duration, bool) {
			work := asked.Swap(0)
			if work > 0 {
				c.Wake()
			}
			return idleSleep, work >= 0
		})
	})
}

// startPortable returns the loop of a system that is not Linux.
func startPortable() *Loop {
	l := &Loop{system: newPortable(), stopped: make(chan struct{})}
	go l.run()
	return l
}
