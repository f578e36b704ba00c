package replica

import (
	"bytes"
	"cmp"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/call"
	"github.com/tallyhouse/tallyhouse/internal/paxos"
	"github.com/tallyhouse/tallyhouse/internal/quota"
)

const (
	// turnCommands is how many commands one port adds to a batch before the
	// next port has its turn.
	turnCommands = 32
	// fullBatchBytes of queued commands are sent without waiting for the pace.
	fullBatchBytes = 8 * kib
	maxBatchBytes  = 32 * kib
)

var (
	replyLoading    = quota.AppendError(nil, quota.CodeLoading, "this replica is catching up")
	replyBehind     = quota.AppendError(nil, quota.CodeLoading, "this replica has fallen behind the others")
	replyNoMajority = quota.AppendError(nil, quota.CodeClusterDown, "this replica cannot reach a majority")
	replyDraining   = quota.AppendError(nil, quota.CodeLoading, "this replica is shutting down")
	replyOverloaded = quota.AppendError(nil, quota.CodeTryAgain, "this replica is overloaded")
	replyOOM        = quota.AppendError(nil, quota.CodeOOM, "the configured bound has no room for anything new")
	replyUnknown    = quota.AppendError(nil, quota.CodeUnknown, "no outcome in time; the command may still take effect, at most once")
)

// intake holds the commands that wait for room in the lane.
type intake struct {
	// waiting lists the ports that have commands, in the order of their turns.
	waiting     []*Port
	queuedBytes int
	// answered lists the ports that have replies to deliver.
	answered []*Port
	spares   spares
	storm    storm

	draft      paxos.Draft
	proposedAt time.Duration
	majorityAt time.Duration
	draining   bool
}

// Submit queues valid commands, as in call.Port.
func (n *Node) Submit(p *Port, commands call.Pack, patience time.Duration) {
	// Past half the limit, only ports with less than their share may add more.
	half, queued := n.Bounds.QueueBytes/2, len(p.queue)-p.taken
	if n.queuedBytes > 2*half || n.queuedBytes > half && queued > half/len(n.waiting) {
		n.refuse(p, commands, replyOverloaded)
		return
	}
	now := n.env.Now()
	n.enqueue(p, commands, arrival{at: now, deadline: now + cmp.Or(patience, n.Patience), direct: patience == 0})
}

// obstacle returns the refusal that every new command gets now, if any.
func (n *Node) obstacle() quota.Reply {
	if n.draining {
		return replyDraining
	}
	if n.err != nil || n.paxos == nil {
		return replyLoading
	}
	switch state := n.paxos.State(); {
	case !state.Member || !n.knowsTime():
		return replyLoading
	case !state.CaughtUp:
		return replyBehind
	case n.paxos.HasMajority():
		n.majorityAt = n.now
	case n.now-n.majorityAt > 2*n.Protocol.Heartbeat:
		return replyNoMajority
	}
	return nil
}

// Ready reports whether the Node would propose a new command.
func (n *Node) Ready() bool { return n.obstacle() == nil }

// Drain refuses new commands, and hands coordination to another replica.
func (n *Node) Drain() {
	n.draining = true
	if n.paxos != nil && n.Protocol.Replicas > 1 {
		n.paxos.Resign()
	}
}

// proposeQueued sends the batches that are due, and returns when the next is.
func (n *Node) proposeQueued() (next time.Duration) {
	never := n.now + time.Hour
	n.watchQueue()
	if n.refuseQueued() {
		return never
	}
	for len(n.waiting) > 0 {
		if due := n.proposedAt + n.BatchPace; n.now < due && n.queuedBytes < fullBatchBytes {
			return due
		}
		if !n.mayFly() || !n.paxos.CanPropose() || n.uncoveredBytes() >= n.Bounds.historyBytes() {
			n.shed(n.now, replyOverloaded)
			break
		}
		n.proposeBatch()
	}
	return never
}

// proposeBatch fills one batch from the waiting ports in turn.
func (n *Node) proposeBatch() {
	f := n.newFlight()
	for len(n.waiting) > 0 && !n.draftFull(f) {
		p := n.waiting[0]
		n.waiting = n.waiting[1:]
		for i := 0; i < turnCommands && len(p.arrivals) > 0 && !n.draftFull(f); i++ {
			n.draftNext(p, f)
		}
		if len(p.arrivals) > 0 {
			n.waiting = append(n.waiting, p)
		}
	}
	if n.draft.Len() > 0 {
		n.proposedAt = n.now
		n.launch(f, n.paxos.Propose(&n.draft, n.Stamp()))
	}
}

func (n *Node) draftFull(f *flight) bool {
	return n.draft.Len() == paxos.MaxBatchCommands ||
		n.draft.Bytes() >= min(maxBatchBytes, n.Bounds.LaneBytes/4) ||
		f.growthBytes > 0 && n.growthBytes+f.growthBytes >= n.Bounds.growthBytes(n.Protocol.Replicas)
}

func (n *Node) draftNext(p *Port, f *flight) {
	a := p.arrivals[0]
	tag, command, rest, _ := p.queue[p.taken:a.end].Next()
	switch {
	case n.now > a.deadline:
		n.Totals.shed++
		n.reply(p, tag, replyOverloaded)
	case !n.machine.Admit(command):
		// Refused here because a refusal inside the state machine would depend
		// on the order of commands that are meant to commute.
		n.reply(p, tag, n.noRoom(command))
	default:
		n.draft.Add(command)
		f.waiters = append(f.waiters, waiter{p, tag, a.at})
		f.growthBytes += quota.MaxGrowthBytes(command)
	}
	n.advance(p, a.end-p.taken-len(rest))
}

// noRoom keeps OOM, which nobody retries, for a lack of room that will last.
func (n *Node) noRoom(command quota.Command) quota.Reply {
	if n.machine.Greedy(command) {
		n.Totals.shed++
		return replyOverloaded
	}
	n.Totals.oom++
	return replyOOM
}

// refuseQueued refuses waiting commands if there is an obstacle, and reports that.
func (n *Node) refuseQueued() bool {
	refusal, before := n.obstacle(), time.Duration(1<<63-1)
	// At the peak the slowest replica falls behind for moments. It catches up
	// once it stops proposing, so its commands wait as long as they are willing.
	if bytes.Equal(refusal, replyBehind) && n.transfer == nil && n.ticket == 0 {
		before = n.now
	}
	if refusal != nil {
		n.shed(before, refusal)
	}
	return refusal != nil
}

// shed refuses the waiting commands whose deadline is before the given time.
func (n *Node) shed(before time.Duration, refusal quota.Reply) {
	n.shedIf(refusal, func(a arrival) bool { return a.deadline < before })
}

// shedIf refuses commands from the front of each port's queue.
func (n *Node) shedIf(refusal quota.Reply, tooOld func(arrival) bool) {
	still := n.waiting[:0]
	for _, p := range n.waiting {
		for len(p.arrivals) > 0 && tooOld(p.arrivals[0]) {
			late := p.queue[p.taken:p.arrivals[0].end]
			n.refuse(p, late, refusal)
			n.advance(p, len(late))
		}
		if len(p.arrivals) > 0 {
			still = append(still, p)
		}
	}
	n.waiting = still
}

func (n *Node) refuse(p *Port, commands call.Pack, refusal quota.Reply) {
	for tag, _, rest, ok := commands.Next(); ok; tag, _, rest, ok = rest.Next() {
		n.Totals.shed++
		n.reply(p, tag, refusal)
	}
}
