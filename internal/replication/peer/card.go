package peer

import (
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

// A card says who is at one end of a link. It follows the hello, and is sent again between
// frames whenever the name changes. It is a frame with a length that no other has.
//
//	the process (8) | its cluster's name (16)
type card struct {
	// process is drawn at random. Two may claim one id: a replica, and its replacement.
	process uint64
	name    lineage.Name
}

const (
	cardLength = math.MaxUint32 - 1
	cardBytes  = 24
)

func (c card) encode() []byte {
	var w wire.Writer
	w.Fixed(c.process)
	c.name.Write(&w)
	return append(appendHeader(nil, cardLength, checksum(w)), w...)
}

func parseCard(body []byte) card {
	r := wire.NewReader(body)
	return card{r.Fixed(), lineage.Read(r)}
}

var errNoCard = errors.New("waiting for its cluster's name")

// readCard ends a handshake.
func readCard(r io.Reader) (card, error) {
	p := make([]byte, frameHeaderBytes+cardBytes)
	if _, err := io.ReadFull(r, p); err != nil {
		return card{}, fmt.Errorf("%w: %w", errNoCard, err)
	}
	c := parseCard(p[frameHeaderBytes:])
	if string(c.encode()) != string(p) {
		return card{}, errBadFrame
	}
	return c, nil
}

var errForeign = errors.New("it belongs to another cluster")

// check says what is wrong with the other end's card, given ours.
func (c card) check(theirs card) error {
	if c.name.Foreign(theirs.name) {
		return fmt.Errorf("%w, %v, and ours is %v: compare the lists of peers, and the folders", errForeign, theirs.name, c.name)
	}
	return nil
}

// checkIn is check for a link in a circle. A later one's key stands for its voters' disks, and so says more than a name.
func (c card) checkIn(circle uint64, theirs card) error {
	if circle != 0 {
		return nil
	}
	return c.check(theirs)
}

// cardFor makes a follower another process to each address. Two may lead to one voter, whose answers must not change links.
func (t *Transport) cardFor(link roster.Link) card {
	ours := *t.card.Load()
	if link.Follows() {
		ours.process ^= uint64(checksum([]byte(link.Address)))
	}
	return ours
}

// SetName says which cluster this replica is in. Links to any other are closed, and no more are made.
func (t *Transport) SetName(name lineage.Name) {
	if ours := t.card.Load(); ours.name != name {
		t.card.Store(&card{ours.process, name})
		for r := range t.allRoutes {
			t.introduce(r)
		}
	}
}

// introduce brings a route's links up to date with our card and theirs.
func (t *Transport) introduce(r *route) {
	r.mu.Lock()
	defer r.mu.Unlock()
	ours := t.cardFor(r.peer.link)
	for _, l := range r.links {
		if l.ours != ours {
			l.ours = ours
			l.conn.Write(ours.encode())
		}
		if err := ours.checkIn(r.peer.link.Circle, l.theirs); err != nil {
			l.fail(err)
		}
	}
	r.choose()
}

func (t *Transport) hearCard(r *route, l *link, theirs card) {
	r.mu.Lock()
	l.theirs = theirs
	r.mu.Unlock()
	t.introduce(r)
}

// listensTo keeps a replica that has yet to learn its cluster's name from learning it from
// whoever calls. Its own list of peers says which cluster the operator meant. Nor may a caller
// without a name say that a peer's disk is lost, since it may be of any cluster. Only the link's reader calls this.
func (t *Transport) listensTo(r *route, l *link) bool {
	if r.peer.isSeat() {
		return r.class == live // a follower may lack a name, and has no bulk to send
	}
	if l.dialled || t.card.Load().name.Complete() == l.theirs.name.Complete() {
		return true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, other := range r.links {
		if other.dialled && other.theirs.process == l.theirs.process {
			return true
		}
	}
	return false
}
