// Package peer carries opaque frames between replicas, over TCP or mutual TLS.
//
// It is lossy by contract. A frame arrives intact or not at all, and at most
// once. Frames keep their order except across a change of connection. In return,
// sending never blocks and no queue grows: the protocol above must repair gaps
// anyway, because replicas restart.
//
// To each peer there is a route for live traffic, and there are others for bulk
// traffic (bulk.go), so that a snapshot never stands in line before a vote. A route
// has one queue and may have several links, because everybody dials everybody and
// every link works both ways. Both ends send on the link that the lower id dialled,
// so that TCP's acknowledgements ride on frames and take no packets of their own.
// They use another when that one is down or silent, so a replica that comes back at
// a new address is reachable as soon as it calls.
//
// No link is kept to a process of another cluster (card.go). If two processes of this one
// claim the same id, both get its frames.
//
// Both ends of an idle link send heartbeats. A link on which nothing arrives is
// closed and dialled again, since after a partition TCP would wait out a backoff
// as long as the partition itself.
package peer

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/audit"
	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

const (
	defaultQueueBytes = 16 << 20
	defaultSliceBytes = 64 << 20
)

// Config describes one replica's end of the transport.
type Config struct {
	// ID is an index in Addrs, or Follower. They give the links that are kept until SetLinks.
	ID int
	// Seats is how many followers a replica serves (seats.go). VotersSeats more are only for those that vote.
	Seats, VotersSeats int
	// Addrs is where to dial each replica. Replicas may have different lists.
	Addrs []string
	// Listener is where the others dial us. The transport closes it.
	Listener net.Listener
	// ServerTLS and ClientTLS are both set or both nil.
	ServerTLS, ClientTLS *tls.Config
	// MayVote, if set, must also accept any caller but a follower.
	MayVote func(tls.ConnectionState) error
	// Audit is told of those who dial us and fail TLS's handshake, which is this port's login.
	Audit *audit.Log
	// QueueBytes bounds the live frames that wait for each peer, and likewise the bulk
	// frames; 16 MiB by default. As much again may be in the middle of a write. A
	// larger frame may wait alone.
	QueueBytes int
	// SliceBytes bounds the bulk frames that have arrived only in part, from all
	// peers together; 64 MiB by default. None is lost to this bound if the peers
	// never have more than that on its way.
	SliceBytes int
	// Loop reads the links. Without one, each has a goroutine of its own.
	Loop *poll.Loop
	// Deliver is called concurrently, by each link's reader, and owns the frame.
	// While it blocks, that link is not read. On a Loop it must not.
	Deliver func(from int, frame []byte)
	// Lost, if set, is told when the last live connection to a peer has closed,
	// which is the first sign that its process has died. One that we closed for
	// its silence does not count. Lost must not block.
	Lost func(peer int)
	// Foreign, if set, is told whenever the process at one of Addrs is found to be of another
	// cluster. Those that merely call us do not count. Foreign must not block.
	Foreign func(peer int, theirs lineage.Name)
	// Notified, if set, is given the notice of a process that is not among the same voters (circles.go). That may be
	// of any cluster. Notified must not block.
	Notified func(theirs lineage.Name, notice []byte, dialled bool)
	// Deposed, if set, is told that this cluster has a successor (depose.go). It must not block.
	Deposed func()
	Log     *slog.Logger
}

// Transport is one replica's connections. It is safe for concurrent use.
type Transport struct {
	config   Config
	listener net.Listener
	// peers is by the number of the link. Our own is nil.
	peers    []atomic.Pointer[remote]
	ties     atomic.Pointer[ties]
	room     *sliceRoom
	seats    seats
	isVoter  atomic.Bool
	refusals refusalLog
	card     atomic.Pointer[card]

	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
}

// Listen opens the port for a replica whose peers know it as own. If at is empty it listens
// at own, or on that port of all interfaces if own's host is a name other than localhost.
func Listen(own, at string) (net.Listener, error) {
	if err := checkAddr(own); err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", cmp.Or(at, defaultListen(own)))
	if err != nil {
		return nil, fmt.Errorf("listening for peers: %w", err)
	}
	return listener, nil
}

// Start accepts and dials the other replicas in the background.
func Start(c Config) (*Transport, error) {
	if err := c.complete(); err != nil {
		c.Listener.Close()
		return nil, err
	}
	t := &Transport{config: c, listener: c.Listener, peers: make([]atomic.Pointer[remote], roster.FirstSeat+c.Seats+c.VotersSeats), room: newSliceRoom(c.SliceBytes)}
	t.seats.holders = make([]holder, c.Seats+c.VotersSeats)
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.card.Store(&card{process: rand.Uint64()})
	for seat := range t.seats.holders {
		t.peers[roster.FirstSeat+seat].Store(t.newRemote(roster.FirstSeat+seat, roster.Link{}))
	}
	t.ties.Store(new(ties)) // a call may be answered before SetLinks returns
	t.SetLinks(c.firstLinks(), nil)
	t.running.Go(t.keepAccepting)
	t.running.Go(t.keepWatch)
	return t, nil
}

func (c *Config) complete() error {
	switch {
	case c.ID < 0 || c.ID >= len(c.Addrs) && c.ID != Follower || len(c.Addrs) > roster.FirstPlanned:
		return fmt.Errorf("replica %d is not among %d peers", c.ID, len(c.Addrs))
	case (c.ServerTLS == nil) != (c.ClientTLS == nil):
		return errors.New("TLS between peers needs both a server and a client configuration")
	case c.Deliver == nil:
		return errors.New("a transport needs a Deliver function")
	}
	for _, addr := range c.Addrs {
		if err := checkAddr(addr); err != nil {
			return err
		}
	}
	c.Addrs = slices.Clone(c.Addrs)
	if c.QueueBytes <= 0 {
		c.QueueBytes = defaultQueueBytes
	}
	if c.SliceBytes <= 0 {
		c.SliceBytes = defaultSliceBytes
	}
	if c.Log == nil {
		c.Log = slog.New(slog.DiscardHandler)
	}
	return nil
}

func checkAddr(addr string) error {
	if _, _, err := net.SplitHostPort(addr); err != nil {
		return fmt.Errorf("a peer must be given as host:port: %w", err)
	}
	return nil
}

// defaultListen does not bind to a name, which may not resolve yet, or may
// resolve to something else here than it does for the others.
func defaultListen(addr string) string {
	host, port, _ := net.SplitHostPort(addr)
	if _, err := netip.ParseAddr(host); err == nil || host == "localhost" {
		return addr
	}
	return ":" + port
}

func (t *Transport) allRoutes(yield func(*route) bool) {
	for peer := range t.peers {
		for _, r := range t.routesTo(peer) {
			if !yield(r) {
				return
			}
		}
	}
}

// Send writes a frame to another replica, or queues a copy. It never blocks.
func (t *Transport) Send(to int, frame []byte) {
	if p := t.addressee(to, frame); p != nil {
		p.routes[live].send(frame)
	}
}

// SendBulk is Send on other connections, for large frames that can wait.
func (t *Transport) SendBulk(to int, frame []byte) {
	if p := t.addressee(to, frame); p != nil {
		p.outgoing.send(frame)
	}
}

// BulkBytes is how much of what SendBulk was given for a peer has not reached a socket yet.
func (t *Transport) BulkBytes(to int) int {
	if p := t.peer(to); p != nil {
		return p.outgoing.waitingBytes()
	}
	return 0
}

// addressee returns nil for a link that is not kept. A worker may still send on one that has just been given up.
func (t *Transport) addressee(to int, frame []byte) *remote {
	if len(frame) > MaxFrameBytes {
		t.config.Log.Error("a frame is too large to send, and counts as lost", "peer", to, "bytes", len(frame))
		return nil
	}
	return t.peer(to)
}

// Stats describes the routes to one peer.
type Stats struct {
	Connected    bool // the live route has a link that is not silent
	QueuedBytes  int64
	DroppedBytes int64 // from queues that were full, or had no link for too long
}

// Stats describes the routes to a peer. For ourselves it is zero.
func (t *Transport) Stats(peer int) (s Stats) {
	for _, r := range t.routesTo(peer) {
		r.addTo(&s)
	}
	return s
}

// Close gives queued frames a moment to leave, and closes everything.
func (t *Transport) Close() error {
	left := timeouts.PeerFlush // counted in sleeps, so that a stall of this process does not use it up
	for r := range t.allRoutes {
		for ; r.flushing() && left > 0; left -= time.Millisecond {
			time.Sleep(time.Millisecond)
		}
	}
	t.cancel()
	err := t.listener.Close()
	t.running.Wait()
	return err
}
