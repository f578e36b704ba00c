package peer

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"sync/atomic"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

// The voters of one roster are a circle, and a call names the one that it is for. A process is in two while a change
// of members is planned. If the one that is called is not in the caller's, the two swap notices and hang up.
// That is how a process which has missed a change hears of it.

const (
	// elsewhere stands for the id in the hello that answers such a call.
	elsewhere = successor - 1
	// inLaterCircle is added to the size in a hello that the circle's key follows. The first epoch's has none.
	inLaterCircle  = 1 << 7
	maxNoticeBytes = 8 << 10
	// unnumbered is the number of a link that has been given up.
	unnumbered      = -1
	leastQueueBytes = 1 << 20
)

var errElsewhere = errors.New("it is not among the same voters")

// ties are what SetLinks was last given.
type ties struct {
	links  roster.Links
	notice []byte
}

// A remote is our side of the traffic with one peer.
type remote struct {
	// link is zero for a seat.
	link   roster.Link
	number atomic.Int32
	ctx    context.Context
	cancel context.CancelFunc

	routes   []*route // by class
	outgoing *slicer
	incoming *joiner
}

func (p *remote) isSeat() bool { return p.link == roster.Link{} }

// tell calls the owner with the link's number, unless it has none any more.
func (p *remote) tell(owner func(number int)) {
	if number := int(p.number.Load()); number != unnumbered {
		owner(number)
	}
}

func (t *Transport) newRemote(number int, link roster.Link) *remote {
	p := &remote{link: link}
	p.number.Store(int32(number))
	p.ctx, p.cancel = context.WithCancel(t.ctx)
	stripes, queueBytes := link.Size-1, t.config.queueBytesAmong(link.Size)
	if link.Follows() {
		stripes = followerStripes
	}
	p.routes = []*route{{peer: p, class: live, queueBytes: queueBytes}}
	for i := range class(stripes) {
		p.routes = append(p.routes, &route{peer: p, class: firstStripe + i, queueBytes: queueBytes / stripes})
	}
	if p.isSeat() {
		p.routes[live].queueBytes = min(queueBytes, seatQueueBytes)
	}
	p.outgoing, p.incoming = newSlicer(p.routes[firstStripe:]), t.room.newJoiner(stripes, func(frame []byte) { t.deliver(p, frame) })
	return p
}

func (t *Transport) deliver(from *remote, frame []byte) {
	from.tell(func(number int) { t.config.Deliver(number, frame) })
}

// queueBytesAmong shares the memory of the first circle among the voters of a larger one.
func (c *Config) queueBytesAmong(voters int) int {
	first := len(c.Addrs)
	if c.ID == Follower {
		first = 1
	}
	return min(c.QueueBytes, max(c.QueueBytes*first/max(voters, 1), leastQueueBytes))
}

func (c *Config) firstLinks() (links roster.Links) {
	if c.ID != Follower {
		links.Circle(0, roster.Of(0, c.Addrs), c.ID)
		return links
	}
	for i, addr := range c.Addrs {
		links[roster.FirstSource+i].Address = addr
	}
	return links
}

// SetLinks says which links to keep from now on, and what to tell a process that calls for another. Only one goroutine may call it.
func (t *Transport) SetLinks(links roster.Links, notice []byte) {
	before := map[roster.Link]*remote{}
	for number := range links {
		if p := t.peer(number); p != nil {
			before[p.link] = p
		}
	}
	for number, link := range links {
		p := before[link]
		if delete(before, link); p != nil {
			p.number.Store(int32(number))
		} else if link.Address != "" && (link.Follows() || link.From != link.To) {
			p = t.newRemote(number, link)
			for _, r := range p.routes {
				t.startDialling(r)
			}
		}
		t.peers[number].Store(p)
	}
	t.ties.Store(&ties{links, notice})
	for _, p := range before {
		p.number.Store(unnumbered)
		t.running.Go(func() {
			t.pause(timeouts.PeerFlush) // the others need its last frames to reach the same Stop
			p.cancel()
			t.room.remove(p.incoming)
		})
	}
}

func (t *Transport) peer(number int) *remote { return t.peers[number].Load() }

func (t *Transport) routesTo(number int) []*route {
	if p := t.peer(number); p != nil {
		return p.routes
	}
	return nil
}

// placeIn returns our own entry in a circle.
func (t *Transport) placeIn(circle uint64) (own roster.Link, found bool) {
	for _, link := range &t.ties.Load().links {
		if !link.Follows() && link.Circle == circle && link.From == link.To {
			return link, true
		}
	}
	return own, false
}

// fellow returns a voter of a circle, or nil if we have just left that.
func (t *Transport) fellow(circle uint64, id int) *remote {
	for number := range roster.FirstSource {
		if p := t.peer(number); p != nil && p.link.Circle == circle && p.link.To == id {
			return p
		}
	}
	return nil
}

// inCircle encodes a caller's hello.
func (h hello) inCircle(circle uint64) []byte {
	if circle == 0 {
		return h.encode()
	}
	h.size |= inLaterCircle
	return binary.LittleEndian.AppendUint64(h.encode(), circle)
}

// readCall reads what inCircle wrote.
func readCall(r io.Reader) (h hello, circle uint64, err error) {
	if h, err = readHello(r); err == nil && h.size&inLaterCircle != 0 {
		h.size &^= inLaterCircle
		err = binary.Read(r, binary.LittleEndian, &circle)
	}
	return h, circle, err
}

// swapNotices ends a call that cannot become a link.
func (t *Transport) swapNotices(conn io.ReadWriter, dialled bool) (shown cards, err error) {
	notice := t.ties.Load().notice
	shown.ours = *t.card.Load()
	if _, err := conn.Write(appendFrame(shown.ours.encode(), notice, checksum(notice))); err != nil {
		return shown, err
	}
	if shown.theirs, err = readCard(conn); err != nil {
		return shown, err
	}
	notice, err = (&frameReader{source: conn, mostBytes: maxNoticeBytes}).next()
	if err != nil {
		return shown, err
	}
	if len(notice) > 0 && t.config.Notified != nil {
		t.config.Notified(shown.theirs.name, notice, dialled)
	}
	return shown, cmp.Or(shown.ours.check(shown.theirs), errElsewhere)
}
