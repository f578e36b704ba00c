package replica

import (
	"bytes"

	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/executor"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// place is the cluster's slots as of the last barrier. The machine has the same, once it has done what it has been given.
type place struct {
	*life
	executor  *executor.Executor
	ownership *slot.Ownership
	encoded   string
	// knownAt is a base at which it was in force. unapplied counts the changes that the machine has yet to make.
	knownAt   uint64
	unapplied int
}

// adopt takes what a barrier has left in force.
func (p *place) adopt(encoded string, base uint64) (changed bool) {
	if encoded == p.encoded {
		return false
	}
	ownership, err := slot.ParseOwnership(encoded)
	if err != nil {
		p.stop(err)
		return false
	}
	p.ownership, p.encoded, p.knownAt, p.unapplied = ownership, encoded, base, p.unapplied+1
	p.publish()
	p.executor.Do(func(m *quota.Machine) { m.SetOwnership(ownership) }, func() { p.unapplied-- })
	if p.standing != replaying {
		p.Log.Info("a step of a split is in force", "stage", ownership.Stage(), "slots", ownership.Slots())
		p.trace.Print("became " + string(ownership.Stage()))
	}
	return true
}

func (p *place) publish() {
	if p.slotsChanged != nil {
		p.slotsChanged()
	}
}

// turnAway takes a command from the queue if the machine would only refuse it, which spares the log and the runner.
func (in *intake) turnAway(c *admit.Command) (turnedAway bool) {
	cmd, source, tag, cost := command.Command(c.Body), c.Source, c.Tag, c.Cost
	refusal := in.place.ownership.Refusal(cmd)
	switch {
	case refusal == nil, quota.IsGlanceWithin(in.place.ownership, in.paxos.Format(), cmd):
		return false
	case cmd.Kind() != command.KindNumbered && cmd.Kind() != command.KindOnce:
		in.queue.Reply(source, tag, refusal)
	case !in.place.ownership.IsGroup():
		return false // the rule may be lifted before another copy comes, so its session must remember the refusal
	default:
		cmd, reply := bytes.Clone(cmd), refusal
		in.queue.Fly(cost)
		in.executor.Do(func(m *quota.Machine) { reply = m.RememberedOr(cmd, reply) }, func() {
			if in.queue.Fly(-cost); in.err != nil {
				reply = replyLoading // the machine may be what is wrong
			}
			in.queue.Reply(source, tag, reply)
		})
	}
	in.queue.Served(cost)
	in.queue.Take()
	return true
}
