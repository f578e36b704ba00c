package paxos

import (
	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/base/wire"
)

// Commands is all that the protocol knows of commands, which to it are only bytes. Two
// conflict if they use one key in modes that do not commute. Replicas apply commands that
// conflict in one order, and others in any.
type Commands interface {
	// Describe checks a command, and tells keys of each key that it uses. A batch with an
	// invalid command is refused whole. The weight is the owner's own, for Batch.Weight.
	Describe(command []byte, keys *Keys) (weight int, err error)
}

// Mode is the way in which a command uses a key.
type Mode uint8

const (
	// Read commutes with Read.
	Read Mode = iota
	// Add commutes with Add. It is for a change whose reply does not show the key's value.
	Add
	// Write commutes with nothing.
	Write
	modes
)

// Keys gathers the keys that the commands of one batch use.
type Keys struct {
	hash *hash
	uses []use
	// spans are of the commands that are complete.
	spans []span

	numbers numberUses
	// usedNumbers has all that the batch uses in each of its blocks.
	usedNumbers []uint64
	// lastWrite is the latest of the numbers' uses that may be lengthened.
	lastWrite int
	// series is the last that was used, and seriesBlock the block of its number zero.
	series      []byte
	seriesBlock blockID
}

// hash has a name that tells it from those under other keys.
type hash struct {
	*keyed.Universal
	name uint64
}

func newHash(key keyed.Key) *hash {
	var w wire.Writer
	key.Derive("name").Write(&w)
	return &hash{key.Universal(), wire.NewReader(w).Fixed()}
}

// NewKeys is for a Node with the given HashKey.
func NewKeys(hashKey keyed.Key) *Keys { return &Keys{hash: newHash(hashKey)} }

// Reset forgets the uses so far.
func (k *Keys) Reset() {
	*k = Keys{
		hash: k.hash, uses: k.uses[:0], spans: k.spans[:0],
		numbers: numberUses{k.numbers.blocks[:0], k.numbers.uses[:0]}, usedNumbers: k.usedNumbers[:0], series: k.series[:0],
	}
}

// Use says that the command uses a key.
func (k *Keys) Use(key []byte, mode Mode) {
	k.uses = append(k.uses, use(k.hash.Sum(key))<<useKeyShift|use(mode))
}

// endCommand closes a command. Each has at least one use.
func (k *Keys) endCommand(from, to, weight int) {
	if len(k.uses) == 0 || k.uses[len(k.uses)-1].last() == 1 {
		k.uses = append(k.uses, use(Read))
	}
	k.uses[len(k.uses)-1] |= useLast
	k.spans = append(k.spans, span{uint32(from), uint32(to), uint32(weight)})
}

// use is one use of one key by a command: 29 bits of the key's hash, whether it is the
// command's last, and the mode. Two keys with the same hash look like a conflict, which
// costs the fast path and nothing else.
type use uint32

const (
	useModeMask use = 3
	useLast     use = 4
	useKeyShift     = 3
)

// key is never zero.
func (u use) key() uint32 { return uint32(u)>>useKeyShift | 1<<31 }
func (u use) mode() Mode  { return Mode(u & useModeMask) }

// last is one or zero.
func (u use) last() use { return u & useLast / useLast }
