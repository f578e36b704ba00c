package proxy

import (
	"bytes"
	"net"
	"sync"
	"time"
)

// A Line is the way into one process, which all of its connections share. The zero
// value is as wide and as quick as loopback.
type Line struct {
	mu             sync.Mutex
	bytesPerSecond int
	delay          time.Duration
	// busyUntil is when all that it has been given will have entered it.
	busyUntil    time.Time
	carriedBytes int
}

// Shape makes the line thin or slow, or with zeros neither.
func (l *Line) Shape(bytesPerSecond int, delay time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.bytesPerSecond, l.delay, l.carriedBytes = bytesPerSecond, delay, 0
}

// Carried counts bytes from the last call of Shape.
func (l *Line) Carried() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.carriedBytes
}

// book says how long so many bytes wait for their turn, and how long they then travel.
func (l *Line) book(size int) (wait, delay time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.carriedBytes += size; l.bytesPerSecond == 0 {
		return 0, l.delay
	}
	wait = max(time.Until(l.busyUntil), 0) + time.Duration(size)*time.Second/time.Duration(l.bytesPerSecond)
	l.busyUntil = time.Now().Add(wait)
	return wait, l.delay
}

// lineWriter sends one connection's bytes down a line, in order.
type lineWriter struct {
	line *Line
	sink net.Conn
	// travelling is nil until some bytes have been delayed.
	travelling chan parcel
}

type parcel struct {
	data []byte
	due  time.Time
}

// write waits for a thin line, as a sender would, but not for a slow one.
func (w *lineWriter) write(data []byte) error {
	wait, delay := w.line.book(len(data))
	time.Sleep(wait)
	if w.travelling == nil && delay == 0 {
		_, err := w.sink.Write(data)
		return err
	}
	if w.travelling == nil {
		w.travelling = make(chan parcel, 1024)
		go w.deliver()
	}
	w.travelling <- parcel{bytes.Clone(data), time.Now().Add(delay)}
	return nil
}

// deliver leaves a broken connection for its reader to notice.
func (w *lineWriter) deliver() {
	for p := range w.travelling {
		time.Sleep(time.Until(p.due))
		w.sink.Write(p.data)
	}
}

func (w *lineWriter) close() {
	if w.travelling != nil {
		close(w.travelling)
	}
}
