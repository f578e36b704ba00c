package deadlines

import (
	"math/bits"
	"unsafe"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// Box is what a counter has beyond its record while it has holds. The record has the box's place
// where it would have its balance. So it keeps its size, and nothing moves, when holds come and go.
type Box struct {
	Tree                Tree
	Balance, Generation uint64
	Soonest             command.Time
	check               uint64
}

const _ = uint(lineBytes - unsafe.Sizeof(Box{}))

// sum is made as the check of a tree is.
func (b *Box) sum() uint64 {
	return bits.RotateLeft64(b.Balance, 16)*0x9e3779b97f4a7c15 + bits.RotateLeft64(b.Generation, 32)*0xc2b2ae3d27d4eb4f +
		bits.RotateLeft64(uint64(b.Soonest), 48)*0xd6e8feb86659fd93 + uint64(b.Tree.shape)*0xa0761d6478bd642f + 1
}

// NewBox returns the place of one that must now be filled.
func (p *Pool) NewBox() Place {
	p.boxes++
	return p.take(0)
}

// FreeBox leaves its tree alone.
func (p *Pool) FreeBox(at Place) {
	p.boxes--
	p.giveBack(at)
}

// Box returns one that is as it was filled. It is valid until the pool changes.
func (p *Pool) Box(at Place) *Box {
	b := (*Box)(p.item(at))
	if b.check != b.sum() || !b.Tree.isSound() {
		panic(table.Damage("the holds of a counter"))
	}
	return b
}

// FillBox replaces all that a box has.
func (p *Pool) FillBox(at Place, t *Tree, balance, generation uint64, soonest command.Time) {
	b := (*Box)(p.item(at))
	b.Tree, b.Balance, b.Generation, b.Soonest = *t, balance, generation, soonest
	b.check = b.sum()
}
