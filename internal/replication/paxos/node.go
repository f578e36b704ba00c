package paxos

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/base/tracelog"
	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
)

// Config is fixed for a Node's life.
type Config struct {
	ID, Replicas int
	// Commands says which commands conflict.
	Commands Commands
	// LaneBytes caps the unsettled batches of this replica's lane.
	LaneBytes int
	// EarlyBytes is for live batches that come while what precedes them is still being fetched.
	EarlyBytes int
	Timeouts   timeouts.Protocol
	// ExtensionPace is the least time between extensions.
	ExtensionPace time.Duration
	// StrictStart makes a quorum that relies on this disk need all the others,
	// until its Join or a call of Verify.
	StrictStart bool
	// Disk is a random number that was drawn when the folder was formatted.
	Disk uint64
	// FoundingFormat is in force from the start, if this replica's Join is the first of a new cluster.
	FoundingFormat format.Number
	// RecentTerms must be the same on all replicas. It is zero, for the constant of that name, except on the simulator's tiny disks.
	RecentTerms int
	// HashKey hashes keys for the pending set. Decoders must use the same.
	HashKey keyed.Key
	// Secret is what the cluster's secrets are made from, if its first Join is ours. Rand is not enough: timings show its numbers.
	Secret keyed.Key
	Rand   *rand.Rand
	// Trace is told whenever a rare path is taken.
	Trace tracelog.Log
}

func (c *Config) quorum() quorums { return quorumsOf(c.Replicas) }

// Capacity is how much the owner's storage can take.
type Capacity struct {
	// GroupBytes limits the records that are not sealed yet, and LogBytes those together
	// with a restatement. Beyond either, the Node takes and proposes no more batches.
	GroupBytes, LogBytes int
	// Replacing means that the owner has begun to replace its state with a peer's, or has
	// none. An acceptance is a promise to hold the whole history, so the Node makes none then.
	Replacing bool
}

// Node is one incarnation of a replica. It only passes messages and results between its
// roles, each of which keeps its own state.
type Node struct {
	cfg      *Config
	now      time.Duration
	capacity Capacity
	err      error

	// What the roles work on.
	self   *rejoin.Replica
	peers  *peers
	lanes  *lanes
	log    *logBuffer
	base   *base
	timing *timing

	proposer    proposer
	acceptor    acceptor
	coordinator coordinator
	election    election
	learner     learner
	fastLearner fastLearner

	health      health
	heartbeatAt time.Duration
	joinHeld    bool
	// joinedAt is the base that ended in this replica's Join.
	joinedAt  uint64
	testimony testimony
	detours   detours
}

// New returns a Node whose base is the cover. The caller replays the log into
// it, and then calls Start.
func New(config Config, cover Cover) *Node {
	cfg, base, log := &config, cover.base(), &logBuffer{replaying: true}
	n := &Node{cfg: cfg, base: base, log: log, peers: newPeers(cfg), lanes: newLanes(cfg, base, cover), timing: &timing{}}
	n.self = rejoin.New(rejoin.Config{
		ID: cfg.ID, Replicas: cfg.Replicas, Timeouts: cfg.Timeouts, Strict: cfg.StrictStart,
		Disk: cfg.Disk, Rand: cfg.Rand, Trace: cfg.Trace,
	}, base.joined)
	n.proposer = proposer{cfg: cfg, decoder: Decoder{Commands: cfg.Commands, HashKey: cfg.HashKey}}
	n.acceptor = acceptor{cfg: cfg, base: base, log: log, timing: n.timing, votes: voteLog{start: 1}}
	n.learner = learner{cfg: cfg, base: base, lanes: n.lanes, known: map[uint64]*chosen{}}
	n.fastLearner = fastLearner{cfg: cfg, base: base, lanes: n.lanes}
	n.coordinator = coordinator{cfg: cfg, base: base, lanes: n.lanes, peers: n.peers, timing: n.timing, voters: &n.fastLearner.voters}
	n.election = election{cfg: cfg, peers: n.peers, following: nobody}
	return n
}

// Start ends the replay. logEnd is where the next group of records will go.
func (n *Node) Start(now time.Duration, logEnd uint64) {
	n.now, n.health = now, health{roomAt: now, loggingAt: now, chasingSince: now}
	n.log.replaying, n.log.at, n.log.acted, n.log.promiseChanged = false, logEnd, false, false
	n.self.Start(now, n.log.progress)
	n.log.durable = n.written()
	if !n.log.restated {
		n.Restate()
	}
}

// Allow tells the Node its Capacity, which holds until the next call. It starts with none.
func (n *Node) Allow(c Capacity) { n.capacity = c }

// Fits reports whether a Capacity has room for another batch.
func (n *Node) Fits(c Capacity) bool {
	unsealed := n.UnsealedBytes()
	return unsealed <= c.GroupBytes && unsealed+n.RestatementBytes() <= c.LogBytes
}

func (n *Node) room() bool { return n.Fits(n.capacity) }

// Tick sets the time, and does whatever has come due. The times need only be
// measured from some fixed moment.
func (n *Node) Tick(now time.Duration) {
	n.now = now
	n.peers.Tick(now, n.lanes.unsettled() > 0)
	if n.err != nil {
		return
	}
	n.health.watchLog(now, n.room(), n.log.syncing)
	n.health.watchLag(now, n.base.length, n.peers.quorumBase(n.base.length), n.cfg.Timeouts.Behind())
	n.join()
	n.watchFastQuorum()
	n.watchCoordinator()
	n.lanes.askForMissing(now, n.peers)
	n.refetchProposal()
}

// Step takes in a peer's frame.
func (n *Node) Step(now time.Duration, from int, f *Frame) {
	if n.now = now; !n.admits(from, f) {
		return
	}
	n.peers.Heard(now, from, n.peers.list[from].status.leads.ballot.round > 0)
	n.self.NoteProgress(from, f.progress, n.room())
	for _, m := range f.messages {
		n.dispatch(sender{from, f.incarnation, f.needs}, m)
	}
}

// admits acts on a frame's header, and reports whether the rest may be used.
func (n *Node) admits(from int, f *Frame) bool {
	n.testimony.bases[from] = f.witness.Base
	if n.err != nil || !n.Believes(f.witness) || n.stopIfRewound(n.hasForgotten(from, f)) {
		return false
	}
	return true
}

func (n *Node) dispatch(by sender, m message) {
	switch m := m.(type) {
	// The fast ballot.
	case *Batch:
		n.receive(by.id, m, false)
	case *votes:
		n.hearVotes(by, m)
	case *askWord:
		n.giveWord(by.id, m)
	case *word:
		n.hearWord(m)
	// Classic ballots: phases 1a, 1b, 2a and 2b.
	case *prepare:
		n.hearPrepare(by.id, m)
	case *promise:
		n.election.hearPromise(by, m)
	case *extend:
		n.hearExtend(m)
	case *acceptance:
		n.learner.hearAcceptance(by, *m)
	// Making up for lost messages.
	case *status:
		n.hearStatus(by, m)
	case *chosen:
		n.learner.hearChosen(m)
	case *fetchBatches:
		n.lanes.serve(by.id, m, n.peers)
	case *resendVotes:
		n.acceptor.resendVotes(by.id, m.from)
	case *fetchProposal:
		n.serveProposal(by.id, m)
	// Rejoining.
	case *reserve:
		n.self.HearRequest(by.id, (*rejoin.Request)(m), n.room())
	case *reservations:
		n.self.HearAnswer(by.id, by.incarnation, (*rejoin.Answer)(m))
		n.stepDownUnlessVoting()
	}
}

// Flush acts on all that has been taken in, and fills the outboxes.
func (n *Node) Flush() {
	if n.err != nil {
		return
	}
	for _, l := range n.lanes.all {
		n.takeEarly(l)
	}
	n.sendReservations()
	heartbeat := n.now >= n.heartbeatAt
	if heartbeat {
		n.heartbeat()
	}
	if !n.self.Voting() {
		return
	}
	n.sendPromises()
	n.countPromises()
	n.sendVotes(heartbeat)
	n.fastLearner.readVotes(n.coordinator.leads() && !n.behind())
	n.election.patience.probe.countVotes(n.Listened(), n.cfg.quorum().majority)
	if m := n.coordinator.extend(n.now, n.holders()); m != nil {
		n.publish(m)
	}
	n.askForWords()
	n.accept()
	n.sendAcceptance(heartbeat)
}

// Due returns when Flush next has something to do, if nothing arrives before.
func (n *Node) Due() time.Duration {
	if next := n.coordinator.nextExtensionAt(); n.now < next {
		return min(n.heartbeatAt, next)
	}
	return n.heartbeatAt
}

// Err returns the reason why this Node has stopped, if it has.
func (n *Node) Err() error { return n.err }

// State is what a Node's owner may know of it.
type State struct {
	Incarnation rejoin.Incarnation
	Identity    Identity
	Format      format.Number
	Base        uint64
	// Member means that it has applied its Join, and may serve clients.
	Member, Voting, Coordinator, CaughtUp bool
	// FromDisk means that it votes before its Join.
	FromDisk bool
	// Verified means that its disk holds all that it ever promised, and Unverified that
	// it only seems to. A disk that is known not to is neither.
	Verified, Unverified bool
	// Led means that it is the coordinator, or in touch with one.
	Led bool
	// Stale means that its disk turned out to have been rolled back.
	Stale     bool
	Elections uint64
}

// State describes this Node.
func (n *Node) State() State {
	trusted := n.self.Standing() != rejoin.Untrusted
	return State{
		Verified: trusted && !n.self.Unverified(), Unverified: trusted && n.self.Unverified(),
		Incarnation: n.self.Incarnation(), Identity: n.base.identity, Format: n.base.format, Base: n.base.length,
		Member: n.self.Serving() && !n.log.durable.unverified, Voting: n.self.Voting(), FromDisk: n.self.Standing() == rejoin.VotingFromDisk,
		Coordinator: n.coordinator.leads(), CaughtUp: n.health.caughtUp, Led: n.election.following != nobody,
		Stale: n.self.Stale(), Elections: n.election.won,
	}
}

// Base returns the number of extensions applied.
func (n *Node) Base() uint64 { return n.base.length }

func assert(ok bool, format string, values ...any) {
	if !ok {
		panic("paxos: " + fmt.Sprintf(format, values...))
	}
}
