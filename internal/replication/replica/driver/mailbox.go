package driver

import (
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/replication/beacon"
	"github.com/tallyhouse/tallyhouse/internal/replication/catchup"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/frames"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
)

// mailbox is how connections and workers reach the Node. Each turn takes all
// that has gathered in one swap, so the busier it is, the less each item costs.
type mailbox struct {
	loop *poll.Loop

	mu     sync.Mutex
	mail   mail
	closed bool
}

type mail struct {
	finished []func()
	frames   []frames.Posted
	// The submissions' commands lie end to end.
	submissions []submission
	commands    submit.Pack
	closed      []*propose.Source
}

type submission struct {
	source   *propose.Source
	end      int
	terms    submit.Terms
	postedAt time.Time
}

// postFrame needs no limit of its own: the loop reads only so much of a link
// between two turns.
func (m *mailbox) postFrame(from int, f *frames.Frame) {
	m.mu.Lock()
	if !m.closed {
		m.mail.frames = append(m.mail.frames, frames.Posted{From: from, Frame: f})
	}
	m.mu.Unlock()
	m.loop.Wake()
}

func (m *mailbox) postFinished(done func()) {
	m.mu.Lock()
	m.mail.finished = append(m.mail.finished, done)
	m.mu.Unlock()
	m.loop.Wake()
}

// postRefusal says that the process at a peer's address is of another cluster.
func (m *mailbox) postRefusal(peer int, theirs lineage.Name) {
	m.postFrame(peer, &frames.Frame{Name: theirs, Body: refusal{}})
}

// postNotice passes on what a process among other voters has said.
func (m *mailbox) postNotice(theirs lineage.Name, encoded []byte, dialled bool) {
	m.postFrame(roster.Nobody, &frames.Frame{Name: theirs, Body: &notice{encoded, dialled}})
}

// notice stands for a frame from such a process.
type notice struct {
	encoded []byte
	dialled bool
}

// refusal stands for a frame from a peer that was not let in.
type refusal struct{}

// postCommands needs no limit of its own: front ends limit what each
// connection has unanswered.
func (m *mailbox) postCommands(p *propose.Source, commands submit.Pack, terms submit.Terms) {
	now := time.Now()
	m.mu.Lock()
	m.mail.commands = append(m.mail.commands, commands...)
	m.mail.submissions = append(m.mail.submissions, submission{p, len(m.mail.commands), terms, now})
	if m.closed {
		m.discard()
	}
	m.mu.Unlock()
	m.loop.Wake()
}

// postClosed does not wake the loop, since nobody waits for it.
func (m *mailbox) postClosed(p *propose.Source) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.closed {
		m.mail.closed = append(m.mail.closed, p)
	}
}

// collect swaps what has gathered for the caller's used mail.
func (m *mailbox) collect(into *mail) {
	into.reset()
	m.mu.Lock()
	*into, m.mail = m.mail, *into
	m.mu.Unlock()
}

// collectWithoutNode leaves finished work where it is. That belongs to the Node that is being opened.
func (m *mailbox) collectWithoutNode(into *mail) {
	into.reset()
	m.mu.Lock()
	*into, m.mail = m.mail, *into
	into.finished, m.mail.finished = m.mail.finished, into.finished
	m.mu.Unlock()
}

func (m *mailbox) close() {
	m.mu.Lock()
	m.closed = true
	m.discard()
	m.mu.Unlock()
}

func (m *mailbox) discard() {
	m.mail.RefuseCommands(propose.Refusal(health.Stopping))
	m.mail.reset()
}

func (m *mail) reset() {
	clear(m.finished)
	clear(m.frames)
	clear(m.submissions)
	clear(m.closed)
	*m = mail{finished: m.finished[:0], frames: m.frames[:0], submissions: m.submissions[:0], commands: m.commands[:0], closed: m.closed[:0]}
}

func (m *mail) handTo(n *replica.Node) {
	for _, done := range m.finished {
		done()
	}
	for _, f := range m.frames {
		if f.Frame == nil {
			n.Lost(f.From)
		} else if f.Frame.Body == (refusal{}) {
			n.Refused(f.From, f.Frame.Name)
		} else if told, ok := f.Frame.Body.(*notice); ok {
			n.Notified(f.Frame.Name, told.encoded, told.dialled)
		} else {
			n.Receive(f.From, f.Frame)
		}
	}
	m.EachSubmission(n.Submit)
	m.EachClosed(n.CloseSource)
}

// EachClosed gives the sources that have been closed.
func (m *mail) EachClosed(take func(*propose.Source)) {
	for _, p := range m.closed {
		take(p)
	}
}

func (m *mail) EachSubmission(take func(*propose.Source, submit.Pack, submit.Terms)) {
	from := 0
	for _, s := range m.submissions {
		take(s.source, m.commands[from:s.end], s.terms.After(time.Since(s.postedAt)))
		from = s.end
	}
}

// keepHistory drops pieces of a format that is news, since the folder must be labelled with that first.
func (m *mail) keepHistory(h *catchup.HistoryReader, known format.Number, now time.Duration) {
	for _, f := range m.frames {
		if f.Frame == nil || h == nil || f.Frame.Format > known {
			continue
		}
		if piece, ok := f.Frame.Body.(*catchup.Piece); ok && piece.IsHistory() {
			h.Hear(now, f.From, piece)
		}
	}
}

// noteOffers is for the beacons of fellow voters. One that has just started names its newest cut, until it knows how far back its log goes.
//
// Only a load finds out whether the state fits this replica's room. A voter with no more room than that shows that
// the cluster's does. One with more gives no hint, or a bound that is too low would cost the state before it was refused.
func (m *mail) noteOffers(o *shared.Outrun, room price.Footprint) {
	for _, f := range m.frames {
		if f.Frame == nil || f.From >= roster.FirstPlanned {
			continue
		}
		if b, ok := f.Frame.Body.(*beacon.Beacon); ok && b.Voting && b.Offer.HistoryFrom < b.Offer.Head && b.Room.AtMost(room) == b.Room {
			o.Hear(f.Frame.Name, f.Frame.Epoch, b.Offer.HistoryFrom)
		}
	}
}

func (m *mail) RefuseCommands(refusal command.Reply) {
	from := 0
	for _, s := range m.submissions {
		var replies submit.Pack
		for tag, _, rest, ok := m.commands[from:s.end].Next(); ok; tag, _, rest, ok = rest.Next() {
			replies = replies.Append(tag, refusal)
		}
		s.source.Deliver(replies)
		from = s.end
	}
}
