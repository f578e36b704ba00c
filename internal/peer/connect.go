package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/audit"
	"github.com/tallyhouse/tallyhouse/internal/poll"
	"github.com/tallyhouse/tallyhouse/internal/timeouts"
)

const (
	// These bound what strangers can make us hold. One more handshake evicts
	// another, so they cannot keep a peer waiting.
	maxHandshakes     = 256
	maxHandshakeBytes = 32 << 10
)

func (t *Transport) keepDialling(r *route) {
	addr := t.config.Addrs[r.peer]
	log := t.config.Log.With("peer", r.peer, "addr", addr, "class", r.class.String())
	for backoff := timeouts.FirstPeerRedial; ; backoff = min(2*backoff, timeouts.LongestPeerRedial) {
		// Being unreachable is the normal state of a peer that is down, and was
		// logged when the link was lost.
		if socket, err := t.connect(addr); err != nil {
			log.Debug("cannot reach peer", "error", err)
		} else if ended, err := t.call(socket, r); err != nil {
			t.refused("handshake with peer failed", addr, err)
		} else {
			if t.ctx.Err() == nil && r.class == live {
				log.Info("lost the connection to a peer", "error", ended)
			}
			backoff = timeouts.FirstPeerRedial
		}
		if !t.pause(backoff) {
			return
		}
	}
}

// connect looks the name up every time, since a replacement may have taken it,
// and separately, since a slow resolver must not use up timeouts.PeerConnect.
func (t *Transport) connect(addr string) (socket net.Conn, err error) {
	host, port, _ := net.SplitHostPort(addr)
	if host == "" {
		host = "localhost"
	}
	ctx, cancel := context.WithTimeout(t.ctx, timeouts.PeerLookup)
	defer cancel()
	ips, err := net.DefaultResolver.LookupHost(ctx, host)
	dialer := net.Dialer{Timeout: timeouts.PeerConnect}
	for _, ip := range ips {
		if socket, err = dialer.DialContext(t.ctx, "tcp", net.JoinHostPort(ip, port)); err == nil {
			break
		}
	}
	return socket, err
}

// call returns why a link ended, or else why it never began.
func (t *Transport) call(socket net.Conn, r *route) (ended, err error) {
	conn := t.config.Loop.Adopt(socket)
	conn.Run(func() {
		var shown cards
		if shown, err = t.greet(conn, r); err == nil {
			ended = t.serve(r, conn, true, shown)
		} else if errors.Is(err, errForeign) && r.class == live && t.config.Foreign != nil {
			t.config.Foreign(r.peer, shown.theirs.name)
		}
	})
	return ended, err
}

// greet is the dialler's half of the handshake.
func (t *Transport) greet(conn *poll.Conn, r *route) (cards, error) {
	defer t.limitHandshake(conn)()
	if config := t.config.ClientTLS; config != nil {
		if config.ServerName == "" {
			config = config.Clone()
			config.ServerName, _, _ = net.SplitHostPort(t.config.Addrs[r.peer])
		}
		if err := conn.Secure(func(beneath net.Conn) poll.TLS { return tls.Client(beneath, config) }); err != nil {
			return cards{}, err
		}
	}
	ours := t.hello(r.peer, r.class)
	if _, err := conn.Write(ours.encode()); err != nil {
		return cards{}, err
	}
	theirs, err := readHello(conn)
	if err != nil {
		return cards{}, err
	}
	return t.finishHandshake(conn, ours, theirs)
}

// finishHandshake swaps cards only after sound hellos. To close a connection with a card unread
// would reset it, and the other end might never see the hello that explains why.
func (t *Transport) finishHandshake(conn io.ReadWriter, ours, theirs hello) (cards, error) {
	if err := ours.check(theirs); err != nil {
		return cards{}, err
	}
	ourCard := *t.card.Load()
	if _, err := conn.Write(ourCard.encode()); err != nil {
		return cards{}, err
	}
	theirCard, err := readCard(conn)
	if err != nil {
		return cards{}, err
	}
	return cards{ourCard, theirCard}, ourCard.check(theirCard)
}

func (t *Transport) keepAccepting() {
	handshakes := share.NewRoom(0, maxHandshakes)
	for {
		socket, err := t.listener.Accept()
		if err != nil { // Out of file descriptors, or closed.
			t.refused("cannot accept peers", t.listener.Addr().String(), err)
			if !t.pause(timeouts.LongestPeerRedial) {
				return
			}
			continue
		}
		conn := t.config.Loop.Adopt(socket)
		place := handshakes.Claim(conn.RemoteAddr(), func() { conn.Close() })
		place.Hold(1) // A newcomer always gets one.
		t.running.Go(func() { t.welcome(conn, place) })
	}
}

// welcome serves a connection that somebody else dialled.
func (t *Transport) welcome(conn *poll.Conn, place *share.Claim) {
	var r *route
	var err error
	conn.Run(func() {
		var shown cards
		r, shown, err = t.answer(conn, place)
		if place.Close(); err == nil {
			err = t.serve(r, conn, false, shown)
		}
	})
	if r == nil {
		host, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
		t.refused("refused a connection on the peer port", host, err)
		return
	}
	t.config.Log.Debug("a peer's connection ended", "peer", r.peer, "class", r.class.String(), "error", err)
}

// answer is the listener's half of the handshake. It replies even to a hello
// that it refuses, so that both ends can log what is wrong.
func (t *Transport) answer(conn *poll.Conn, place *share.Claim) (*route, cards, error) {
	defer t.limitHandshake(conn)()
	if config := t.config.ServerTLS; config != nil {
		paced := &share.Paced{Claim: place}
		limited := &limitedConn{Conn: paced, left: maxHandshakeBytes}
		defer func() { limited.lifted = true }()
		err := conn.Secure(func(beneath net.Conn) poll.TLS {
			paced.Conn = beneath
			return tls.Server(limited, config)
		})
		if paced.Stop(); err != nil {
			if err != io.EOF { // which is a probe of the port
				t.config.Audit.LoginFailed(audit.Caller{FrontEnd: "peer", From: audit.AddrOf(conn.RemoteAddr())}, err.Error())
			}
			return nil, cards{}, err
		}
	}
	theirs, err := readHello(conn)
	if err != nil {
		return nil, cards{}, err
	}
	ours := t.hello(int(theirs.from), theirs.class)
	if _, err := conn.Write(ours.encode()); err != nil {
		return nil, cards{}, err
	}
	shown, err := t.finishHandshake(conn, ours, theirs)
	if err != nil {
		return nil, cards{}, err
	}
	return t.peers[theirs.from].routes[theirs.class], shown, nil
}

// limitHandshake makes I/O on socket fail after timeouts.PeerHandshake or on Close,
// until lift is called.
func (t *Transport) limitHandshake(socket net.Conn) (lift func()) {
	socket.SetDeadline(time.Now().Add(timeouts.PeerHandshake))
	stop := context.AfterFunc(t.ctx, func() { socket.Close() })
	return func() {
		stop()
		socket.SetDeadline(time.Time{})
	}
}

// limitedConn limits what is read in a TLS handshake, in which a stranger could
// otherwise make us keep 256 KiB of certificates.
type limitedConn struct {
	net.Conn
	left   int
	lifted bool
}

func (c *limitedConn) Read(p []byte) (int, error) {
	if c.lifted {
		return c.Conn.Read(p)
	}
	if c.left == 0 {
		return 0, errors.New("the handshake is too long")
	}
	n, err := c.Conn.Read(p[:min(len(p), c.left)])
	c.left -= n
	return n, err
}
