package session

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const (
	never      time.Duration = math.MaxInt64
	sweepEvery               = admit.SweepEvery
)

// Client is not safe for concurrent use. Every method takes now, the time
// since any fixed moment on a clock that never goes back. Inputs take effect
// at the next Flush.
type Client struct {
	config Config
	queue  *admit.Queue

	links    links
	cluster  cluster
	clock    clock
	accounts accounts
	ledger   ledger
	lines    lines
	packer   packer
	receiver receiver
	strays   strays
	retrier  retrier
	settler  settler
	hedger   hedger

	sweptAt, givenBackAt time.Duration

	out   Effects
	stats Stats
}

// New returns a client whose links are all down.
func New(config Config) *Client {
	if config.Replicas < 1 || config.Replicas > MaxReplicas {
		panic(fmt.Sprintf("session: %d replicas", config.Replicas))
	}
	c := &Client{config: config.withDefaults()}
	random := dice{rand.New(rand.NewChaCha8(config.Seed))}
	c.queue = admit.New(admit.Config{Deadline: c.config.Timeout, Bytes: c.config.MaxBytes / 2, Turn: turnCost, StartingCredit: startingCredit})
	c.links = newLinks(&c.config, random)
	c.clock = clock{links: &c.links, leapt: c.strays.noteLeap}
	c.cluster = cluster{config: &c.config, links: &c.links, random: random, believe: c.believe, leave: c.leaveCluster}
	c.accounts = accounts{config: &c.config, clock: &c.clock, queue: c.queue, random: random, stats: &c.stats, own: account{owner: command.OwnerOf("")}}
	c.ledger = ledger{queue: c.queue, stats: &c.stats}
	c.strays = strays{config: &c.config, links: &c.links, ledger: &c.ledger, lines: &c.lines, queue: c.queue}
	c.retrier = retrier{
		config: &c.config, links: &c.links, accounts: &c.accounts, ledger: &c.ledger, strays: &c.strays, queue: c.queue,
		random: random, stats: &c.stats, budget: fullBucket(budgetMost, budgetRefillEvery),
	}
	c.settler = settler{links: &c.links, accounts: &c.accounts, ledger: &c.ledger, strays: &c.strays, retrier: &c.retrier, stats: &c.stats}
	c.hedger = hedger{links: &c.links, strays: &c.strays, retrier: &c.retrier, queue: c.queue, stats: &c.stats}
	c.receiver = receiver{links: &c.links, ledger: &c.ledger, lines: &c.lines, strays: &c.strays, settler: &c.settler, clock: &c.clock, queue: c.queue}
	c.packer = packer{
		config: &c.config, links: &c.links, cluster: &c.cluster, clock: &c.clock, accounts: &c.accounts, ledger: &c.ledger, lines: &c.lines,
		hedger: &c.hedger, queue: c.queue, stats: &c.stats, pacer: newPacer(c.config.Pace),
	}
	return c
}

// Effects is what the caller must do. It is valid until the client's next call, and its Answers, Moved and Runs until the next Flush.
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
	c.links.findLaggards()
	c.hedger.hedge(now)
	c.sweep(now)
	c.retrier.mend(now)
	out.Hold = c.packer.dispatch(now)
	out.Next = min(c.links.ping(now, c.queue.Len() > 0, &out.Pings), c.nextDue(out.Hold))
	c.queue.Resume() // only a reply makes room for what was passed over, so it needs no wake-up
	c.queue.Keep()

	c.links.collect(now, out)
	c.stats.Packs += uint64(len(out.Sends))
	c.queue.Deliver(func(queued *admit.Source, replies submit.Pack) {
		out.Answers = append(out.Answers, Answer{sourceOf(queued), replies})
	})
	out.Moved, out.Runs = c.strays.moves.take()
	return out
}

// nextDue is when something other than a ping next needs attention.
func (c *Client) nextDue(hold time.Duration) time.Duration {
	next := c.hedger.nextDue()
	if !c.Idle() {
		next = min(next, c.sweptAt+sweepEvery)
	}
	if c.queue.Len() > 0 {
		next = min(next, hold)
	}
	return next
}

// sweep looks now and then for what is overdue, which is cheaper than timers when nearly all is answered before the next look.
func (c *Client) sweep(now time.Duration) {
	if now < c.sweptAt+sweepEvery {
		return
	}
	c.sweptAt = now
	c.packer.pacer.measure(now)
	c.accounts.tend(now)
	c.strays.takeOverdue(now)
	c.retrier.reviewAll(now)
	if now-c.givenBackAt >= timeouts.GiveBack {
		c.givenBackAt = now
		c.links.giveBack()
		c.lines.giveBack()
		c.strays.giveBack()
		c.accounts.giveBack()
	}
}

// Receive takes a replica's replies.
func (c *Client) Receive(now time.Duration, replica int, replies submit.Pack) {
	c.receiver.receive(now, &c.links.all[replica], replies)
}

// HearQueued takes what a replica has said, as in submit.Reporter, of the replies that Receive is about to get.
func (c *Client) HearQueued(replica int, queued time.Duration) { c.links.all[replica].queued = queued }

// HearOwnDelay takes how much of those replies' round trip was the caller's own backlog. That is no distance, and earns no credit.
func (c *Client) HearOwnDelay(delay time.Duration) { c.receiver.ownDelay = delay }

// Ready reports whether some replica is connected and says that it can serve.
func (c *Client) Ready() bool { return c.links.anyReady() }

// Verdicts counts the replies that only a working cluster gives: outcomes, and refusals for what a command names.
func (c *Client) Verdicts() uint64 { return c.ledger.verdicts }

// Idle reports whether every command submitted has been answered.
func (c *Client) Idle() bool { return c.ledger.bytes == 0 && c.queue.Len() == 0 }

// Leave says that the process is ending. From now on no command waits out an outage for longer than one that names no deadline.
func (c *Client) Leave() { c.retrier.leaving = true }

// GiveUp answers every command at the next Flush, with the truth about whether it may have run, for a caller that
// cannot wait out an outage. Those that were never sent get the refusal. A persistent one that may have run goes on.
func (c *Client) GiveUp(now time.Duration, refusal command.Reply) {
	c.GiveUpUnless(now, func(*Source) bool { return false }, refusal)
}

// GiveUpUnless is GiveUp, but spares some sources.
func (c *Client) GiveUpUnless(now time.Duration, spared func(*Source) bool, refusal command.Reply) {
	for cmd := range c.strays.takeAll {
		if !spared(cmd.source) && !(cmd.persistent && cmd.mayRun()) {
			c.retrier.fail(now, cmd)
		}
	}
	c.queue.RefuseUnless(func(queued *admit.Source) bool { return spared(sourceOf(queued)) }, refusal)
}

// Disown is GiveUp for a cluster whose state has been thrown away. Whatever a persistent command did there no longer counts, so it gets the refusal too.
func (c *Client) Disown(now time.Duration, refusal command.Reply) {
	c.GiveUp(now, refusal)
	for cmd := range c.strays.takeAll {
		c.strays.finish(now, cmd, refusal)
	}
}

// Abandon answers every command at the next Flush, for a caller that is about
// to stop. All links are taken to be down.
func (c *Client) Abandon(now time.Duration) {
	for cmd := range c.strays.takeAll {
		c.retrier.fail(now, cmd)
	}
	for i := range c.links.all {
		c.links.all[i].up = false
	}
	c.links.dropUnsent()
	c.queue.RefuseAll(replyNoReplica)
}

// Timeout is how long a command may wait whose caller names no deadline.
func (c *Client) Timeout() time.Duration { return c.config.Timeout }

// Outage is how long a deep pipeline waits while nothing at all is served.
func (c *Client) Outage() time.Duration { return c.queue.Outage() }

// dice make all that is random, so that one seed gives one run.
type dice struct{ *rand.Rand }

// jitter returns between one and one and a half times d.
func (r dice) jitter(d time.Duration) time.Duration {
	return d + time.Duration(r.Int64N(int64(d/2)+1))
}
