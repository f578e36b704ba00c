package paxos

import (
	"encoding/binary"

	"github.com/tallyhouse/tallyhouse/internal/quota"
	"github.com/tallyhouse/tallyhouse/internal/wire"
)

// Frame is all that one replica had to tell another at one moment. Frames may
// be lost, repeated or reordered.
type Frame struct {
	incarnation Incarnation
	doubted     bool
	progress    progress
	messages    []message
}

// sender is who said something, and whether it was in doubt at the time.
type sender struct {
	id          int
	incarnation Incarnation
	doubted     bool
}

func (n *Node) sender() sender { return sender{n.cfg.ID, n.incarnation, n.inDoubt()} }

// Decoder parses frames. It is apart from Node so that the work for each
// command, checking it and hashing its keys, can be done on another core.
type Decoder struct {
	// Seed is the Node's WindowSeed.
	Seed    uint64
	touches []quota.Touch
}

// Frame parses what a Node's Outbox returned, and keeps slices of it.
func (d *Decoder) Frame(b []byte) (f *Frame, err error) {
	r := wire.NewReader(b)
	f = &Frame{incarnation: Incarnation(r.Uint()), doubted: r.Bool(), progress: readProgress(r)}
	f.messages, err = d.readMessages(r)
	return f, err
}

// Outbox appends to dst the frame that is waiting for a peer, if there is one.
// Call it after every Flush, before the Node learns any more.
func (n *Node) Outbox(dst []byte, to int) (frame []byte, ok bool) {
	p := &n.peers[to]
	if len(p.outbox) == 0 || n.err != nil {
		return dst, false
	}
	w := wire.Writer(dst)
	w.Uint(uint64(n.incarnation))
	w.Bool(n.inDoubt())
	n.durable.progress.write(&w)
	w = append(w, p.outbox...)
	p.outbox = p.outbox[:0]
	return w, true
}

func (n *Node) send(to int, m message) {
	if to != n.cfg.ID && !(n.peers[to].status.fetching && isLiveTraffic(m)) {
		appendMessage((*wire.Writer)(&n.peers[to].outbox), m)
	}
}

// isLiveTraffic reports the messages whose number follows the load.
func isLiveTraffic(m message) bool {
	k := m.kind()
	return k == kindBatch || k == kindVotes || k == kindExtend || k == kindAcceptance
}

func (n *Node) broadcast(m message) {
	for id := range n.peers {
		n.send(id, m)
	}
}

// appendMessage writes an envelope of four bytes, the kind and the length,
// and then the message.
func appendMessage(w *wire.Writer, m message) {
	start := len(*w)
	*w = append(*w, 0, 0, 0, 0)
	m.write(w)
	size := len(*w) - start - 4
	assert(size < 1<<(32-kindBits), "a message of kind %d has %d bytes", m.kind(), size)
	binary.LittleEndian.PutUint32((*w)[start:], uint32(size)<<kindBits|uint32(m.kind()))
}

func readEnvelope(r *wire.Reader) (kind, []byte) {
	envelope := r.Take(4)
	if envelope == nil {
		return 0, nil
	}
	word := binary.LittleEndian.Uint32(envelope)
	return kind(word & (1<<kindBits - 1)), r.Take(int(word >> kindBits))
}

func (d *Decoder) readMessages(r *wire.Reader) ([]message, error) {
	messages := make([]message, 0, 4)
	for len(r.Rest()) > 0 {
		k, content := readEnvelope(r)
		body := wire.NewReader(content)
		messages = append(messages, d.readMessage(k, body))
		r.Require(body.End() == nil)
	}
	return messages, r.Err()
}
