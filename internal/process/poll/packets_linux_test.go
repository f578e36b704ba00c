package poll

import (
	"net"
	"testing"
	"time"
)

// dating calls f with a connection that the kernel dates, on a loop and on none. Its read returns the arrival.
func dating(t *testing.T, f func(client net.Conn, read func() Arrival, watch *vigil)) {
	loop := Start()
	defer loop.Close()
	for _, l := range []*Loop{loop, nil} {
		client, server := watchedPair(t)
		conn, asks, arrivals := l.Adopt(server), make(chan struct{}), make(chan Arrival)
		conn.Go(func() {
			for more := true; more; {
				if conn.Aside(func() { _, more = <-asks }); more {
					conn.Read(make([]byte, 16))
					arrived := conn.Arrival()
					conn.Aside(func() { arrivals <- arrived })
				}
			}
		})
		read := func() Arrival { asks <- struct{}{}; return <-arrivals }
		for deadline := time.Now().Add(20 * time.Second); ; { // the kernel takes a moment to begin
			if client.Write([]byte("?")); read().Doubt() == 0 {
				break
			} else if time.Now().After(deadline) {
				close(asks) // or the loop could not close
				t.Fatal("no lone packet is ever dated")
			}
		}
		watch := &watcher.vigil
		if l != nil {
			watch = &l.system.(*epoll).vigil
		}
		f(client, read, watch)
		close(asks)
	}
}

func TestOnePacketIsDatedExactlyHoweverLongItWaits(t *testing.T) {
	dating(t, func(client net.Conn, read func() Arrival, _ *vigil) {
		time.Sleep(10 * time.Millisecond)
		sentAt := time.Now()
		client.Write([]byte("more than one read can take"))
		time.Sleep(10 * time.Millisecond)
		for range 2 {
			if a := read(); a.Doubt() != 0 || a.Latest.Before(sentAt.Add(-time.Millisecond)) {
				t.Errorf("it is dated %v after it was sent, with a doubt of %v", a.Latest.Sub(sentAt), a.Doubt())
			}
		}
	})
}

func TestTwoPacketsAreDatedFromBeforeTheFirstAndBringACloseWatch(t *testing.T) {
	dating(t, func(client net.Conn, read func() Arrival, watch *vigil) {
		watch.closeUntil.Store(0)
		client.Write([]byte("a"))
		firstBy := time.Now()
		time.Sleep(10 * time.Millisecond)
		lastAfter := time.Now()
		client.Write([]byte("b"))
		time.Sleep(10 * time.Millisecond)
		if a := read(); a.Earliest.After(firstBy) || a.Latest.Before(lastAfter.Add(-time.Millisecond)) {
			t.Errorf("they are dated from %v after the first to %v before the last", a.Earliest.Sub(firstBy), lastAfter.Sub(a.Latest))
		}
		if watch.interval() != closeLookEvery {
			t.Errorf("the next would be in doubt by %v", watch.interval())
		}
	})
}
