package edge

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/route"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
)

// port is one conversation with the edge.
type source struct {
	edge   *Edge
	queue  route.Source // the loop's
	closed atomic.Bool

	// delivering keeps a refusal by Submit apart from the loop's replies.
	delivering sync.Mutex
	deliver    func(replies submit.Pack)
}

// Open starts a conversation. deliver is called from the edge's one loop, so
// every other port waits for it.
func (e *Edge) Open(deliver func(replies submit.Pack)) submit.Source {
	p := &source{edge: e, deliver: deliver}
	p.queue.Deliver = p.answer
	return p
}

func (p *source) Submit(commands submit.Pack, terms submit.Terms) {
	if terms.At.IsZero() {
		terms.At = time.Now()
	}
	refused, refusal := p.edge.inbox.submit(p.edge.now(), event{kind: sourceSubmitted, source: p, terms: terms}, commands)
	if len(refused) == 0 {
		return
	}
	var replies submit.Pack
	for tag, _, rest, ok := refused.Next(); ok; tag, _, rest, ok = rest.Next() {
		replies = replies.Append(tag, refusal)
	}
	p.answer(replies)
}

func (p *source) Overloaded(within time.Duration) bool {
	return p.queue.Overloaded(p.edge.view.Load(), within)
}

func (p *source) Close() {
	if !p.closed.Swap(true) {
		p.edge.inbox.post(event{kind: sourceClosed, source: p}, nil)
	}
}

func (p *source) answer(replies submit.Pack) {
	p.delivering.Lock()
	defer p.delivering.Unlock()
	if !p.closed.Load() {
		p.deliver(replies)
	}
}
