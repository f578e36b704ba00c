package sim

import (
	"log/slog"

	"github.com/tallyhouse/tallyhouse/internal/base/tracelog"
	"github.com/tallyhouse/tallyhouse/internal/base/tracelog/tracelogtest"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
)

// An observer follows the history that one Node learns. Package tracelog says what each event means.
type observer interface {
	resumed(base uint64)
	applying(c paxos.Chosen, fast bool)
	passed(base uint64, barrier paxos.Barrier)
	cutting(base uint64)
	merged(base, digest uint64)
	drafted(call, commit command.Command)
}

// logger returns the process's log. The simulator reads its trace, and the rest is narrated.
func (p *process) logger() *slog.Logger {
	narration := slog.DiscardHandler
	if p.w.trace != nil {
		narration = slog.NewTextHandler(p.w.trace, &slog.HandlerOptions{ReplaceAttr: withoutTime}).WithAttrs([]slog.Attr{slog.Int("replica", p.id)})
	}
	return tracelogtest.Logger(p.observe, narration)
}

func withoutTime(_ []string, a slog.Attr) slog.Attr {
	if a.Key == slog.TimeKey {
		return slog.Attr{}
	}
	return a
}

// observe takes a line of the replica's trace, at the moment at which it is written.
func (p *process) observe(message string, values []any) {
	if p.bug != nil {
		p.bug(message, values)
	}
	if p.w.unobserved && message != tracelog.Panicked {
		return
	}
	switch message {
	case tracelog.Founded:
		p.learner.branchOff(values[0].(uint64))
		p.reach(message)
	case tracelog.Resumed:
		p.learner.belongTo(values[1].(uint64))
		p.observer.resumed(values[0].(uint64))
	case tracelog.Proposed:
		p.w.oracle.times.proposed(p, values[0].(*paxos.Batch))
	case tracelog.Guessed:
		p.w.oracle.times.guessed(values[0].(*paxos.Batch))
		p.reach(message)
	case tracelog.Applying:
		p.observer.applying(values[0].(paxos.Chosen), values[1].(bool))
	case tracelog.Applied:
		p.checkKeys(values[0].(price.Footprint))
	case tracelog.AtBarrier:
		p.checkShares(values[0].(*quota.Machine))
	case tracelog.Passed:
		p.observer.passed(values[0].(uint64), values[1].(paxos.Barrier))
	case tracelog.Cutting:
		p.observer.cutting(values[0].(uint64))
	case tracelog.Merged:
		p.observer.merged(values[0].(uint64), values[1].(uint64))
	case tracelog.Drafted:
		p.observer.drafted(values[0].(command.Command), values[1].(command.Command))
	case tracelog.Probed:
		read := values[0].(command.Command)
		p.w.oracle.submitted[identity(read)] = read.Mode() == command.ModeRead // a replica may make up nothing else
	case tracelog.Panicked:
		if failure := values[0].(*quota.Panic); p.bug == nil && !p.loadPanics {
			p.w.failf("replica %d: %w\n%s", p.id, failure, failure.Stack)
		}
		p.reach(message)
	case tracelog.Late, tracelog.NewGeneration:
		p.rebooted = true
		p.reach(message)
	default:
		p.reach(message)
	}
}
