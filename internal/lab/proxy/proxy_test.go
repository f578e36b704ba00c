package proxy

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

// What must happen gets patience, and what must not is watched for a moment.
const patience, moment = time.Minute, 100 * time.Millisecond

// pair is a network in which process 0 can dial process 1.
type pair struct {
	*Network
	t        *testing.T
	via      string
	listener *net.TCPListener
}

func newPair(t *testing.T, config Config) pair {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	config.Processes = 2
	p := pair{Network: New(config), t: t, listener: listener}
	t.Cleanup(func() { p.Close(); listener.Close() })
	p.via, err = p.Listen("127.0.0.1:0", 0, 1, listener.Addr().String())
	must(t, err)
	return p
}

func (p pair) dial() net.Conn {
	near, err := net.Dial("tcp", p.via)
	must(p.t, err)
	p.t.Cleanup(func() { near.Close() })
	return near
}

func (p pair) accept(within time.Duration) (net.Conn, error) {
	p.listener.SetDeadline(time.Now().Add(within))
	far, err := p.listener.Accept()
	if err == nil {
		p.t.Cleanup(func() { far.Close() })
	}
	return far, err
}

// connect returns both ends of a connection that has carried a byte each way.
func (p pair) connect() (near, far net.Conn) {
	near = p.dial()
	far, err := p.accept(patience)
	must(p.t, err)
	near.Write([]byte{1})
	far.Write([]byte{1})
	must(p.t, errors.Join(receive(far, patience), receive(near, patience)))
	return near, far
}

// edit changes the link that leaves one of the two.
func (p pair) edit(sender int, edit func(*Link)) {
	p.Change(func(from, to int, l *Link) {
		if from == sender && to != sender {
			edit(l)
		}
	})
}

func receive(conn net.Conn, within time.Duration) error {
	conn.SetReadDeadline(time.Now().Add(within))
	_, err := io.ReadFull(conn, make([]byte, 1))
	return err
}

func nothingComes(conn net.Conn) bool {
	return errors.Is(receive(conn, moment), os.ErrDeadlineExceeded)
}

func ends(conn net.Conn) bool {
	err := receive(conn, patience)
	return err != nil && !errors.Is(err, os.ErrDeadlineExceeded)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eachDepth(t *testing.T, test func(*testing.T, pair)) {
	for _, depth := range []int{0, 256} {
		t.Run(fmt.Sprint(depth), func(t *testing.T) { test(t, newPair(t, Config{ReadAhead: depth})) })
	}
}

func TestACutHoldsBytesAndTheEndInOneDirection(t *testing.T) {
	eachDepth(t, func(t *testing.T, p pair) {
		near, far := p.connect()
		p.edit(1, func(l *Link) { l.Cut = true })
		near.Write([]byte{1})
		must(t, receive(far, patience))
		far.Write([]byte{1})
		far.Close()
		if !nothingComes(near) {
			t.Fatal("something passed the cut")
		}
		p.edit(1, func(l *Link) { l.Cut = false })
		must(t, receive(near, patience))
		if !ends(near) {
			t.Fatal("the end never came")
		}
	})
}

func TestWhatWaitsInALinkCanBeLost(t *testing.T) {
	eachDepth(t, func(t *testing.T, p pair) {
		near, far := p.connect()
		p.edit(0, func(l *Link) { l.Cut = true })
		near.Write([]byte{1})
		p.edit(0, func(l *Link) { l.Lose(); l.Cut = false })
		if !ends(far) || !ends(near) {
			t.Fatal("the connection survived")
		}
		p.connect()
	})
}

func TestACutThatResetsEndsOldAndNewConnections(t *testing.T) {
	p := newPair(t, Config{})
	near, far := p.connect()
	p.edit(1, func(l *Link) { l.Cut, l.Resets = true, true })
	if !ends(near) || !ends(far) || !ends(p.dial()) {
		t.Fatal("a connection survived")
	}
}

func TestADialWaitsForACutToEnd(t *testing.T) {
	p := newPair(t, Config{HoldDials: true})
	p.edit(1, func(l *Link) { l.Cut = true })
	p.dial()
	if _, err := p.accept(moment); err == nil {
		t.Fatal("the dial passed the cut")
	}
	p.edit(1, func(l *Link) { l.Cut = false })
	_, err := p.accept(patience)
	must(t, err)
}

func TestEveryWayToSlowAByteDoes(t *testing.T) {
	const oneByteInAMoment = int(time.Second / moment)
	for name, slow := range map[string]func(pair){
		"a slow link": func(p pair) { p.edit(0, func(l *Link) { l.Delay = moment }) },
		"a thin link": func(p pair) { p.edit(0, func(l *Link) { l.BytesPerSecond = oneByteInAMoment }) },
		"a slow line": func(p pair) { p.Line(1).Shape(0, moment) },
		"a thin line": func(p pair) { p.Line(1).Shape(oneByteInAMoment, 0) },
	} {
		p := newPair(t, Config{})
		near, far := p.connect()
		slow(p)
		sent := time.Now()
		near.Write([]byte{1})
		must(t, receive(far, patience))
		if took := time.Since(sent); took < moment {
			t.Errorf("%s took only %v", name, took)
		}
	}
}
