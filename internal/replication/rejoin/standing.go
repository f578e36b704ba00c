// Package rejoin decides when a replica that has just started may vote.
//
// Paxos assumes that an acceptor never forgets. A real disk can be empty, damaged, or restored
// from an old copy, and cannot know the last of these by itself. So every start first tries to
// join as if its disk were empty. It reserves a new [Incarnation] with a majority of the others
// (reserve.go), catches up, and proposes a Join that they choose without it. The Join is a
// barrier, so whatever its earlier incarnations helped to choose lies before it. A replica that
// has applied its Join therefore needs none of its old votes.
//
// That cannot work when too few others are voting, as after a power cut. Only then does a
// replica rely on its disk, and only if no peer has shown that the disk is out of date. Unless its
// owner has verified the disk, every quorum that relies on it then needs all the other disks too (headcount.go).
//
//	              too few others vote                   its Join is applied
//	Recovering ───────────────────────▶ VotingFromDisk ─────────────────────▶ Member
//	    │ │                                   │                               ▲   ▲
//	    │ └───────────────────────────────────┼───────────────────────────────┘   │
//	    ▼    the disk is stale or replaced    │                                   │
//	Untrusted ◀───────────────────────────────┘                                   │
//	    └─────────────────────────────────────────────────────────────────────────┘
//
// # Reserving an incarnation
//
// The others ignore a replica's earlier incarnations once they hear of a later one. So a new
// incarnation must be higher than all before it, although the disk may remember none of them.
// The starting replica therefore asks its peers to reserve the next count for it. A peer that
// does so has granted it. Any two majorities share a peer, which refuses a count that it has
// already given away, and answers with the highest that it knows.
//
// Most of reserve.go is there because those peers can lose their disks too, and because an old
// machine can come back while its replacement is starting. spec/reservations.pml is a model of
// these rules, and shows what goes wrong without each of them.
//
// A [Replica] does no I/O. Its owner carries its requests and answers, logs its [Record],
// and proposes its Join.
package rejoin

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/quorum"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/base/tracelog"
)

// Standing is how far a replica may take part.
type Standing int

const (
	// Untrusted has a disk that is empty, or has forgotten something. It may only learn.
	Untrusted Standing = iota
	// Recovering has a disk that seems sound, and waits for the others to let it in.
	Recovering
	// VotingFromDisk takes part in classic ballots, on the strength of its disk.
	VotingFromDisk
	// Member has applied its own Join. It casts clean votes, and serves clients.
	Member
)

func (s Standing) String() string {
	return [...]string{"untrusted", "recovering", "voting from disk", "member"}[s]
}

// Config is fixed for a Replica's life.
type Config struct {
	ID, Replicas int
	Timeouts     timeouts.Protocol
	// Strict makes a quorum that relies on this disk need all the others, unless the disk is verified.
	Strict bool
	// ResumeEarly lowers that to one more than a majority, which allows for one old disk and not for two.
	ResumeEarly bool
	// Disk is a random number that was drawn when the folder was formatted.
	Disk uint64
	Rand *rand.Rand
	// Trace is told whenever a rare path is taken.
	Trace tracelog.Log
}

func (c *Config) majority() int { return quorum.Majority(c.Replicas) }

// Record is what a replica must keep on its disk.
type Record struct {
	// Trusted means that the disk holds all that it ever promised.
	Trusted bool
	// Reserved holds the highest incarnation that each replica has reserved here.
	Reserved Incarnations
	// Seen holds the highest progress that each has announced.
	Seen [MaxReplicas]Progress
}

// Urgency says how soon a Record must be logged.
type Urgency int

const (
	// Unchanged means that it has been.
	Unchanged Urgency = iota
	// Eventually means that only the peers' progress has moved.
	Eventually
	// AtOnce means that somebody is waiting for it.
	AtOnce
)

// Cluster is what a starting replica needs to know of the world.
type Cluster struct {
	// Joined holds the incarnations whose Joins this replica has applied.
	Joined Incarnations
	// Voters are the other replicas that are connected and vote, and Led those of them that have a coordinator.
	Voters, Led Headcount
	// Room reports whether the log can take more.
	Room bool
}

// Replica is the standing of one incarnation, and what it remembers of the other replicas'
// incarnations.
type Replica struct {
	cfg         Config
	standing    Standing
	incarnation Incarnation
	// stale means that its disk seemed sound, until a peer showed it to be out of date.
	stale bool
	// verified means that the owner has evidence that the disk is as this replica last left it.
	verified bool
	// lost are the peers whose last word was that their disks are empty, damaged or old.
	lost Set

	// These are the Record's fields, and how soon their present values must be logged.
	reserved Incarnations
	seen     [MaxReplicas]Progress
	unlogged Urgency
	// durable is the last Record that has been synced.
	durable Record
	// owesAnswer is set for each peer whose request has not been answered.
	owesAnswer [MaxReplicas]bool

	// The rest matters only until the Join. found is the progress that the disk showed at the start.
	found  Progress
	search search
	// When a majority of the others was last seen voting, and able to choose this replica's Join.
	sawMajorityAt, sawCoordinatorAt time.Duration
}

// New returns a Replica with an empty disk. The owner Restores each Record in its log, and then calls Start.
func New(cfg Config, joined Incarnations) *Replica { return &Replica{cfg: cfg, reserved: joined} }

// Restore takes in a Record from the log.
func (r *Replica) Restore(record Record) {
	if r.standing = Untrusted; record.Trusted {
		r.standing = Recovering
	}
	r.seen = record.Seen
	r.reserved.Merge(record.Reserved)
}

// Start ends the replay. found is the last progress in the log.
func (r *Replica) Start(now time.Duration, found Progress) {
	r.found, r.sawMajorityAt, r.sawCoordinatorAt = found, now, now
	r.unlogged, r.durable = Unchanged, r.Record()
}

// Standing returns how far this replica may take part.
func (r *Replica) Standing() Standing { return r.standing }

// Voting reports whether it may promise, accept and vote.
func (r *Replica) Voting() bool { return r.standing >= VotingFromDisk }

// Member reports whether it has applied its Join.
func (r *Replica) Member() bool { return r.standing == Member }

// Serving reports whether it is a Member, and its disk is durably recorded as trusted. An
// operator who sees a rebuilt replica serve may take the next one down, so a crash must not
// undo that trust.
func (r *Replica) Serving() bool { return r.Member() && r.durable.Trusted }

// Stale reports that its disk turned out to be out of date.
func (r *Replica) Stale() bool { return r.stale }

// Incarnation returns this replica's incarnation, or zero until enough peers have reserved one.
func (r *Replica) Incarnation() Incarnation { return r.incarnation }

// Unverified reports that what this replica says may rest on a disk that was rolled back
// unnoticed. Peers cannot be relied on to notice: those who knew better may have lost
// that with their own power. So under a strict start, a quorum must still be one
// without any minority of disks that are unverified or lost, and without any one that is unverified.
func (r *Replica) Unverified() bool {
	return r.cfg.Strict && !r.verified && !r.Member() && r.cfg.Replicas > 1
}

// Proven reports that the disk could count in a bare majority of any voters. That takes evidence, or a start that is not strict.
// A lone replica does without, so it can be neither Unverified nor Proven.
func (r *Replica) Proven() bool {
	return r.trusted() && (r.verified || r.Member() || !r.cfg.Strict)
}

// Needs returns the replicas that must be in any quorum which relies on this one. That is
// nobody if it is verified, and otherwise includes itself.
func (r *Replica) Needs() Set {
	if !r.Unverified() {
		return 0
	} else if r.cfg.ResumeEarly {
		return 1 << r.cfg.ID
	}
	return Everybody(r.cfg.Replicas) &^ r.lost
}

// Lost returns the peers whose disks have forgotten something, by their own last word.
func (r *Replica) Lost() Set { return r.lost }

// NoteLost takes a peer's own word on whether its disk has forgotten something.
func (r *Replica) NoteLost(id int, lost bool) { r.lost.Put(id, lost) }

// Verify says, straight after Start, that the disk is known not to have been rolled back.
func (r *Replica) Verify() { r.verified = true }

// Doubt takes Verify back, at any time before this replica is a Member.
func (r *Replica) Doubt() { r.verified, r.unlogged = false, AtOnce }

// Distrust says, straight after Start, that it is known to have been.
func (r *Replica) Distrust() {
	if r.trusted() {
		r.cfg.Trace.Print("found its disk stale")
		r.distrust()
	}
}

// checkVerified takes in an incarnation of this replica's that others know of. If the disk does
// not know it, then a copy of the disk has run somewhere that the owner's evidence does not cover.
func (r *Replica) checkVerified(known Incarnation) {
	wanted := r.search.wanted
	rival := wanted != 0 && known.Count() == wanted.Count() && known != wanted
	if r.incarnation == 0 && (rival || known.Count() > r.reserved[r.cfg.ID].Count()) {
		r.verified = false
	}
}

func (r *Replica) trusted() bool { return r.standing != Untrusted }

func (r *Replica) become(next Standing) {
	legal := map[Standing]bool{Untrusted: r.trusted(), VotingFromDisk: r.standing == Recovering, Member: r.incarnation != 0}
	if r.Member() || !legal[next] {
		panic(fmt.Sprintf("rejoin: replica %d is %v, and cannot become %v", r.cfg.ID, r.standing, next))
	}
	r.standing = next
}

// Tick moves a starting replica along. It returns a Request to send to all peers, or nil.
func (r *Replica) Tick(now time.Duration, c Cluster) *Request {
	if r.Member() {
		return nil
	}
	// A peer's log or snapshot can tell of a replacement before any answer does.
	r.checkReplaced(c.Joined[r.cfg.ID])
	request := r.reserve(now, c)
	grants := r.countGrants()
	if r.sufficeAlone(grants) {
		r.incarnation = r.search.wanted
	}
	r.watchOthers(now, c, grants)
	if r.mustVoteFromDisk(now, grants) {
		r.cfg.Trace.Print("voted from disk")
		r.incarnation = r.search.wanted
		r.become(VotingFromDisk)
	}
	return request
}

// watchOthers notes whether the others could let this replica in without its vote.
func (r *Replica) watchOthers(now time.Duration, c Cluster, grants Headcount) {
	if c.Voters.Reaches(r.cfg.majority()) {
		r.sawMajorityAt = now
	}
	// With one grant too few this replica cannot propose its Join, however well the
	// others are working. So their progress is then no reason to keep waiting.
	if oneShort := r.sufficeWithOwnDisk(grants) && !r.sufficeAlone(grants); c.Led.Reaches(r.cfg.majority()) && !oneShort {
		r.sawCoordinatorAt = now
	}
}

// mustVoteFromDisk says yes only if the others cannot let this replica in, since its disk may be stale.
func (r *Replica) mustVoteFromDisk(now time.Duration, grants Headcount) bool {
	if r.standing != Recovering || r.search.wanted == 0 || r.durable.Reserved[r.cfg.ID] < r.search.wanted {
		return false
	}
	tooFewVoters := now-r.sawMajorityAt > r.cfg.Timeouts.MajorityAbsent()
	if r.cfg.Replicas == 1 { // its disk may be an old copy, or a new one, and then its fellows need time to call
		return tooFewVoters || r.verified && r.found.Incarnation != 0
	}
	// Enough others may vote and yet be unable to reach each other.
	noCoordinator := now-r.sawCoordinatorAt > r.cfg.Timeouts.MajorityLeaderless()
	return r.sufficeWithOwnDisk(grants) && (tooFewVoters || noCoordinator)
}

// NoteJoin says that the Join of some replica's incarnation has been applied.
func (r *Replica) NoteJoin(id int, joined Incarnation) {
	if id == r.cfg.ID {
		r.checkVerified(joined)
	}
	r.reserved[id] = max(r.reserved[id], joined)
	if id == r.cfg.ID && joined > r.search.wanted {
		r.giveUpWanted()
	}
}

// BecomeMember says that this incarnation's own Join has been applied.
func (r *Replica) BecomeMember() {
	r.become(Member)
	r.unlogged = AtOnce
}

// Seed makes a Member of a replica that has been given an incarnation, and has not used it before.
func (r *Replica) Seed(given Incarnation) {
	r.incarnation = given
	r.BecomeMember()
}

// NoteProgress remembers how far a peer's disk has got. That a peer has restarted is logged at
// once, if there is room, because a copy of a disk is most often taken while its replica is
// down.
func (r *Replica) NoteProgress(from int, p Progress, room bool) {
	if !r.seen[from].Less(p) {
		return
	}
	if r.seen[from].Incarnation < p.Incarnation && room {
		r.unlogged = AtOnce
	}
	r.seen[from], r.unlogged = p, max(r.unlogged, Eventually)
}

// Seen returns how far a peer's disk is remembered to have got, for it to check itself against.
func (r *Replica) Seen(id int) Progress { return r.seen[id] }

// CheckStale takes in how far a peer remembers this replica's disk to have got. If the disk
// showed less at the start, it has been rolled back, and is no longer trusted.
func (r *Replica) CheckStale(remembered Progress) {
	earlierIncarnation := r.incarnation == 0 || remembered.Incarnation < r.incarnation
	if !r.Member() && r.trusted() && earlierIncarnation && r.found.Less(remembered) {
		r.cfg.Trace.Print("found its disk stale")
		r.distrust()
	}
}

// Outlived says that the cluster has gone on to other voters, and that the disk should have known.
func (r *Replica) Outlived() {
	if r.trusted() {
		r.cfg.Trace.Print("found its disk stale")
		r.distrust()
	}
}

// checkReplaced distrusts the disk if this replica's id has started on another disk since this
// one last voted. This disk then lacks whatever the other has promised and accepted.
func (r *Replica) checkReplaced(by Incarnation) {
	own := &Request{r.diskTag(), r.found.Incarnation, r.trusted()}
	if r.incarnation == 0 && by.displaces(own) {
		r.cfg.Trace.Print("found its disk replaced")
		r.distrust()
	}
}

func (r *Replica) distrust() {
	r.become(Untrusted)
	r.stale, r.unlogged = true, AtOnce
	r.giveUpWanted() // an incarnation that the disk has forgotten may have had that number
}

// Record returns what must be kept.
func (r *Replica) Record() Record { return Record{r.trusted(), r.reserved, r.seen} }

// Unlogged says how soon the Record must be logged.
func (r *Replica) Unlogged() Urgency { return r.unlogged }

// Logged says that the present Record is on its way to the disk.
func (r *Replica) Logged() { r.unlogged = Unchanged }

// Synced says that an earlier Record has got there.
func (r *Replica) Synced(record Record) { r.durable = record }
