package replica

import (
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/call"
	"github.com/tallyhouse/tallyhouse/internal/quota"
)

// mailbox is how every other goroutine reaches the loop. The loop takes all
// that has gathered in one swap, so the busier it is, the less each item costs.
type mailbox struct {
	bell          chan struct{}
	maxFrameBytes int

	mu      sync.Mutex
	emptied sync.Cond
	mail    mail
	closed  bool
}

type mail struct {
	finished   []func()
	frames     []postedFrame
	frameBytes int
	// The submissions' commands lie end to end.
	submissions []submission
	commands    call.Pack
	starved     []*Port
}

// postedFrame has no frame if it stands for the loss of the peer's connections.
type postedFrame struct {
	from  int
	frame *Frame
}

type submission struct {
	port     *Port
	end      int
	patience time.Duration
}

func newMailbox(maxFrameBytes int) *mailbox {
	m := &mailbox{bell: make(chan struct{}, 1), maxFrameBytes: maxFrameBytes}
	m.emptied.L = &m.mu
	return m
}

func (m *mailbox) ring() {
	select {
	case m.bell <- struct{}{}:
	default:
	}
}

// postFrame blocks while the loop is far behind, which pushes back on the peer.
func (m *mailbox) postFrame(from int, f *Frame, bytes int) {
	m.mu.Lock()
	for f != nil && m.mail.frameBytes > m.maxFrameBytes && !m.closed {
		m.emptied.Wait()
	}
	if !m.closed {
		m.mail.frames = append(m.mail.frames, postedFrame{from, f})
		m.mail.frameBytes += bytes
	}
	m.mu.Unlock()
	m.ring()
}

func (m *mailbox) postFinished(done func()) {
	m.mu.Lock()
	m.mail.finished = append(m.mail.finished, done)
	m.mu.Unlock()
	m.ring()
}

// postCommands needs no limit of its own: front ends limit what each
// connection has unanswered.
func (m *mailbox) postCommands(p *Port, commands call.Pack, patience time.Duration) {
	m.mu.Lock()
	m.mail.commands = append(m.mail.commands, commands...)
	m.mail.submissions = append(m.mail.submissions, submission{p, len(m.mail.commands), patience})
	if m.closed {
		m.discard()
	}
	m.mu.Unlock()
	m.ring()
}

// postStarved does not ring, since the port's commands will.
func (m *mailbox) postStarved(p *Port) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.closed {
		m.mail.starved = append(m.mail.starved, p)
	}
}

// collect swaps what has gathered for the caller's used mail.
func (m *mailbox) collect(into *mail) {
	into.reset()
	m.mu.Lock()
	*into, m.mail = m.mail, *into
	m.mu.Unlock()
	m.emptied.Broadcast()
}

func (m *mailbox) close() {
	m.mu.Lock()
	m.closed = true
	m.discard()
	m.mu.Unlock()
	m.emptied.Broadcast()
}

func (m *mailbox) discard() {
	m.mail.refuseCommands(replyDraining)
	m.mail.reset()
}

func (m *mail) reset() {
	clear(m.finished)
	clear(m.frames)
	clear(m.submissions)
	clear(m.starved)
	*m = mail{finished: m.finished[:0], frames: m.frames[:0], submissions: m.submissions[:0], commands: m.commands[:0], starved: m.starved[:0]}
}

func (m *mail) handTo(n *Node) {
	for _, done := range m.finished {
		done()
	}
	for _, f := range m.frames {
		if f.frame == nil {
			n.Lost(f.from)
		} else {
			n.Receive(f.from, f.frame)
		}
	}
	for _, p := range m.starved {
		n.Starved(p)
	}
	from := 0
	for _, s := range m.submissions {
		n.Submit(s.port, m.commands[from:s.end], s.patience)
		from = s.end
	}
}

func (m *mail) refuseCommands(refusal quota.Reply) {
	from := 0
	for _, s := range m.submissions {
		var replies call.Pack
		for tag, _, rest, ok := m.commands[from:s.end].Next(); ok; tag, _, rest, ok = rest.Next() {
			replies = replies.Append(tag, refusal)
		}
		s.port.Deliver(replies)
		from = s.end
	}
}
