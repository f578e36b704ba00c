package store

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/base/prefetch"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// A group ends with so many commands or parts. Its plan and its records then still fit in the nearest cache.
const GroupCommands, GroupParts = 32, 64

// lookahead is the commands in hand, taken apart, with the records that their parts name. So each command is decoded
// once, and each name is hashed and looked up once, for its time, its verdict, its change and its reply.
type lookahead struct {
	store *Store
	Parts command.Parts
	// named has the key or id of each part with one, whose Place is one more than that index. Its hold, or its books, come next.
	named     []table.Key
	holdNames []byte
	// bodies are those of the ids that need a fingerprint. prints has each of those at the index of its id.
	bodies []body
	prints []uint64

	// Scratch space.
	partHold table.Key
	burst    prefetch.Burst
}

// body is what follows an id, and that id's index among the named.
type body struct {
	bytes []byte
	id    int
}

func (p *lookahead) Reset() {
	p.Parts, p.named, p.holdNames, p.bodies = p.Parts[:0], p.named[:0], p.holdNames[:0], p.bodies[:0]
}

// Decode decodes a valid command.
func (p *lookahead) Decode(d *command.Decoded, c command.Command) {
	p.Parts = d.DecodeBehind(p.Parts, c)
}

// NoteNames follows Decode for a command that will run. Its keys can be used after FetchExpected.
func (p *lookahead) NoteNames(parts command.Parts) {
	count := len(p.named)
	named := slices.Grow(p.named, 2*len(parts))[:count+2*len(parts)]
	for i := range parts {
		op := &parts[i].Op
		if op.Kind.IsGroup() {
			continue
		}
		p.store.Table.Name(&named[count], spaceOf(op.Kind), op.Key)
		count++
		op.Place = uint32(count)
		if op.Kind == command.KindOnce && parts[i+1].Kind != command.KindHold {
			p.bodies = append(p.bodies, body{parts[i+1].Bytes, count - 1})
		} else if len(op.Hold) > 0 && op.Kind != command.KindPut || op.UsesBooks() {
			p.nameSecond(&named[count], op)
			count++
		}
	}
	p.named = named[:count]
}

// nameSecond names an op's hold, or else its books.
func (p *lookahead) nameSecond(key *table.Key, op *command.Op) {
	start := len(p.holdNames)
	if len(op.Hold) > 0 {
		p.holdNames = record.AppendHoldName(p.holdNames, op.Key, op.Hold)
		p.store.Table.Name(key, record.SpaceHolds, p.holdNames[start:])
	} else {
		p.holdNames = command.AppendBooksID(p.holdNames, op.Key)
		p.store.Table.Name(key, record.SpaceOnce, p.holdNames[start:])
	}
}

// FetchExpected hashes the names of the commands in hand, and brings their records into the cache, all at once.
func (p *lookahead) FetchExpected() {
	p.store.Table.Fetch(p.named)
	p.prints = slices.Grow(p.prints[:0], len(p.named))[:len(p.named)]
	for bodies := range slices.Chunk(p.bodies, keyed.LaneCount) { // while the records come
		var lanes keyed.Lanes
		for i, b := range bodies {
			lanes.Set(i, p.store.HashKeys.Fingerprints, b.bytes)
		}
		lanes.Hash(len(bodies))
		for i, b := range bodies {
			p.prints[b.id] = lanes.Sum(i)
		}
	}
}

// FingerprintOfBody is the Fingerprint of what follows an id of the plan, unless that is a TH.HOLD.
func (p *lookahead) FingerprintOfBody(once *command.Op) uint64 {
	return p.prints[once.Place-1] &^ record.FormerBit
}

// DecodeAlone makes one valid command the whole plan.
func (p *lookahead) DecodeAlone(c command.Command) (d command.Decoded) {
	p.Reset()
	p.Decode(&d, c)
	p.NoteNames(d.Parts)
	p.FetchExpected()
	return d
}

func spaceOf(kind command.Kind) table.Space {
	if kind == command.KindOnce || kind.NamesID() {
		return record.SpaceOnce
	}
	return record.SpaceKeys
}

// KeyOf is the key or the id that a part names. For one that is not in the plan, it is valid until the next call.
func (p *lookahead) KeyOf(op *command.Op) *table.Key {
	if op.Place != 0 {
		return &p.named[op.Place-1]
	}
	return p.hashPart(op)
}

func (p *lookahead) hashPart(op *command.Op) *table.Key {
	p.store.Table.Hash(&p.store.PartKey, spaceOf(op.Kind), op.Key)
	return &p.store.PartKey
}

// BooksKeyOf is KeyOf for the books that an op of the plan uses.
func (p *lookahead) BooksKeyOf(op *command.Op) *table.Key { return &p.named[op.Place] }

// HoldKeyOf is KeyOf for the hold that an op names.
func (p *lookahead) HoldKeyOf(op *command.Op) *table.Key {
	if op.Place != 0 {
		return &p.named[op.Place]
	}
	p.partHold = p.store.Holds.Key(op.Key, op.Hold)
	return &p.partHold
}
