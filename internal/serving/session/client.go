// Package session gets commands to the cluster and their answers back, at
// most once each, whichever replicas fail. It is all the logic of an edge and
// of the Go client, with no I/O, clock or goroutine: commands, replies, link
// events and the time go in, and [Client.Flush] returns what to send.
//
// A command passes through these stages, one to a file:
//
//   - queue.go: it waits in an [admit.Queue], which refuses it, before it costs
//     a replica anything, if it cannot be answered in time.
//   - send.go: when credit and the pace allow, it leaves in a pack. Each pack
//     goes to one replica, the healthy ones in turn, and by distance.go the near
//     ones if there are any. A script goes to its key's replica instead (home.go).
//   - session.go: on its way out a write is given a number in a client session.
//     The state machine runs each number once, so copies are harmless.
//   - chain.go: if its source wants order, it names the commands that must run before it.
//   - dates.go: a try with an id or a hold is dated too, by the cluster's time when it came.
//   - guests.go: on an edge, a user who needs more than a little has sessions, and a part of the links, of its own.
//   - link.go, hedge.go: if its replica goes quiet while others answer, a copy
//     goes to one of those, under a budget.
//   - probation.go: such a replica gets only spare copies until it is prompt again.
//   - reply.go, retry.go: the first outcome wins. A refusal is passed up only
//     if no copy can have run or still run. Otherwise the client keeps trying
//     until its deadline, and then says UNKNOWN.
//   - withdraw.go: if the refusal would only be repeated, the client has the replicas settle whether a copy ran.
//   - moved.go: a command whose slot has gone to another group is handed back.
//   - cluster.go, copies.go: only the cluster that most of the addresses lead to is used at all.
//   - ready.go: if writes do nothing but fail, the client says that it is not ready.
//
// Outside a chain the client does not order commands, not even those of one source: a copy may
// overtake anything. A caller that needs two commands in order waits for the
// first one's answer. After that no copy of it can run again.
//
// A link may lose, delay and reorder packs, and repeat replies. It must not
// deliver a pack of commands twice: one delivery might be refused while the
// other runs.
package session

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Config tunes a client. Only Replicas and Seed are required.
type Config struct {
	Replicas int
	// Addresses, if given, let clients agree on which replica is which, in whatever order they list them.
	Addresses []string
	// Seed drives jitter and the ids of client sessions. No two clients of a
	// cluster may share one, or they would be given each other's replies.
	Seed [32]byte

	// Timeout is how long a command may wait for a replica that will take it,
	// unless it was submitted with its own. The default is 1 s.
	Timeout time.Duration
	// Deadline is how long after it was first sent a command is given up as
	// UNKNOWN. The default is 5 s, and the most 20 s.
	Deadline time.Duration
	// MinHedgeDelay is the least time a replica is given to answer before its
	// commands go to another.
	MinHedgeDelay time.Duration
	// Pace is the least mean time between packs when busy. A long round trip
	// stretches it.
	Pace time.Duration
	// MaxBytes bounds the memory of unanswered commands. The default is 32 MiB.
	MaxBytes int
	// SessionLife is how long an idle client session is still used. The default
	// is half the state machine's horizon; tests of expired sessions set it beyond.
	SessionLife time.Duration
	// Cluster, if not zero, is the name of the only cluster to use, however few addresses lead to it.
	Cluster uint64
	// HasUsers says that commands come from users who must not be able to hurt each other.
	HasUsers bool
}

// DefaultPace is used if Config.Pace is zero.
const DefaultPace = 250 * time.Microsecond

func (c Config) withDefaults() Config {
	c.Timeout = positiveOr(c.Timeout, timeouts.DefaultDeadline)
	c.Deadline = min(positiveOr(c.Deadline, timeouts.DefaultOutcome), timeouts.LongestOutcome)
	c.MinHedgeDelay = min(max(positiveOr(c.MinHedgeDelay, timeouts.DefaultHedge), timeouts.LeastHedge), timeouts.LongestOutcome)
	c.Pace = positiveOr(c.Pace, DefaultPace)
	c.MaxBytes = positiveOr(c.MaxBytes, 32<<20)
	c.SessionLife = positiveOr(c.SessionLife, defaultSessionLife)
	return c
}

func positiveOr[T ~int | ~int64](value, fallback T) T {
	if value > 0 {
		return value
	}
	return fallback
}

// MaxReplicas is the most links that a client can have.
const MaxReplicas = 64

// Client is not safe for concurrent use. Every method takes now, the time
// since any fixed moment on a clock that never goes back. Inputs take effect
// at the next Flush.
type Client struct {
	leaving bool // see Leave

	config Config
	random *rand.Rand

	queue       *admit.Queue
	flying      []ref // sent commands; some are answered already
	heldBytes   int   // of those that are not
	runnerBytes int   // of those among them that may wait in a runner
	spare       *pending
	longBytes   int // the capacity of all bodies beyond shortBody, spare or not
	sweptAt     time.Duration
	verdicts    uint64
	givenBackAt time.Duration

	// No command needs a look before reviewAt. flying is also tidied once it has reviewAtLength.
	reviewAt       time.Duration
	reviewAtLength int
	// wayOpened means that a link has become ready since the last review. Commands that had nowhere to go need wait no longer.
	wayOpened bool

	pace      bucket
	gathering gathering
	budget    bucket
	trip      roundTrip

	links   []link
	turn    int           // the link that wins a tie
	readyAt time.Duration // when a link was last seen ready

	// cluster is the one in use, and heardName means that some link has named one.
	cluster   uint64
	heardName bool
	copies    []*storeCopy
	// succeededAt is when another cluster last took the place of the first.
	firstCluster uint64
	succeededAt  time.Duration

	failures failures
	moves    moves

	own         account
	guests      guests
	clockAtZero time.Time     // the cluster's time when now was 0
	withheld    time.Duration // of the lead of the link that told it
	clockSince  time.Duration // when that was first heard
	readings    readings
	skews       Skews
	scratch     []byte
	linking     linking

	out   Effects
	stats Stats
}

// New returns a client whose links are all down.
func New(config Config) *Client {
	if config.Replicas < 1 || config.Replicas > MaxReplicas {
		panic(fmt.Sprintf("session: %d replicas", config.Replicas))
	}
	config = config.withDefaults()
	c := &Client{
		config: config,
		own:    account{owner: command.OwnerOf("")},
		random: rand.New(rand.NewChaCha8(config.Seed)),
		pace:   fullBucket(paceBurst, config.Pace),
		budget: fullBucket(budgetMost, budgetRefillEvery),
		trip:   roundTrip{mean: config.MinHedgeDelay / 5},
		queue:  admit.New(admit.Config{Deadline: config.Timeout, Bytes: config.MaxBytes / 2, Turn: 1, StartingCredit: startingCredit}),
		links:  make([]link, config.Replicas, min(config.Replicas+learnedLinks, MaxReplicas)),
	}
	for i := range c.links {
		c.links[i].replica, c.links[i].name = i, uint64(i)
		if i < len(config.Addresses) {
			c.links[i].name = xxh3.HashString(config.Addresses[i])
		}
		c.links[i].outgoing.Replica, c.links[i].listed = i, true
	}
	c.gathering.takes = 2 * mostStretch * config.Pace // until it is known to be busy
	c.turn = c.random.IntN(config.Replicas)
	return c
}

// Effects is what the caller must do. It is valid until the client's next call.
type Effects struct {
	// Questions names the replicas to ping before the Sends go to them.
	Questions []int
	Sends     []Send
	Pings     []int // replicas to ask for a Pong
	Answers   []Answer
	Moved     []Moved
	Runs      []Run
	// Next is when to call Flush again, if no input comes first.
	Next time.Duration
	// Hold is a time before which new commands would only wait for the pace or
	// for credit, so that the caller need not hurry to submit them.
	Hold time.Duration
}

// Send is a pack of commands for one replica. Its replies go to Receive.
type Send struct {
	Replica int
	// For and Date are as in submit.Terms.
	For      command.Owner
	Date     command.Time
	Commands submit.Pack
	Timeout  time.Duration
}

// Answer is a pack of replies for one source.
type Answer struct {
	Source  *Source
	Replies submit.Pack
}

// Flush does all that is due. Call it after any run of inputs, and at Next.
func (c *Client) Flush(now time.Duration) *Effects {
	out := &c.out
	out.Questions, out.Sends, out.Pings, out.Answers = out.Questions[:0], out.Sends[:0], out.Pings[:0], out.Answers[:0]

	c.tendQueue(now)
	c.hedge(now)
	c.sweep(now)
	out.Hold = c.dispatch(now)
	out.Next = min(c.ping(now), c.nextDue(out.Hold))
	c.queue.Resume() // only a reply makes room for what was passed over, so it needs no wake-up
	c.collect(now)
	out.Moved, c.moves.list = c.moves.list, nil
	out.Runs, c.moves.runs = c.moves.runs, nil
	return out
}

// nextDue is when something other than a ping next needs attention.
func (c *Client) nextDue(hold time.Duration) time.Duration {
	next := never
	if !c.Idle() {
		next = c.sweptAt + sweepEvery
	}
	if c.queue.Len() > 0 {
		next = min(next, hold)
	}
	for i := range c.links {
		if since, ok := c.links[i].waitingSince(); ok {
			next = min(next, since+c.suspectAfter())
		}
		next = min(next, c.links[i].hedgeAt)
	}
	return next
}

// collect moves what has piled up in links and sources into the effects.
func (c *Client) collect(now time.Duration) {
	for i := range c.links {
		l := &c.links[i]
		if l.carriesID {
			c.out.Questions = append(c.out.Questions, i)
			l.distance.pinged(now)
		}
		if len(l.outgoing.Commands) > 0 {
			c.out.Sends = append(c.out.Sends, l.outgoing)
		}
		c.out.Sends = append(c.out.Sends, l.named...)
		l.emptyOutgoing()
	}
	c.stats.Packs += uint64(len(c.out.Sends))
	c.queue.Deliver(func(source *Source, replies submit.Pack) {
		c.out.Answers = append(c.out.Answers, Answer{source, replies})
	})
}

// Ready reports whether some replica is connected and says that it can serve.
func (c *Client) Ready() bool {
	for i := range c.links {
		if c.links[i].up && c.links[i].ready {
			return true
		}
	}
	return false
}

// Verdicts counts the replies that only a working cluster gives: outcomes, and refusals for what a command names.
func (c *Client) Verdicts() uint64 { return c.verdicts }

// Idle reports whether every command submitted has been answered.
func (c *Client) Idle() bool { return c.heldBytes == 0 && c.queue.Len() == 0 }

// Clock is the cluster's time, or zero if no replica has been ready yet.
func (c *Client) Clock(now time.Duration) time.Time {
	if c.clockAtZero.IsZero() {
		return time.Time{}
	}
	return c.clockAtZero.Add(now)
}

// jitter returns between one and one and a half times d.
func (c *Client) jitter(d time.Duration) time.Duration {
	return d + time.Duration(c.random.Int64N(int64(d/2)+1))
}
