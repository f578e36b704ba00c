package paxos

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"time"
)

// ErrSuperseded ends a replica whose id another process has taken over.
var ErrSuperseded = errors.New("another process has joined the cluster with this replica's id")

// joining is the state of a replica between its start and its Join.
//
// A disk cannot know that it is old, so every start tries to join as if the
// disk were empty: it reserves an incarnation with a majority of the others,
// catches up, and proposes a Join that they choose without it. Only when too
// few others are voting for that to work does it vote from its disk.
type joining struct {
	reserving
	// found is the progress that the disk showed at the start.
	found progress
	// When a majority of the others was last seen voting, and working.
	votersAt, workingAt time.Duration
}

// join moves a starting replica along.
func (n *Node) join() {
	if n.member {
		return
	}
	j := &n.joining
	// A peer's log or snapshot can tell of a replacement before any answer does.
	n.checkReplaced(n.joined[n.cfg.ID])
	grants := n.reserve()
	if grants >= n.quorum.majority {
		n.incarnation = j.wanted
	}
	if n.mustVoteFromDisk(grants) {
		n.reached("voted from disk")
		n.incarnation, n.voting = j.wanted, true
		n.voteOnBacklog()
		n.announce()
	}
	if n.incarnation != 0 && n.caughtUp && n.anyoneVotes() && n.lane(n.self()).taken() == 0 && n.host.Room() {
		n.propose(&Draft{}, Batch{Kind: Join, secret: n.cfg.Rand.Uint64() | 1})
	}
}

// anyoneVotes holds back a Join that nobody could choose yet. It would stay in
// every log until a later one was chosen, and a cluster that kept failing to
// start would fill its logs with them.
func (n *Node) anyoneVotes() bool {
	return n.voting || slices.ContainsFunc(n.peers, func(p peer) bool { return p.status.voting })
}

func (n *Node) mustVoteFromDisk(grants int) bool {
	j := &n.joining
	if n.countVoters(func(*peer) bool { return true }) >= n.quorum.majority {
		j.votersAt = n.now
	}
	// Their work is no help while one grant too few counts.
	if n.countVoters(func(p *peer) bool { return p.status.follows }) >= n.quorum.majority && grants != n.quorum.majority-1 {
		j.workingAt = n.now
	}
	if n.voting || !n.trusted || j.wanted == 0 || n.durable.reserved[n.cfg.ID] < j.wanted {
		return false
	}
	if n.cfg.Replicas == 1 {
		return true
	}
	needed := n.quorum.majority - 1
	if n.cfg.StrictStart {
		needed++
	}
	// Enough others may vote and yet be unable to reach each other, in which
	// case they need this replica just as much.
	wait := 3 * n.cfg.ElectionTimeout
	return grants >= needed && (n.now-j.votersAt > wait || n.now-j.workingAt > 10*wait)
}

// noteProgress remembers how far a peer's disk has got. A new life is logged at
// once, because a copy of a disk is most often taken between two.
func (n *Node) noteProgress(from int, p progress) {
	if !n.seen[from].less(p) {
		return
	}
	if n.seen[from].incarnation < p.incarnation && n.host.Room() {
		n.log.stateChanged = true
	}
	n.seen[from], n.log.seenChanged = p, true
}

// checkStale marks the disk if a peer remembers it further on than it is.
func (n *Node) checkStale(remembered progress) {
	earlierLife := n.incarnation == 0 || remembered.incarnation < n.incarnation
	if n.member || !n.trusted || !earlierLife || !n.joining.found.less(remembered) {
		return
	}
	n.reached("found its disk stale")
	n.mark()
}

// checkReplaced marks the disk if a life on another has come since it last voted.
func (n *Node) checkReplaced(by Incarnation) {
	own := &reserve{n.diskTag(), n.joining.found.incarnation, n.trusted}
	if n.incarnation == 0 && by.displaces(own) {
		n.reached("found its disk replaced")
		n.mark()
	}
}

// mark keeps the disk from voting until a Join has cleared it.
func (n *Node) mark() {
	n.trusted, n.voting, n.stale = false, false, true
	n.log.stateChanged = true
	n.stepDown()
	n.giveUpWanted() // a life that the disk has forgotten may have had that name
}

// admit applies a Join.
func (n *Node) admit(join *Batch) {
	id := join.Lane
	n.joined[id.Replica] = max(n.joined[id.Replica], id.Incarnation)
	n.reserved.merge(n.joined)
	if id.Replica == n.cfg.ID && id.Incarnation > n.joining.wanted {
		n.giveUpWanted()
	}
	if n.identity.Cluster == 0 {
		// Frames and the status page show the name, so it must not give the
		// seed away.
		sum := sha256.Sum256(join.encoded)
		n.identity.Cluster = binary.LittleEndian.Uint64(sum[:]) | 1
	}
	if n.identity.Seed == 0 {
		n.identity.Seed = join.secret
	}
}

// becomeMember starts full service. Whatever an earlier vote of this replica
// helped to choose lies before the Join, so it owes the past nothing.
func (n *Node) becomeMember() {
	n.member, n.voting, n.trusted = true, true, true
	n.log.stateChanged = true
	n.discardStream()
	n.recordAct(&streamDiscarded{})
	n.voteOnBacklog()
	n.announce()
}

// supersededBy stops this replica if the extension holds its successor's Join.
// It must neither accept nor apply that: the successor would not know what it
// had gone on to do.
func (n *Node) supersededBy(e *extension) bool {
	var joined incarnations
	if e.noteJoins(&joined); n.incarnation != 0 && joined[n.cfg.ID] > n.incarnation {
		n.reached("saw itself superseded")
		n.err = ErrSuperseded
	}
	return n.err != nil
}
