package envoy

import (
	"crypto/sha256"
	"hash"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rules"
)

// entryHeadsBytes is the most that tags and lengths add to an entry that is kept.
const entryHeadsBytes = 9

// passing is the descriptor that a skimmer is in. It follows the entries through the rules, and keeps them while they fit.
type passing struct {
	walk rules.Walk
	way  way
	// hasLimit means one of its own. namesHits says that an entry gives the cost.
	hasLimit, namesHits bool
	// entries are those that have ended, encoded. They mean nothing once room is below zero.
	entries []byte
	room    int

	// Of the entry that is open: its latest field, and its texts. Without room, a key is cut short.
	latest     content
	key, value []byte
	// name is the hash of the value so far, if that is part of the way.
	name hash.Hash
}

func (p *passing) begin(domain *rules.Domain, room int) {
	p.walk.Begin(domain)
	p.way, p.hasLimit, p.namesHits, p.entries, p.room = way{}, false, false, p.entries[:0], room
}

func (p *passing) fits() bool { return p.room >= 0 }

// beginField lets a field that is repeated replace the earlier one, as protobuf has it.
func (p *passing) beginField(field content) {
	if p.latest = field; field == entryKey {
		p.key = p.key[:0]
	} else {
		p.value = p.value[:0]
	}
}

func (p *passing) takeKey(piece []byte) {
	p.walk.Key(piece)
	if p.room -= len(piece); !p.fits() {
		piece = piece[:min(len(piece), max(len(modelKey)+1-len(p.key), 0))]
	}
	p.key = append(p.key, piece...)
}

func (p *passing) takeValue(piece []byte) {
	p.walk.Value(piece)
	if p.room -= len(piece); p.fits() {
		p.value = append(p.value, piece...)
	}
	if p.name == nil && p.way.part(string(p.key)) != nil {
		p.name = sha256.New()
	}
	if p.name != nil {
		p.name.Write(piece)
	}
}

func (p *passing) closeEntry() {
	p.walk.Step()
	p.namesHits = p.namesHits || string(p.key) == rules.HitsKey
	if part := p.way.part(string(p.key)); part != nil {
		if *part = (digest{}); p.name != nil {
			*part = digest(p.name.Sum(nil))
		}
	}
	if p.room -= entryHeadsBytes; p.fits() {
		p.entries = appendEntry(p.entries, p.key, p.value)
	}
	p.latest, p.key, p.value, p.name = ignored, p.key[:0], p.value[:0], nil
}

func appendEntry(descriptor, key, value []byte) []byte {
	const first, second = 1<<3 | byte(protowire.BytesType), 2<<3 | byte(protowire.BytesType)
	length := 2 + protowire.SizeBytes(len(key)) + protowire.SizeBytes(len(value))
	descriptor = protowire.AppendVarint(append(descriptor, first), uint64(length))
	descriptor = protowire.AppendBytes(append(descriptor, first), key)
	return protowire.AppendBytes(append(descriptor, second), value)
}
