package replica

import (
	"cmp"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/call"
	"github.com/tallyhouse/tallyhouse/internal/health"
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

	admission  *quota.Admission
	draft      paxos.Draft
	proposedAt time.Duration
	vitals     vitals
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
	n.watchVitals()
	n.watchQueue()
	if n.refuseQueued() {
		return never
	}
	for len(n.waiting) > 0 {
		if due := n.proposedAt + n.BatchPace; n.now < due && n.queuedBytes < fullBatchBytes {
			return due
		}
		more := n.mayPropose()
		if more {
			more = n.proposeBatch()
		}
		if !more {
			n.shed(n.now, replyOverloaded)
			break
		}
	}
	return never
}

// mayPropose reports whether there is room for another batch.
func (n *Node) mayPropose() bool {
	return n.unlanded < maxUnlanded && n.paxos.CanPropose() && !n.logFull() && n.mayChange()
}

func (n *Node) logFull() bool { return n.uncoveredBytes() >= n.Bounds.historyBytes() }

// proposeBatch fills one batch from the waiting ports in turn. It reports false
// if the next command must wait for those in flight.
func (n *Node) proposeBatch() (more bool) {
	f, stamp := n.newFlight(), n.Stamp()
	n.admission.Begin(&f.claim, stamp)
	for more = true; more && len(n.waiting) > 0 && !n.draftFull(); {
		// A port that must wait keeps its turn, or small commands would starve a large one.
		p := n.waiting[0]
		if more = n.draftTurn(p, f) > 0; more {
			if n.waiting = n.waiting[1:]; len(p.arrivals) > 0 {
				n.waiting = append(n.waiting, p)
			}
		}
	}
	n.admission.End()
	if n.draft.Len() == 0 {
		n.recycle(f)
		return more
	}
	n.proposedAt = n.now
	n.launch(f, n.paxos.Propose(&n.draft, stamp))
	return more
}

func (n *Node) draftFull() bool {
	return n.draft.Len() == paxos.MaxBatchCommands || n.draft.Bytes() >= min(maxBatchBytes, n.Bounds.LaneBytes/4) ||
		n.unsettled.draftBytes >= n.Bounds.laneChangeBytes(n.Protocol.Replicas)/4
}

// draftTurn drafts or refuses some of a port's commands, and returns how many.
func (n *Node) draftTurn(p *Port, f *flight) (taken int) {
	for ; taken < turnCommands && len(p.arrivals) > 0 && !n.draftFull(); taken++ {
		a := p.arrivals[0]
		tag, command, rest, _ := p.queue[p.taken:a.end].Next()
		d := quota.Decision{Refusal: replyOverloaded}
		if n.now <= a.deadline {
			d = n.admission.Admit(command)
		}
		w := waiter{p, tag, a.at}
		switch {
		case d.Refusal != nil:
			n.countRefusal(d.Refusal)
			n.reply(p, tag, d.Refusal)
			w.port = nil
		case d.Propose == nil:
			return taken
		}
		if d.Propose != nil {
			n.draft.Add(d.Propose)
			n.unsettled.draftBytes += quota.MaxChangeBytes(d.Propose)
			f.waiters = append(f.waiters, w)
		}
		n.advance(p, a.end-p.taken-len(rest))
	}
	return taken
}

func (n *Node) countRefusal(refusal quota.Reply) {
	switch refusal.Code() {
	case quota.CodeOOM:
		n.Totals.oom++
	case quota.CodeTryAgain:
		n.Totals.shed++
	}
}

// refuseQueued refuses waiting commands if there is an obstacle, and reports that.
func (n *Node) refuseQueued() bool {
	obstacle, before := n.obstacle(), time.Duration(1<<63-1)
	// At the peak the slowest replica falls behind for moments. It catches up
	// once it stops proposing, so its commands wait as long as they are willing.
	if obstacle == health.Behind && n.transfer == nil && !n.history.Reading() {
		before = n.now
	}
	if obstacle != health.None {
		n.shed(before, refusals[obstacle])
	}
	return obstacle != health.None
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
