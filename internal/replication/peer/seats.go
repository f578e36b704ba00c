package peer

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"

	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

// A follower has no id, and no replica dials it. It dials them all, and each gives it a seat for as
// long as it has a link. To that replica's owner it is then the peer roster.FirstSeat+seat.

// Follower stands for a follower's id, in its Config and in its hellos.
const Follower = math.MaxUint8

// followerStripes does not depend on the size of the cluster, since a follower may be far from a lone replica too.
const followerStripes = 4

// A follower's own frames are small, and so is all that it is sent but bulk. These keep it from taking a replica's memory.
const seatFrameBytes, seatQueueBytes = 4 << 10, 64 << 10

// lateVoters stands for the circle in the call of a voter that has yet to reach its epoch. No roster's key is even.
const lateVoters = 2

// SetVoter says whether this process is among the newest voters that it knows of. Followers then cannot keep it from a seat.
func (t *Transport) SetVoter(isVoter bool) { t.isVoter.Store(isVoter) }

// circleOf returns what a call names.
func (t *Transport) circleOf(link roster.Link) uint64 {
	if link.Follows() && t.isVoter.Load() {
		return lateVoters
	}
	return link.Circle
}

var errNoSeat = errors.New("the replica has as many followers as it serves")

// seats is who has each.
type seats struct {
	mu      sync.Mutex
	holders []holder
}

type holder struct {
	process uint64
	links   int
}

// take counts one more link of a process. It returns that one's seat, or -1 if all are other processes'.
// The seats from firstKept on are kept for voters, who take those first.
func (s *seats) take(process uint64, isVoter bool, firstKept int) (seat int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	isFree := func(h holder) bool { return h.links == 0 }
	seat = slices.IndexFunc(s.holders, func(h holder) bool { return h.process == process })
	if kept := slices.IndexFunc(s.holders[firstKept:], isFree); seat < 0 && isVoter && kept >= 0 {
		seat = firstKept + kept
	}
	if seat < 0 || seat >= firstKept && !isVoter && isFree(s.holders[seat]) {
		seat = slices.IndexFunc(s.holders[:firstKept], isFree)
	}
	if seat >= 0 {
		s.holders[seat] = holder{process, s.holders[seat].links + 1}
	}
	return seat
}

func (s *seats) leave(seat int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.holders[seat].links--
}

// seat ends the handshake of a follower's link, by telling it whether it has one.
func (t *Transport) seat(conn io.Writer, process uint64, isVoter bool, c class) (*route, error) {
	seat := t.seats.take(process, isVoter, t.config.Seats)
	if seat < 0 {
		_, err := conn.Write([]byte{no})
		return nil, cmp.Or(err, errNoSeat)
	}
	conn.Write([]byte{yes}) // a failure ends the link's reader
	return t.peer(roster.FirstSeat + seat).routes[c], nil
}

// A replica ends the handshake of a caller that is none of its peers with one of these.
const no, yes = 0, 1

// readVerdict returns the refusal unless the replica says yes.
func readVerdict(conn io.Reader, refusal error) error {
	var verdict [1]byte
	if _, err := io.ReadFull(conn, verdict[:]); err != nil || verdict[0] != yes {
		return cmp.Or(err, refusal)
	}
	return nil
}

// awaitSeat is the follower's half of seat. before is how the handshake has gone so far.
func awaitSeat(conn io.Reader, before error) error {
	if errors.Is(before, errNoCard) {
		return fmt.Errorf("%w; version 0.1 hangs up on followers, so upgrade it and run 'tallyhouse activate'", before)
	}
	if before != nil {
		return before
	}
	return readVerdict(conn, errNoSeat)
}
