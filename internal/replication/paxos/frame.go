package paxos

import (
	"encoding/binary"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
)

// Frame is all that one replica had to tell another at one moment. Frames may
// be lost, repeated or reordered.
type Frame struct {
	incarnation rejoin.Incarnation
	needs       rejoin.Set
	progress    rejoin.Progress
	witness     Witness
	memento     memento
	messages    []message
}

// sender is who said something, and whom it needed at the time (rejoin.Replica.Needs).
type sender struct {
	id          int
	incarnation rejoin.Incarnation
	needs       rejoin.Set
}

func (n *Node) sender() sender { return sender{n.cfg.ID, n.self.Incarnation(), n.self.Needs()} }

// tell sends a message to any replica. This one gets it at once.
func (n *Node) tell(to int, m message) {
	if to == n.cfg.ID {
		n.dispatch(n.sender(), m)
	} else {
		n.peers.send(to, m)
	}
}

// Decoder parses frames. It is apart from Node so that this can be done on another core,
// above all for batches that come without a description.
type Decoder struct {
	// Commands and HashKey are as in the Node's Config.
	Commands Commands
	HashKey  keyed.Key
	// isCommon means that every replica has that key, so that descriptions under it are worth sending.
	isCommon bool
	keys     Keys
}

func (d *Decoder) hash() *hash {
	if d.keys.hash == nil {
		d.keys.hash = newHash(d.HashKey)
	}
	return d.keys.hash
}

// Frame parses what a Node's Outbox returned, and keeps slices of it.
func (d *Decoder) Frame(b []byte) (f *Frame, err error) {
	r := wire.NewReader(b)
	f = &Frame{incarnation: rejoin.Incarnation(r.Uint()), needs: rejoin.ReadSet(r), progress: rejoin.ReadProgress(r), witness: ReadWitness(r)}
	f.memento = readMemento(r)
	f.messages, err = d.readMessages(r)
	return f, err
}

// FitsFormat reports whether a replica that has only that format could read the frame.
func (f *Frame) FitsFormat(n format.Number) bool {
	return n >= format.Ten || !slices.ContainsFunc(f.messages, func(m message) bool {
		b, isBatch := m.(*Batch)
		return isBatch && b.described != nil
	})
}

// Outbox appends to dst the frame that is waiting for a peer, if there is one.
// Call it after every Flush, before the Node learns any more.
func (n *Node) Outbox(dst []byte, to int) (frame []byte, ok bool) {
	p := &n.peers.list[to]
	if len(p.outbox) == 0 || n.sentry.err != nil {
		return dst, false
	}
	w := wire.Writer(dst)
	n.writeHeader(&w, to)
	w = append(w, p.outbox...)
	p.outbox, p.refilled = p.outbox[:0], p.refilled[:0]
	return w, true
}

func (n *Node) writeHeader(w *wire.Writer, to int) {
	w.Uint(uint64(n.self.Incarnation()))
	n.self.Needs().Write(w)
	n.log.durable.progress.Write(w)
	n.sentry.witness(to).Write(w)
	n.sentry.mementoOf(to).write(w)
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
