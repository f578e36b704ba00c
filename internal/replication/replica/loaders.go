package replica

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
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

// giveUp has them refused like all others, until the replica has served again.
func (l *loaders) giveUp() { l.served, l.until = false, 0 }

// moveTo must come before any other use of a new Node's queue.
func (l *loaders) moveTo(queue *admit.Queue, now time.Duration) {
	if l.queue != queue && l.queue != nil {
		queue.Adopt(now, l.queue)
	}
	l.queue = queue
}

// tendWithoutNode takes the clients' part of the mail, and refuses whoever is not to wait.
func (l *loaders) tendWithoutNode(m *mail, now time.Duration) {
	if l.queue == nil {
		m.refuseCommands(replyLoading)
		return
	}
	if l.wait(now) {
		m.eachSubmission(func(p *Source, commands submit.Pack, terms submit.Terms) { p.submitTo(l.queue, now, commands, terms) })
		l.queue.RefuseHurried(replyLoading)
	} else {
		l.queue.RefuseAll(replyLoading)
		m.refuseCommands(replyLoading)
	}
	for _, p := range m.closed {
		l.queue.Close(&p.source)
	}
	l.queue.Deliver(func(s *admit.Source, replies submit.Pack) {
		if p, ok := s.Owner.(*Source); ok {
			p.Deliver(replies)
		}
	})
}
