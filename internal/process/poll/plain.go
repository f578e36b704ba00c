package poll

import (
	"errors"
	"net"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/prefetch"
)

// Plain returns a connection that is on no loop. Its server is a goroutine like
// any other, and another is started to write. What is a Conn already stays as it is.
func Plain(socket net.Conn) *Conn {
	if c, ok := socket.(*Conn); ok {
		return c
	}
	c := &Conn{local: socket.LocalAddr(), remote: socket.RemoteAddr()}
	c.link = &plain{conn: c, socket: socket, stirred: make(chan struct{}, 1)}
	return c
}

type plain struct {
	conn    *Conn
	socket  net.Conn
	waking  atomic.Bool
	stirred chan struct{}
}

func (p *plain) start()          { go p.conn.runServer() }
func (p *plain) aside(f func())  { f() }
func (p *plain) overdue() bool   { return false }
func (p *plain) giveWay()        {}
func (p *plain) chargeTo(string) {}

func (p *plain) uses(prefetch.Span)          {}
func (p *plain) forbidWaiting(bool) bool     { return false }
func (p *plain) isStamped() bool             { return false }
func (p *plain) hasNews() bool               { return false }
func (p *plain) prefer()                     {}
func (p *plain) ages() (_, _ time.Duration)  { return 0, 0 }
func (p *plain) setReadDeadline(t time.Time) { p.socket.SetReadDeadline(t) }

func (p *plain) unseen() Unseen { return nil }

func (p *plain) notBefore() time.Time { return p.arrival().Earliest }

func (p *plain) arrival() Arrival {
	if w, ok := p.socket.(*Watched); ok {
		return w.Arrival()
	}
	return Arrival{}
}

func (p *plain) need(a Arrival) Arrival {
	if w, ok := p.socket.(*Watched); ok {
		return w.Need(a)
	}
	return a
}

func (p *plain) read(b []byte) (int, error) {
	n, err := p.socket.Read(b)
	if err != nil && p.conn.closed.Load() {
		err = net.ErrClosed
	}
	return n, err
}

func (p *plain) write(b []byte) error {
	if len(p.conn.queue) == 0 && len(b) > 0 {
		go p.keepWriting()
	}
	p.conn.queue.push(b)
	return nil
}

// keepWriting runs for as long as the queue is not empty.
func (p *plain) keepWriting() {
	c := p.conn
	c.writing.Lock()
	defer c.writing.Unlock()
	for len(c.queue) > 0 {
		chunk := c.queue[0]
		c.writing.Unlock()
		n, err := p.socket.Write(chunk)
		c.writing.Lock()
		if err != nil {
			c.Close()
			return
		}
		c.queue.drop(n)
		c.countSent(n)
		p.wake()
	}
}

func (p *plain) wait(until time.Time) {
	var expired <-chan time.Time
	if !until.IsZero() {
		expired = time.After(time.Until(until))
	}
	select {
	case <-p.stirred:
	case <-expired:
	}
}

func (p *plain) wake() {
	if p.conn.onWake.Load() == nil {
		signal(p.stirred)
	} else if !p.waking.Swap(true) {
		go func() {
			p.waking.Store(false)
			p.conn.woken()
			signal(p.stirred)
		}()
	}
}

func (p *plain) closeWrite() error {
	if half, ok := p.socket.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return errors.ErrUnsupported
}

func (p *plain) interrupt() {
	p.socket.Close()
	signal(p.stirred)
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// portable is a system whose connections are all plain.
type portable struct {
	bell  chan struct{}
	alarm *time.Timer
}

func newPortable() system { return portable{make(chan struct{}, 1), time.NewTimer(idleSleep)} }

func (portable) endRound() {}

func (portable) adopt(socket net.Conn, _ bool) *Conn { return Plain(socket) }
func (portable) lengthenRest(time.Duration)          {}
func (portable) serve()                              {}
func (portable) quicken()                            {}
func (p portable) ring()                             { signal(p.bell) }
func (portable) hangUp()                             {}
func (p portable) release()                          { p.alarm.Stop() }

func (p portable) await(limit time.Duration) {
	if limit <= 0 {
		return
	}
	p.alarm.Reset(limit)
	select {
	case <-p.bell:
	case <-p.alarm.C:
	}
}

func (*plain) isAway() bool { return false }
