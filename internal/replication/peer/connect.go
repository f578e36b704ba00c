package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/audit"
	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
)

const (
	// These bound what strangers can make us hold. One more handshake evicts
	// another, so they cannot keep a peer waiting.
	maxHandshakes     = 256
	maxHandshakeBytes = 32 << 10
)

// patience is how long the two steps of a call may take.
type patience struct{ connect, handshake time.Duration }

// A fresh call gets through a healed network soonest, and only a long one reaches a distant peer.
// Nothing tells which of the two a silence needs, so after a timeout a route makes both kinds.
var (
	hasty   = patience{timeouts.PeerConnect, timeouts.PeerHandshake}
	patient = patience{timeouts.FarPeerConnect, timeouts.FarPeerHandshake}
)

// A dialler keeps one link of a route open from this end.
type dialler struct {
	*Transport
	route *route
	addr  string
	log   *slog.Logger
	// linked is held while that link lasts.
	linked sync.Mutex
	// timedOut wakes the patient calls.
	timedOut chan struct{}
	// dialled is set once a call has got through, or has failed to.
	dialled atomic.Bool
}

func (t *Transport) startDialling(r *route) {
	addr := r.peer.link.Address
	log := t.config.Log.With("peer", r.peer.link.To, "addr", addr, "class", r.class.String())
	d := &dialler{Transport: t, route: r, addr: addr, log: log, timedOut: make(chan struct{})}
	t.running.Go(d.keepDialling)
	t.running.Go(d.dialPatiently)
}

func (d *dialler) keepDialling() {
	defer close(d.timedOut)
	for backoff := timeouts.FirstPeerRedial; ; backoff = min(2*backoff, timeouts.LongestPeerRedial) {
		if err := d.dial(hasty); err == nil {
			backoff = timeouts.FirstPeerRedial
		} else if isTimeout(err) {
			select {
			case d.timedOut <- struct{}{}:
			default: // a patient call is under way
			}
		}
		if !d.pause(backoff) || d.route.peer.number.Load() == unnumbered {
			return
		}
	}
}

func (d *dialler) dialPatiently() {
	for range d.timedOut {
		d.dial(patient)
	}
}

func isTimeout(err error) bool {
	var failure net.Error
	return errors.As(err, &failure) && failure.Timeout()
}

// dial makes one call, and serves its link to the end. It returns why there was none.
func (d *dialler) dial(p patience) error {
	d.awaitUnlinked()
	socket, err := d.connect(d.addr, p.connect)
	// Being unreachable is the normal state of a peer that is down, and was logged when the link
	// was lost. A wrong address has never had a link, so the first failure is its only sign.
	level := slog.LevelDebug
	if first := !d.dialled.Swap(true); first && d.route.class == live {
		level = slog.LevelInfo
	}
	if err != nil {
		d.log.Log(d.ctx, level, "cannot reach peer", "error", err)
		return err
	}
	conn := d.config.Loop.AdoptLink(socket)
	if conn.Run(func() { err = d.call(conn, p.handshake) }); err != nil && err != errElsewhere {
		d.refused("handshake with peer failed", d.addr, err)
	}
	return err
}

func (d *dialler) awaitUnlinked() {
	d.linked.Lock()
	defer d.linked.Unlock()
}

// connect looks the name up every time, since a replacement may have taken it,
// and separately, since a slow resolver must not use up the limit.
func (t *Transport) connect(addr string, limit time.Duration) (socket net.Conn, err error) {
	host, port, _ := net.SplitHostPort(addr)
	if host == "" {
		host = "localhost"
	}
	ctx, cancel := context.WithTimeout(t.ctx, timeouts.PeerLookup)
	defer cancel()
	ips, err := net.DefaultResolver.LookupHost(ctx, host)
	dialer := net.Dialer{Timeout: limit}
	for _, ip := range ips {
		if socket, err = dialer.DialContext(t.ctx, "tcp", net.JoinHostPort(ip, port)); err == nil {
			break
		}
	}
	return socket, err
}

// call returns why the handshake failed, or nil once the link has ended.
func (d *dialler) call(conn *poll.Conn, limit time.Duration) error {
	r, began := d.route, time.Now()
	shown, err := d.greet(conn, r, limit)
	if errors.Is(err, errForeign) && r.class == live && d.config.Foreign != nil {
		r.peer.tell(func(number int) { d.config.Foreign(number, shown.theirs.name) })
	}
	if err != nil || !d.linked.TryLock() { // the other kind of call was quicker
		return err
	}
	ended := d.serve(r, conn, true, shown, time.Since(began))
	if d.linked.Unlock(); d.ctx.Err() == nil && r.peer.number.Load() != unnumbered && r.class == live {
		d.log.Info("lost the connection to a peer", "error", ended)
	}
	return nil
}

// greet is the dialler's half of the handshake.
func (t *Transport) greet(conn *poll.Conn, r *route, limit time.Duration) (cards, error) {
	defer t.limitHandshake(conn, limit)()
	if config := t.clientTLS(r.peer.link.Address); config != nil {
		if err := conn.Secure(func(beneath net.Conn) poll.TLS { return tls.Client(beneath, config) }); err != nil {
			return cards{}, err
		}
	}
	ours := helloOn(r.peer.link, r.class)
	if _, err := conn.Write(ours.inCircle(t.circleOf(r.peer.link))); err != nil {
		return cards{}, err
	}
	theirs, err := readHello(conn)
	if err != nil {
		return cards{}, err
	}
	if theirs.from == elsewhere {
		return t.swapNotices(conn, true)
	}
	shown, err := t.finishHandshake(conn, r.peer.link, ours, theirs)
	if r.peer.link.Follows() {
		err = awaitSeat(conn, err)
	}
	return shown, err
}

func (t *Transport) clientTLS(addr string) *tls.Config {
	config := t.config.ClientTLS
	if config != nil && config.ServerName == "" {
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(addr)
	}
	return config
}

// finishHandshake swaps cards only after sound hellos. To close a connection with a card unread
// would reset it, and the other end might never see the hello that explains why.
func (t *Transport) finishHandshake(conn io.ReadWriter, link roster.Link, ours, theirs hello) (cards, error) {
	if err := ours.check(theirs); err != nil {
		return cards{}, err
	}
	ourCard := t.cardFor(link)
	if _, err := conn.Write(ourCard.encode()); err != nil {
		return cards{}, err
	}
	theirCard, err := readCard(conn)
	if err != nil {
		return cards{}, err
	}
	return cards{ourCard, theirCard}, ourCard.checkIn(link.Circle, theirCard)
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
		conn := t.config.Loop.AdoptLink(socket)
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
		began := time.Now()
		r, shown, err = t.answer(conn, place)
		if place.Close(); err == nil {
			err = t.serve(r, conn, false, shown, time.Since(began))
		}
	})
	if err == errSuccessor || err == errElsewhere {
		return
	}
	if r == nil {
		host, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
		t.refused("refused a connection on the peer port", host, err)
		return
	}
	if r.peer.isSeat() {
		t.seats.leave(int(r.peer.number.Load()) - roster.FirstSeat)
	}
	t.config.Log.Debug("a peer's connection ended", "peer", r.peer.number.Load(), "class", r.class.String(), "error", err)
}

// answer is the listener's half of the handshake.
func (t *Transport) answer(conn *poll.Conn, place *share.Claim) (*route, cards, error) {
	// Its half ends after the caller's. With less patience, it would close links that the caller has begun to use.
	defer t.limitHandshake(conn, patient.handshake)()
	var secured *tls.Conn
	if config := t.config.ServerTLS; config != nil {
		paced := &share.Paced{Claim: place}
		limited := &limitedConn{Conn: paced, left: maxHandshakeBytes}
		defer func() { limited.lifted = true }()
		err := conn.Secure(func(beneath net.Conn) poll.TLS {
			paced.Conn = beneath
			secured = tls.Server(limited, config)
			return secured
		})
		if paced.Stop(); err != nil {
			if err != io.EOF { // which is a probe of the port
				t.auditRefusal(conn, err)
			}
			return nil, cards{}, err
		}
	}
	theirs, circle, err := readCall(conn)
	if err != nil {
		return nil, cards{}, err
	}
	if secured != nil && theirs.from != Follower && t.config.MayVote != nil {
		if err := t.config.MayVote(secured.ConnectionState()); err != nil {
			t.auditRefusal(conn, err)
			return nil, cards{}, err
		}
	}
	return t.answerHello(conn, theirs, circle)
}

func (t *Transport) auditRefusal(conn net.Conn, why error) {
	t.config.Audit.LoginFailed(audit.Caller{FrontEnd: "peer", From: audit.AddrOf(conn.RemoteAddr())}, why.Error())
}

// answerHello replies even to one that it refuses, so that both ends can log what is wrong.
func (t *Transport) answerHello(conn net.Conn, theirs hello, circle uint64) (*route, cards, error) {
	ours, own := t.helloFor(theirs, circle)
	if _, err := conn.Write(ours.encode()); err != nil {
		return nil, cards{}, err
	}
	if theirs.from == successor {
		return nil, cards{}, t.hearSuccessor(conn)
	}
	if ours.from == elsewhere {
		_, err := t.swapNotices(conn, false)
		return nil, cards{}, err
	}
	shown, err := t.finishHandshake(conn, own, ours, theirs)
	if err != nil {
		return nil, cards{}, err
	}
	if theirs.from == Follower {
		r, err := t.seat(conn, shown.theirs.process, circle == lateVoters, theirs.class)
		return r, shown, err
	}
	if p := t.fellow(circle, int(theirs.from)); p != nil {
		return p.routes[theirs.class], shown, nil
	}
	return nil, cards{}, errElsewhere
}

// helloFor also returns our own entry in the caller's circle, if we have one.
func (t *Transport) helloFor(theirs hello, circle uint64) (hello, roster.Link) {
	ours := hello{wireVersion, 1, 0, theirs.from, theirs.class}
	own, found := t.placeIn(circle)
	switch {
	case theirs.from == Follower:
		return ours, roster.Link{}
	case found:
		ours.size, ours.from = uint8(own.Size), uint8(own.From)
	case circle != 0 || t.ties.Load().notice != nil:
		ours.from = elsewhere
	default:
		ours.from = Follower
	}
	return ours, own
}

// limitHandshake makes I/O on socket fail after the limit or on Close,
// until lift is called.
func (t *Transport) limitHandshake(socket net.Conn, limit time.Duration) (lift func()) {
	socket.SetDeadline(time.Now().Add(limit))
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
