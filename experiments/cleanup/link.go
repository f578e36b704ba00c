package main

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// link is one machine's downlink. Its connections share it, and nothing is lost.
type link struct {
	carried atomic.Int64
	// bytesPerSecond is zero for no limit.
	bytesPerSecond atomic.Int64

	mu     sync.Mutex
	freeAt time.Time
}

func newLink(from, to string) *link {
	l, listener := new(link), must(net.Listen("tcp", from))
	go func() {
		for {
			go l.forward(must(listener.Accept()).(*net.TCPConn), to)
		}
	}()
	return l
}

func (l *link) forward(in *net.TCPConn, to string) {
	defer in.Close()
	out, err := net.Dial("tcp", to)
	if err != nil {
		return
	}
	defer out.Close()
	go func() { io.Copy(in, out); in.Close() }()
	in.SetReadBuffer(256 << 10)
	for buffer := make([]byte, 32<<10); ; {
		n, err := in.Read(buffer)
		if err != nil {
			return
		}
		time.Sleep(time.Until(l.arrival(n)))
		l.carried.Add(int64(n))
		if _, err := out.Write(buffer[:n]); err != nil {
			return
		}
	}
}

// arrival books the link for so many bytes, and returns when they are through.
func (l *link) arrival(bytes int) time.Time {
	const timerSlack = 3 * time.Millisecond
	rate := l.bytesPerSecond.Load()
	if rate == 0 {
		return time.Time{}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if floor := time.Now().Add(-timerSlack); l.freeAt.Before(floor) {
		l.freeAt = floor
	}
	l.freeAt = l.freeAt.Add(time.Duration(int64(bytes) * int64(time.Second) / rate))
	return l.freeAt
}
