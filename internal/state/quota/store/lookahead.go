package store

import (
	"slices"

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
	// named has an element for each part with a name. That part's Place is one more than its index.
	named     []namedRecords
	holdNames []byte
}

// namedRecords are a part's key or id, and its hold if it names one. A part with a plan has its books in place of a hold.
type namedRecords struct{ key, hold table.Key }

func (p *lookahead) Reset() {
	p.Parts, p.named, p.holdNames = p.Parts[:0], p.named[:0], p.holdNames[:0]
}

// Decode decodes a valid command.
func (s *Store) Decode(d *command.Decoded, c command.Command) {
	s.Lookahead.Parts = d.DecodeBehind(s.Lookahead.Parts, c)
}

// HashNames follows Decode for a command that will run.
func (s *Store) HashNames(parts command.Parts) {
	p := &s.Lookahead
	for i := range parts {
		op := &parts[i].Op
		if op.Kind.IsGroup() {
			continue
		}
		p.named = slices.Grow(p.named, 1)[:len(p.named)+1]
		op.Place = uint32(len(p.named))
		named := &p.named[op.Place-1]
		s.Table.Hash(&named.key, spaceOf(op.Kind), op.Key)
		s.Table.Expect(&named.key)
		if len(op.Hold) > 0 && op.Kind != command.KindPut {
			start := len(p.holdNames)
			p.holdNames = record.AppendHoldName(p.holdNames, op.Key, op.Hold)
			s.Table.Hash(&named.hold, record.SpaceHolds, p.holdNames[start:])
			s.Table.Expect(&named.hold)
		} else if op.UsesBooks() {
			start := len(p.holdNames)
			p.holdNames = command.AppendBooksID(p.holdNames, op.Key)
			s.Table.Hash(&named.hold, record.SpaceOnce, p.holdNames[start:])
			s.Table.Expect(&named.hold)
		}
	}
}

// DecodeAlone makes one valid command the whole plan.
func (s *Store) DecodeAlone(c command.Command) (d command.Decoded) {
	s.Lookahead.Reset()
	s.Decode(&d, c)
	s.HashNames(d.Parts)
	s.Table.FetchExpected()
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
		return &s.Lookahead.named[op.Place-1].key
	}
	s.Table.Hash(&s.PartKey, spaceOf(op.Kind), op.Key)
	return &s.PartKey
}

// BooksKeyOf is KeyOf for the books that an op of the plan uses.
func (s *Store) BooksKeyOf(op *command.Op) *table.Key { return &s.Lookahead.named[op.Place-1].hold }

// HoldKeyOf is KeyOf for the hold that an op names.
func (s *Store) HoldKeyOf(op *command.Op) *table.Key {
	if op.Place != 0 {
		return &s.Lookahead.named[op.Place-1].hold
	}
	s.partHold = s.HoldKey(op.Key, op.Hold)
	return &s.partHold
}
