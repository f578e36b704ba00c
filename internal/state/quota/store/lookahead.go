package store

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// A group ends with so many commands or parts. Its plan and its records then still fit in the nearest cache.
const GroupCommands, GroupParts = 32, 64

// lookahead is the commands in hand, taken apart, with the records that their parts name. So each command is decoded
// once, and each name is hashed and looked up once, for its time, its verdict, its change and its reply.
type lookahead struct {
	Parts command.Parts
	// named has the key or id of each part with one, whose Place is one more than that index. Its hold, or its books, come next.
	named     []table.Key
	holdNames []byte
	// bodies are those of the ids that need a fingerprint. prints has each of those at the index of its id.
	bodies []body
	prints []uint64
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
func (s *Store) Decode(d *command.Decoded, c command.Command) {
	s.Lookahead.Parts = d.DecodeBehind(s.Lookahead.Parts, c)
}

// NoteNames follows Decode for a command that will run. Its keys can be used after FetchExpected.
func (s *Store) NoteNames(parts command.Parts) {
	p, count := &s.Lookahead, len(s.Lookahead.named)
	named := slices.Grow(p.named, 2*len(parts))[:count+2*len(parts)]
	for i := range parts {
		op := &parts[i].Op
		if op.Kind.IsGroup() {
			continue
		}
		s.Table.Name(&named[count], spaceOf(op.Kind), op.Key)
		count++
		op.Place = uint32(count)
		if op.Kind == command.KindOnce && parts[i+1].Kind != command.KindHold {
			p.bodies = append(p.bodies, body{parts[i+1].Bytes, count - 1})
		} else if len(op.Hold) > 0 && op.Kind != command.KindPut || op.UsesBooks() {
			s.nameSecond(&named[count], op)
			count++
		}
	}
	p.named = named[:count]
}

// nameSecond names an op's hold, or else its books.
func (s *Store) nameSecond(key *table.Key, op *command.Op) {
	p, start := &s.Lookahead, len(s.Lookahead.holdNames)
	if len(op.Hold) > 0 {
		p.holdNames = record.AppendHoldName(p.holdNames, op.Key, op.Hold)
		s.Table.Name(key, record.SpaceHolds, p.holdNames[start:])
	} else {
		p.holdNames = command.AppendBooksID(p.holdNames, op.Key)
		s.Table.Name(key, record.SpaceOnce, p.holdNames[start:])
	}
}

// FetchExpected hashes the names of the commands in hand, and brings their records into the cache, all at once.
func (s *Store) FetchExpected() {
	p := &s.Lookahead
	s.Table.Fetch(p.named)
	p.prints = slices.Grow(p.prints[:0], len(p.named))[:len(p.named)]
	for bodies := range slices.Chunk(p.bodies, keyed.LaneCount) { // while the records come
		var lanes keyed.Lanes
		for i, b := range bodies {
			lanes.Set(i, s.HashKeys.Fingerprints, b.bytes)
		}
		lanes.Hash(len(bodies))
		for i, b := range bodies {
			p.prints[b.id] = lanes.Sum(i)
		}
	}
}

// FingerprintOfBody is the Fingerprint of what follows an id of the plan, unless that is a TH.HOLD.
func (s *Store) FingerprintOfBody(once *command.Op) uint64 {
	return s.Lookahead.prints[once.Place-1] &^ record.FormerBit
}

// DecodeAlone makes one valid command the whole plan.
func (s *Store) DecodeAlone(c command.Command) (d command.Decoded) {
	s.Lookahead.Reset()
	s.Decode(&d, c)
	s.NoteNames(d.Parts)
	s.FetchExpected()
	return d
}

func spaceOf(kind command.Kind) table.Space {
	if kind == command.KindOnce || kind.NamesID() {
		return record.SpaceOnce
	}
	return record.SpaceKeys
}

// KeyOf is the key or the id that a part names. For one that is not in the plan, it is valid until the next call.
func (s *Store) KeyOf(op *command.Op) *table.Key {
	if op.Place != 0 {
		return &s.Lookahead.named[op.Place-1]
	}
	return s.hashPart(op)
}

func (s *Store) hashPart(op *command.Op) *table.Key {
	s.Table.Hash(&s.PartKey, spaceOf(op.Kind), op.Key)
	return &s.PartKey
}

// BooksKeyOf is KeyOf for the books that an op of the plan uses.
func (s *Store) BooksKeyOf(op *command.Op) *table.Key { return &s.Lookahead.named[op.Place] }

// HoldKeyOf is KeyOf for the hold that an op names.
func (s *Store) HoldKeyOf(op *command.Op) *table.Key {
	if op.Place != 0 {
		return &s.Lookahead.named[op.Place]
	}
	s.partHold = s.HoldKey(op.Key, op.Hold)
	return &s.partHold
}
