package propose

import (
	"bytes"

	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/eval"
)

// turnAway answers a command if the machine would only refuse it, which spares the log and the runner.
func (in *intake) turnAway(c *admit.Command) (turnedAway bool) {
	cmd, source, tag, cost := command.Command(c.Body), c.Source, c.Tag, c.Cost
	refusal := in.host.Ownership().Refusal(cmd)
	switch {
	case refusal == nil, eval.IsGlanceWithin(in.host.Ownership(), in.paxos.Format(), cmd):
		return false
	case cmd.Kind() != command.KindNumbered && cmd.Kind() != command.KindOnce:
		in.queue.Reply(source, tag, refusal)
	case !in.host.Ownership().IsGroup():
		return false // the rule may be lifted before another copy comes, so its session must remember the refusal
	default:
		cmd, reply := bytes.Clone(cmd), refusal
		in.queue.Fly(cost)
		in.executor.Do(func(m *quota.Machine) { reply = m.Applier.RememberedOr(cmd, reply) }, func() {
			if in.queue.Fly(-cost); in.host.Ended() {
				reply = replyLoading // the machine may be what is wrong
			}
			in.queue.Reply(source, tag, reply)
		})
	}
	in.queue.Served(cost)
	return true
}
