package peer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

// Each end of a connection starts with a hello. Its layout must stay the same in
// every version, so that a mismatch can be named. A card follows it (card.go).
//
//	magic (4) | version | cluster size | from | to | class | checksum (4)
const (
	helloMagic = "TLYP"
	helloBytes = len(helloMagic) + 5 + 4
	// wireVersion covers the links and their framing. What frames carry is covered by package format.
	// Each end names its newest, and a link uses the lower of the two: the newer release adapts.
	wireVersion = 18
	// oldestWireVersion must be no more than the wireVersion of the release before.
	oldestWireVersion = 18
)

var errStranger = errors.New("the other end is not a replica's peer port, or only one of us uses TLS")

type hello struct {
	version, size, from, to uint8
	class                   class
}

// helloOn is a caller's. To a follower, whoever it calls is the first of one.
func helloOn(link roster.Link, c class) hello {
	if link.Follows() {
		return hello{wireVersion, 1, Follower, 0, c}
	}
	return hello{wireVersion, uint8(link.Size), uint8(link.From), uint8(link.To), c}
}

func (h hello) encode() []byte {
	p := append([]byte(helloMagic), h.version, h.size, h.from, h.to, uint8(h.class))
	return binary.LittleEndian.AppendUint32(p, checksum(p))
}

func readHello(r io.Reader) (hello, error) {
	p := make([]byte, helloBytes)
	if _, err := io.ReadFull(r, p); err != nil {
		return hello{}, fmt.Errorf("waiting for a hello: %w", err)
	}
	fields := p[len(helloMagic):]
	h := hello{fields[0], fields[1], fields[2], fields[3], class(fields[4])}
	if string(h.encode()) != string(p) {
		return hello{}, errStranger
	}
	return h, nil
}

// check says what is wrong with the other end's hello, given ours.
func (h hello) check(theirs hello) error {
	switch {
	case theirs.version < oldestWireVersion:
		return fmt.Errorf("it speaks wire version %d and we need at least %d: upgrade one release at a time", theirs.version, oldestWireVersion)
	case theirs.from == Follower && h.to != Follower, h.from == Follower && (theirs.to != Follower || theirs.from == Follower):
		return errors.New("a list of peers names a follower, and must name only voters")
	case theirs.size != h.size:
		return fmt.Errorf("it has %d peers and we have %d: compare the lists of peers", theirs.size, h.size)
	case theirs.to != h.from:
		return fmt.Errorf("it wants replica %d and we are %d: compare the order of the peers", theirs.to, h.from)
	case theirs.from != h.to:
		return fmt.Errorf("it is replica %d and we want %d: compare the order of the peers", theirs.from, h.to)
	case theirs.from == h.from || theirs.from >= h.size && theirs.from != Follower:
		return fmt.Errorf("it claims to be replica %d and we are %d of %d: give each replica its own id", theirs.from, h.from, h.size)
	case theirs.class != h.class || theirs.class > h.lastClass():
		return fmt.Errorf("it asks for traffic of unknown class %d", theirs.class)
	}
	return nil
}

func (h hello) lastClass() class {
	if h.from == Follower || h.to == Follower {
		return followerStripes
	}
	return class(h.size - 1)
}
