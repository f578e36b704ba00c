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
	// ResumeEarly lowers that to one more than a majority.
	ResumeEarly bool
	// Disk is a random number that was drawn when the folder was formatted.
	Disk uint64
	// FoundingFormat is in force from the start, if this replica's Join is the first of a new cluster.
	FoundingFormat format.Number
	// RecentTerms must be the same on all replicas. It is zero, for the constant of that name, except on the simulator's tiny disks.
	RecentTerms int
	// HashKey hashes the keys of batches that come without a description. Decoders must use the same.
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

// Node is one incarnation of a replica. It only passes messages and results between its roles.
// Each of those keeps its own state, and knows only the roles above it. Their exported methods are the Node's.
type Node struct {
	*shared

	acceptor    acceptor
	learner     learner
	fastLearner fastLearner
	coordinator
	recorder
	health
	sentry
	receiver
	proposer
	election
	membership
}

// shared is what the roles work on.
type shared struct {
	cfg   *Config
	self  *rejoin.Replica
	peers *peers
	lanes *lanes
	log   *logBuffer
	base  *base
	*timing
}

func (s *shared) ownLane() LaneID { return LaneID{s.cfg.ID, s.self.Incarnation()} }

// New returns a Node whose base is the cover. The caller replays the log into
// it, and then calls Start.
func New(config Config, cover Cover) *Node {
	n := new(Node)
	n.begin(config, cover, &logBuffer{replaying: true}, &timing{})
	return n
}

// begin makes the roles of one epoch. The log and the time outlast them.
func (n *Node) begin(config Config, cover Cover, log *logBuffer, t *timing) {
	cfg, base := &config, cover.base()
	s := &shared{cfg: cfg, base: base, log: log, peers: newPeers(cfg), lanes: newLanes(cfg, base, cover), timing: t}
	s.self = rejoin.New(rejoin.Config{
		ID: cfg.ID, Replicas: cfg.Replicas, Timeouts: cfg.Timeouts, Strict: cfg.StrictStart, ResumeEarly: cfg.ResumeEarly,
		Disk: cfg.Disk, Rand: cfg.Rand, Trace: cfg.Trace,
	}, base.joined)
	*n = Node{shared: s}
	n.acceptor = acceptor{cfg: cfg, base: base, log: log, timing: n.timing, votes: voteLog{start: 1}, promised: base.firstBallot()}
	n.learner = learner{cfg: cfg, base: base, lanes: n.lanes, known: map[uint64]*chosen{}}
	n.fastLearner = fastLearner{cfg: cfg, base: base, log: log, lanes: n.lanes}
	n.coordinator = coordinator{shared: s, voters: &n.fastLearner.voters}
	n.recorder = recorder{shared: s, acceptor: &n.acceptor}
	n.health = health{shared: s}
	n.sentry = sentry{shared: s, learner: &n.learner}
	n.receiver = receiver{shared: s, acceptor: &n.acceptor, learner: &n.learner, recorder: &n.recorder, health: &n.health, probe: &n.election.patience.probe}
	n.proposer = proposer{shared: s, health: &n.health, receiver: &n.receiver, decoder: Decoder{Commands: cfg.Commands, HashKey: cfg.HashKey}}
	n.election = election{
		shared: s, acceptor: &n.acceptor, learner: &n.learner, coordinator: &n.coordinator,
		recorder: &n.recorder, health: &n.health, receiver: &n.receiver, following: nobody,
	}
	n.membership = membership{shared: s, acceptor: &n.acceptor, recorder: &n.recorder, health: &n.health, sentry: &n.sentry, proposer: &n.proposer}
}

// Start ends the replay. logEnd is where the next group of records will go.
func (n *Node) Start(now time.Duration, logEnd uint64) {
	n.log.replaying, n.log.at, n.log.acted, n.log.promiseChanged = false, logEnd, false, false
	n.startRoles(now)
	n.log.durable = n.recorder.written()
	if !n.log.restated {
		n.recorder.Restate()
	}
}

func (n *Node) startRoles(now time.Duration) {
	n.timing.now, n.health = now, health{shared: n.shared, roomAt: now, loggingAt: now, chasingSince: now}
	n.self.Start(now, n.log.progress)
}

// Tick sets the time, and does whatever has come due. The times need only be
// measured from some fixed moment.
func (n *Node) Tick(now time.Duration) {
	n.timing.now = now
	n.peers.Tick(now, n.lanes.unsettled() > 0)
	if n.sentry.err != nil {
		return
	}
	n.health.watchLog(now, n.recorder.room(), n.log.syncing)
	n.health.watchLag(now, n.base.length, n.peers.quorumBase(n.base.length), n.cfg.Timeouts.Behind())
	n.membership.join()
	n.watchFastQuorum()
	n.election.watchCoordinator()
	n.lanes.askForMissing(now, n.peers)
	n.refetchProposal()
}

// Step takes in a peer's frame.
func (n *Node) Step(now time.Duration, from int, f *Frame) {
	if n.timing.now = now; !n.sentry.admits(from, f) {
		return
	}
	n.peers.Heard(now, from, n.peers.list[from].status.leads.ballot.round > 0)
	n.peers.list[from].base = f.witness.Base
	n.self.NoteProgress(from, f.progress, n.recorder.room())
	for _, m := range f.messages {
		n.dispatch(sender{from, f.incarnation, f.needs}, m)
	}
}

func (n *Node) dispatch(by sender, m message) {
	switch m := m.(type) {
	// The fast ballot.
	case *Batch:
		n.receiver.receive(by.id, m, false)
	case *votes:
		n.hearVotes(by, m)
	case *askWord:
		n.proposer.giveWord(by.id, m)
	case *word:
		n.coordinator.hearWord(m)
	// Classic ballots: phases 1a, 1b, 2a and 2b.
	case *prepare:
		n.election.hearPrepare(by.id, m)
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
		n.self.HearRequest(by.id, (*rejoin.Request)(m), n.recorder.room())
	case *reservations:
		n.self.HearAnswer(by.id, by.incarnation, (*rejoin.Answer)(m))
		n.election.stepDownUnlessVoting()
	}
}

// Flush acts on all that has been taken in, and fills the outboxes.
func (n *Node) Flush() {
	if n.sentry.err != nil {
		return
	}
	for _, l := range n.lanes.all {
		n.receiver.takeEarly(l)
	}
	n.membership.sendReservations()
	heartbeat := n.timing.now >= n.health.heartbeatAt
	if heartbeat {
		n.heartbeat()
	}
	if !n.self.Voting() {
		return
	}
	n.sendPromises()
	if opening := n.election.countPromises(); opening != nil {
		n.publish(opening)
	}
	n.sendVotes(heartbeat)
	n.fastLearner.readVotes(n.coordinator.leads() && !n.receiver.behind())
	n.election.patience.probe.countVotes(n.peers.Listened(), n.cfg.quorum().majority)
	if m := n.coordinator.extend(n.timing.now, n.coordinator.holders()); m != nil {
		n.publish(m)
	}
	n.coordinator.askForWords(n.tell)
	n.accept()
	n.sendAcceptance(heartbeat)
}

// Due returns when Flush next has something to do, if nothing arrives before.
func (n *Node) Due() time.Duration {
	if next := n.coordinator.nextExtensionAt(); n.timing.now < next {
		return min(n.health.heartbeatAt, next)
	}
	return n.health.heartbeatAt
}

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

// ChosenThrough is what Base will be once the owner has learned all that a majority is known to have accepted.
func (n *Node) ChosenThrough() uint64 { return max(n.base.length, n.learner.chosenThrough()) }

func assert(ok bool, format string, values ...any) {
	if !ok {
		panic("paxos: " + fmt.Sprintf(format, values...))
	}
}
