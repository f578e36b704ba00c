package paxos

import (
	"fmt"
	"math"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

// BatchKind says what a batch holds. Every kind but Ordinary is a barrier.
type BatchKind byte

const (
	// Ordinary is a batch of clients' commands.
	Ordinary BatchKind = iota
	// Routine is a barrier that only advances the agreed clock.
	Routine
	// Delta is a barrier at which every replica should save what has changed.
	Delta
	// Checkpoint is a Delta up to which they should also merge what they have saved.
	Checkpoint
	// Join is the barrier that opens a lane and closes its owner's earlier ones.
	Join
)

// Batch is one position of a lane. It never changes once it is made.
type Batch struct {
	Lane     LaneID
	Position uint64
	Kind     BatchKind
	// Stamp is the time of its commands, by the owner's clock. A Join has none, because a replica
	// that is starting has not compared its clock with anybody's.
	Stamp int64
	// distance is its proposer's round trip to a majority, in whole milliseconds. Format 7 has none.
	distance uint16
	// Perishable, like Stamp, is for the state machine: the commands are not to run if they are applied long after it.
	Perishable bool
	// format, if not zero, is one that a barrier puts in force. A Join's counts only if none is yet.
	format format.Number
	// era, if inEra, is the one in which a barrier was proposed, and the only one in which its format and stamp count.
	// Otherwise one that was stranded on a disk could put its format in force long after, when the operator
	// has given it up and rolled back. Or it could make time jump, after the others have gone on from an earlier one.
	era   uint64
	inEra bool
	// amendment, if not empty, is the Identity.Ownership that a barrier puts in force. See amend.go.
	amendment string
	// stop, if not nil, is the roster that a barrier hands the cluster to (epoch.go).
	stop *roster.Roster

	// secret is a Join's offer of an identity. The first one placed wins.
	secret keyed.Key
	// encoded is the batch as it travels and as it is logged.
	encoded []byte
	sum     uint32
	description
	// described, if not nil, travels before it (description.go).
	described []byte
}

// Len returns the number of commands. A barrier has none.
func (b *Batch) Len() int { return len(b.spans) }

// Command returns the i-th command.
func (b *Batch) Command(i int) []byte {
	s := b.spans[i]
	return b.encoded[s.from:s.to:s.to]
}

// Weight is what Commands.Describe said of the i-th command. That was worked out while
// the command was in some core's cache, which it has left by the time it is chosen.
func (b *Batch) Weight(i int) int { return int(b.spans[i].weight) }

// String names the batch.
func (b *Batch) String() string { return fmt.Sprintf("%v/%d", b.Lane, b.Position) }

func (b *Batch) barrier() bool { return b.Kind != Ordinary }

// logBytes estimates the log that the batch takes, with its vote and its share
// of the extensions.
func (b *Batch) logBytes() int { return len(b.encoded) + 128 }

// BatchBuilder gathers the commands of the next batch.
type BatchBuilder struct {
	count    int
	commands wire.Writer
	// keys has the uses of the commands that came described.
	keys    Keys
	scratch wire.Writer
	// Perishable is for the batch. It is false again once that is made.
	Perishable bool
}

// Add copies a command in. The caller keeps Len within MaxBatchCommands.
func (d *BatchBuilder) Add(c []byte) {
	d.count++
	d.commands.Bytes(c)
}

// Keys is told what the next command uses, before that goes to AddDescribed. The Node must have begun the batch.
func (d *BatchBuilder) Keys() *Keys { return &d.keys }

// AddDescribed is Add for a valid command that the caller has described, as Commands.Describe would.
// If all of a batch's commands come so, nobody reads them again until they are applied.
func (d *BatchBuilder) AddDescribed(c []byte, weight int) {
	d.Add(c)
	d.keys.endCommand(len(d.commands)-len(c), len(d.commands), weight)
}

// Len returns the number of commands so far.
func (d *BatchBuilder) Len() int { return d.count }

// Bytes returns their size.
func (d *BatchBuilder) Bytes() int { return len(d.commands) }

// These share a byte with the kind.
const perishableBit, distanceBit = 1 << 6, 1 << 7

// batchHeaderBytes is the most that precedes a batch's commands.
const batchHeaderBytes = 56

// finish turns the builder into the batch with header h, and empties it.
func (d *BatchBuilder) finish(h Batch, decoder *Decoder) *Batch {
	w := make(wire.Writer, 0, batchHeaderBytes+len(d.commands))
	h.Lane.write(&w)
	w.Uint(h.Position)
	kind := byte(h.Kind)
	if d.Perishable {
		kind |= perishableBit
	}
	if h.distance != 0 {
		kind |= distanceBit
	}
	w.Byte(kind)
	w.Fixed(uint64(h.Stamp))
	if h.distance != 0 {
		w.Int(int(h.distance))
	}
	if h.Kind == Join {
		h.secret.Write(&w)
	}
	w.Int(d.count)
	if h.inEra || h.format != 0 {
		h.format.Write(&w)
		w.Uint(h.era)
	}
	h.writeStop(&w)
	h.writeAmendment(&w)
	b := d.describe(append(w, d.commands...), decoder)
	if decoder.isCommon && !b.barrier() {
		b.described = b.encodeDescription(&d.scratch)
	}
	d.keys.Reset()
	*d = BatchBuilder{commands: d.commands[:0], keys: d.keys, scratch: d.scratch}
	return b
}

// describe reads the commands back as a peer would, unless all came described.
func (d *BatchBuilder) describe(encoded []byte, decoder *Decoder) *Batch {
	r := wire.NewReader(encoded)
	if len(d.keys.spans) < d.count || d.keys.hash != decoder.hash() {
		b := decoder.readBatch(r)
		assert(r.End() == nil, "proposed an invalid batch in lane %v", b.Lane)
		return b
	}
	b, _ := readBatchHeader(r)
	b.description = d.keys.description()
	header := uint32(len(encoded) - len(d.commands))
	for i := range b.spans {
		b.spans[i].from += header
		b.spans[i].to += header
	}
	return b
}

func (b *Batch) write(w *wire.Writer) { *w = append(*w, b.encoded...) }

// readBatchHeader reads as far as the commands.
func readBatchHeader(r *wire.Reader) (b *Batch, commands int) {
	b = &Batch{encoded: r.Rest(), Lane: readLaneID(r), Position: r.Uint()}
	b.sum = checksum(b.encoded)
	kind := r.Byte()
	b.Kind, b.Perishable, b.Stamp = BatchKind(kind&^(perishableBit|distanceBit)), kind&perishableBit != 0, int64(r.Fixed())
	if kind&distanceBit != 0 {
		b.distance = uint16(r.Below(math.MaxUint16 + 1))
	}
	if b.Kind == Join {
		b.secret = keyed.Read(r)
	}
	count := r.Below(MaxBatchCommands + 1)
	r.Require(b.Kind <= Join && b.barrier() == (count == 0) && (b.Kind == Join) == (b.Position == 1))
	if b.barrier() && len(r.Rest()) > 0 {
		b.format, b.era, b.inEra = format.Read(r), r.Uint(), true
		b.readStop(r)
		b.readAmendment(r)
	}
	return b, count
}

// readBatch checks and describes each command.
func (d *Decoder) readBatch(r *wire.Reader) *Batch {
	b, count := readBatchHeader(r)
	d.hash()
	d.keys.Reset()
	for range count {
		c := r.Bytes()
		weight, err := d.Commands.Describe(c, &d.keys)
		if r.Require(err == nil); r.Err() != nil {
			break
		}
		end := len(b.encoded) - len(r.Rest())
		d.keys.endCommand(end-len(c), end, weight)
	}
	b.description = d.keys.description()
	return b
}
