package paxos

import (
	"encoding/binary"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
)

// A voter need not read a batch's commands. From format 10 on the proposer, which has read them anyway, sends what it
// found along with the batch. That is not logged: a batch from a log, like one of format 9, is described by whoever reads it.
//
//	described batch: the length of the description, that, a checksum of both, the batch
//	description:     hashName, each command's weight, the uses of keys, the blocks of numbers, the uses of those

// description is all that a voter knows of a batch's commands.
type description struct {
	// hashName stands for the key under which it was made. Hashes under different keys cannot be compared.
	hashName uint64
	spans    []span
	uses     []use
	numbers  numberUses
}

// span locates a command in Batch.encoded.
type span struct{ from, to, weight uint32 }

// description copies what has been gathered.
func (k *Keys) description() description {
	return description{
		k.hash.name, slices.Clone(k.spans), slices.Clone(k.uses),
		numberUses{slices.Clone(k.numbers.blocks), slices.Clone(k.numbers.uses)},
	}
}

// describedBatch is a batch as it travels with its description.
type describedBatch Batch

// forPeers returns the message in which a batch is sent.
func (b *Batch) forPeers() message {
	if b.described == nil {
		return b
	}
	return (*describedBatch)(b)
}

func (b *describedBatch) write(w *wire.Writer) { *w = append(append(*w, b.described...), b.encoded...) }

// encodeDescription returns what precedes the batch in a describedBatch. It writes in scratch first.
func (b *Batch) encodeDescription(scratch *wire.Writer) []byte {
	w := (*scratch)[:0]
	w.Fixed(b.hashName)
	for _, s := range b.spans {
		w.Uint(uint64(s.weight))
	}
	w.Int(len(b.uses))
	for _, u := range b.uses {
		w = binary.LittleEndian.AppendUint32(w, uint32(u))
	}
	b.numbers.write(&w)
	*scratch = w

	described := make(wire.Writer, 0, len(w)+2*binary.MaxVarintLen32)
	described.Bytes(w)
	return binary.LittleEndian.AppendUint32(described, checksum(w)^b.sum)
}

// readDescribedBatch takes the proposer's word that the commands are valid. The checksum shows
// that they are still those which it has read, however long they have been in somebody's memory.
func readDescribedBatch(r *wire.Reader) *Batch {
	whole := r.Rest()
	encoded, sum := r.Bytes(), r.Take(4)
	described := whole[:len(whole)-len(r.Rest())]
	b, count := readBatchHeader(r)
	if r.Require(count > 0 && binary.LittleEndian.Uint32(sum) == checksum(encoded)^b.sum); r.Err() != nil {
		return b
	}
	d := wire.NewReader(encoded)
	b.described, b.hashName, b.spans = described, d.Fixed(), make([]span, count)
	b.findCommands(r, d)
	b.uses, b.numbers = readUses(d, count), readNumberUses(d, count)
	r.Require(d.End() == nil)
	return b
}

// findCommands fills in the spans, from the commands' lengths and from their weights.
func (b *Batch) findCommands(commands, weights *wire.Reader) {
	at, list, listAt := len(b.encoded)-len(commands.Rest()), weights.Rest(), 0
	for i := range b.spans {
		var size, weight uint32
		size, at = numberAt(b.encoded, at)
		weight, listAt = numberAt(list, listAt)
		b.spans[i] = span{uint32(at), uint32(at) + size, weight}
		at += int(size)
	}
	commands.Take(at - (len(b.encoded) - len(commands.Rest())))
	weights.Take(listAt)
}

// numberAt reads what Writer.Uint wrote, and says where that ends. If it is malformed, that is beyond the data.
func numberAt(data []byte, at int) (n uint32, end int) {
	if at+1 < len(data) && data[at]&data[at+1] < 0x80 {
		long := uint32(data[at] >> 7)
		return uint32(data[at]&0x7f) | uint32(data[at+1])<<7&-long, at + 1 + int(long)
	}
	number, size := binary.Uvarint(data[min(at, len(data)):])
	if size <= 0 || number >= 1<<30 {
		return 0, len(data) + 1
	}
	return uint32(number), at + size
}

func readUses(r *wire.Reader, commands int) []use {
	uses := make([]use, r.Count(4))
	raw, ended, invalid := r.Take(4*len(uses)), use(0), use(0)
	for i := range len(raw) / 4 {
		u := use(binary.LittleEndian.Uint32(raw[4*i:]))
		uses[i], ended, invalid = u, ended+u.last(), invalid|u&(u>>1)&1
	}
	r.Require(int(ended) == commands && invalid == 0 && uses[len(uses)-1].last() == 1)
	return uses
}

func (n *numberUses) write(w *wire.Writer) {
	w.Int(len(n.blocks))
	for _, id := range n.blocks {
		w.Fixed(uint64(id))
	}
	w.Int(len(n.uses))
	for _, u := range n.uses {
		w.Uint(uint64(u.block))
		*w = append(*w, u.command, u.count, u.bit|byte(u.mode)<<6)
	}
}

func readNumberUses(r *wire.Reader, commands int) (n numberUses) {
	n.blocks = make([]blockID, r.Count(8))
	for i := range n.blocks {
		n.blocks[i] = blockID(r.Fixed())
	}
	n.uses = make([]numberUse, r.Count(4))
	for i := range n.uses {
		at, fields := r.Below(len(n.blocks)), r.Take(3)
		if fields == nil {
			return n
		}
		u := numberUse{block: uint32(at), command: fields[0], count: fields[1], bit: fields[2] % 64, mode: Mode(fields[2] >> 6)}
		r.Require(u.mode < modes && int(u.command)+max(1, int(u.count)) <= commands && u.fitsAWord())
		n.uses[i] = u
	}
	return n
}
