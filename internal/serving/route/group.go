package route

import (
	"math"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/session"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

const (
	never time.Duration = math.MaxInt64
	// downTrips is how many of its usual round trips a distant group may be silent for.
	downTrips = 8
	// downElections is the same for an election timeout that an operator has set.
	downElections = 3
	// prober has turns of its own in the queue. No user's name has a space.
	prober = "the router"
)

var probe = submit.Pack(nil).Append(0, []byte(command.DoNothing))

// condition is what a group's silence has come to.
type condition uint8

const (
	answering condition = iota
	// A stalled group keeps only the commands of deep pipelines that name no deadline, as one cluster would.
	stalled
	// A gone one has outlasted their patience too.
	gone
)

// Group is the way to one group.
//
// Replies on a Redis connection come in order, so a command that waited out one group's outage would hold up
// those for all the others. So a group that owes answers and gives none for timeouts.GroupDown is down: what it
// owes is given up, and new commands are refused at once. Probes tell that from a slow script, and find when it is back.
type Group struct {
	client    *session.Client
	index     int
	addresses []string
	// store is the Router's.
	store string
	// said is the last word of each replica, and claim that of the cluster which the client uses.
	said  []word
	claim slot.Claim
	// member is who it was when it was last heard, and successions its part of the View's.
	member      session.Member
	successions int
	// hasSucceeded means that the Router has known another cluster in its place.
	hasSucceeded bool
	// mixed means that its addresses are those of several groups, and none has most of them.
	mixed bool
	// replaced means that it was given, and its parent has since handed its slots to another child.
	replaced bool
	// changed means that the Router must make its view again.
	changed bool

	plans plansSeen

	kin

	pack       submit.Pack
	next, hold time.Duration

	election  time.Duration // as its replicas last told
	condition condition
	// silence is for how long it has owed an answer, as of lookedAt.
	silence, lookedAt time.Duration
	verdicts          uint64
	probes            session.Source
	probeAt           time.Duration // never while one is unanswered
	probedAt          time.Duration
	slowness          slowness
	refused           uint64
}

// NewGroup takes the words by which errors name the group.
func NewGroup(who string, config session.Config) *Group {
	return &Group{client: session.New(config), addresses: config.Addresses, said: make([]word, config.Replicas), claim: slot.Claim{Who: who}}
}

// Client is for questions.
func (g *Group) Client() *session.Client { return g.client }

// Input is for calls that the next Flush must act on.
func (g *Group) Input() *session.Client {
	g.next = 0
	return g.client
}

// IsReplica reports that a link is known to lead to a replica of a group. An edge may bear the same name, and answers for the whole store.
func (g *Group) IsReplica(replica int) bool { return g.said[replica].ownership.VersionOrZero() > 0 }

// Down reports whether gateways' commands for the group are being refused.
func (g *Group) Down() bool { return g.condition != answering }

// Refused counts the commands that came while it was down.
func (g *Group) Refused() uint64 { return g.refused }

// Ownership is nil until the group has been heard, and for a cluster that is no group.
func (g *Group) Ownership() *slot.Ownership { return g.claim.Ownership }

func (g *Group) serves() bool { return g.inUse() && g.isKnown() && !g.Down() }

func (g *Group) flush(now time.Duration, watched bool) *session.Effects {
	if watched {
		g.watch(now)
	}
	out := g.client.Flush(now)
	if g.next, g.hold = out.Next, out.Hold; watched && (g.owes() || g.slowness.isSuspected()) {
		g.next = min(g.next, now+timeouts.OutageLook)
	}
	return out
}

func (g *Group) owes() bool { return g.Down() || !g.client.Idle() || !g.client.Ready() }

// watch counts little of a long time between two looks, since it is then this process that did not run.
func (g *Group) watch(now time.Duration) {
	g.silence, g.lookedAt = g.silence+min(now-g.lookedAt, 2*timeouts.OutageLook), now
	if verdicts := g.client.Verdicts(); verdicts != g.verdicts || !g.owes() {
		g.plans.suspect = g.plans.suspect || g.Down() // it has had no part in what was levelled meanwhile
		g.verdicts, g.silence, g.condition = verdicts, 0, answering
	}
	if g.silence < timeouts.GroupProbe && !g.slowness.isSuspected() {
		return
	}
	if !g.Down() && g.silence > timeouts.GroupDown+downElections*g.election && g.silence > g.longestTrip(now) {
		g.condition, g.changed = stalled, !g.claim.Heard || g.changed
	}
	if g.condition == stalled {
		if g.silence > g.client.Outage() {
			g.condition = gone
		}
		g.client.GiveUpUnless(now, g.spares, command.GroupDown)
	}
	g.Probe(now)
}

// longestTrip is the longest silence that the group's distance or pace explains.
func (g *Group) longestTrip(now time.Duration) time.Duration {
	return max(downTrips*g.client.Stats(now).RoundTrip, min(g.slowness.excuse(), g.client.Outage()))
}

// keeps reports that a source's commands may wait although the group is down. It must have been a
// loader all through the silence, since that makes a busy gateway's backlog look like a deep pipeline too.
// Nothing waits for a group whose plans may be old, since nobody would compare them first.
func (g *Group) keeps(s *Source) bool {
	return g.condition == stalled && s.hurriedUntil <= g.lookedAt-g.silence && !g.needsWitness()
}

func (g *Group) spares(queue *session.Source) bool {
	s, ok := queue.Owner.(*Source)
	return !ok || g.keeps(s) // the probes have no owner
}

// Probe has the group show that it works, unless it is doing so already.
func (g *Group) Probe(now time.Duration) {
	if now >= g.probeAt && g.client.Ready() {
		g.probeAt = never
		g.probedAt = now
		g.Input().Submit(now, &g.probes, probe, submit.Terms{User: prober})
	}
}

// probed takes any reply to a probe. One that shows the group to work has counted as a verdict.
func (g *Group) probed(now time.Duration, reply command.Reply) {
	g.probeAt = now + timeouts.OutageLook
	g.slowness.note(now-g.probedAt, reply.Code() == 0)
}
