package propose

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// loaders keeps the deep pipelines that name no deadline waiting while a replica that has been
// serving fetches a state. That ends its Node, so their commands pass from one Node's queue
// to the next one's. None of those has been proposed. Only the loop may touch this.
type loaders struct {
	// queue is the latest Node's, and stays in use while there is none.
	queue *admit.Queue
	// served means that the replica has served since it last began to fetch a state.
	served bool
	// until is when the wait ends at the latest, or zero.
	until time.Duration
}

func (l *loaders) wait(now time.Duration) bool { return now < l.until }

func (l *loaders) noteServing() { l.served, l.until = true, 0 }

func (l *loaders) noteFetching(now time.Duration) {
	if l.served {
		l.served, l.until = false, now+timeouts.LoadersWait
	}
}

// GiveUpLoaders has them refused like all others, until the replica has served again.
func (h *Handover) GiveUpLoaders() { h.loaders.served, h.loaders.until = false, 0 }

// moveTo must come before any other use of a new Node's queue.
func (l *loaders) moveTo(queue *admit.Queue, now time.Duration) {
	if l.queue != queue && l.queue != nil {
		queue.Adopt(now, l.queue)
	}
	l.queue = queue
}

// Arrivals is what clients have sent while there is no Path.
type Arrivals interface {
	EachSubmission(take func(*Source, submit.Pack, submit.Terms))
	RefuseCommands(command.Reply)
	EachClosed(take func(*Source))
}

// TendWithoutPath takes the arrivals between one Path and the next, and refuses whoever is not to wait.
func (h *Handover) TendWithoutPath(m Arrivals, now time.Duration) {
	l := &h.loaders
	if l.queue == nil {
		m.RefuseCommands(replyLoading)
		return
	}
	if l.wait(now) {
		m.EachSubmission(func(p *Source, commands submit.Pack, terms submit.Terms) { p.submitTo(l.queue, now, commands, terms) })
		l.queue.RefuseHurried(replyLoading)
	} else {
		l.queue.RefuseAll(replyLoading)
		m.RefuseCommands(replyLoading)
	}
	m.EachClosed(func(p *Source) { l.queue.Close(&p.source) })
	l.queue.Deliver(func(s *admit.Source, replies submit.Pack) {
		if p, ok := s.Owner.(*Source); ok {
			p.Deliver(replies)
		}
	})
}
