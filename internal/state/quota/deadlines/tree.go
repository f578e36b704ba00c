// Package deadlines keeps amounts in the order of the times at which they end: those that holds have of one counter, or of one key's plan.
//
// A [Tree] is short and wide. Most have one deadline, and no node, or a few, and one. Every part of a tree knows its sum, so a
// million holds lapse together in as few steps as one. Trees are derived from the records of holds, and never saved or compared.
//
// The nodes lie in a [Pool], which has no pointers for the garbage collector to follow. So does the [Box] of each counter that has holds.
package deadlines

import (
	"math/bits"

	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// Tree is some holds. Either it is a leaf, whose holds all end at one time, or its node has smaller trees of
// one height, in order. The zero value is empty. After a change, no earlier copy may be used.
type Tree struct {
	Latest command.Time
	// Their sum has 96 bits, which is enough for any count.
	low   uint64
	high  int32
	Count uint32

	node Place
	// shape has, from its lowest bits: how many parts the node has, where they begin in it, and a check of all this.
	shape uint32
}

const (
	widthBits, firstBits = 5, 4
	checkShift           = widthBits + firstBits
)

func leaf(deadline command.Time, amount int128.Int, holds uint32) Tree {
	t := Tree{Latest: deadline}
	t.add(amount, holds)
	return t
}

// Any reports whether there are holds.
func (t *Tree) Any() bool { return t.Count != 0 }

// Held is the sum of the amounts.
func (t *Tree) Held() int128.Int { return int128.Int{Lo: t.low, Hi: int64(t.high)} }

func (t *Tree) isLeaf() bool { return t.node == 0 }
func (t *Tree) width() int   { return int(t.shape % (1 << widthBits)) }
func (t *Tree) first() int   { return int(t.shape >> widthBits % (1 << firstBits)) }

// add leaves the tree sealed.
func (t *Tree) add(amount int128.Int, holds uint32) {
	sum := t.Held().Add(amount)
	t.low, t.high, t.Count = sum.Lo, int32(sum.Hi), t.Count+holds
	t.seal()
}

func (t *Tree) subtract(amount int128.Int, holds uint32) { t.add(int128.Int{}.Sub(amount), -holds) }

// setParts must be followed by seal.
func (t *Tree) setParts(first, width int) { t.shape = uint32(first<<widthBits | width) }

// sealedShape multiplies each word by an odd number of its own, so that any flipped bit reaches the top of the sum.
// Each is turned by its own amount first, or the same high bit could fail in two words and cancel.
func (t *Tree) sealedShape() uint32 {
	shape := t.shape % (1 << checkShift)
	sum := bits.RotateLeft64(uint64(t.Latest), 16)*0x9e3779b97f4a7c15 + bits.RotateLeft64(t.low, 48)*0xc2b2ae3d27d4eb4f +
		(uint64(uint32(t.high))<<32|uint64(t.Count))*0xd6e8feb86659fd93 + (uint64(t.node)|uint64(shape)<<32)*0xa0761d6478bd642f + 0x5bd1e9955bd1e995
	return uint32(sum>>(32+checkShift))<<checkShift | shape
}

func (t *Tree) seal() { t.shape = t.sealedShape() }

const damagedTree = table.Damage("the deadlines of holds")

// verify must precede any use of a tree that lies in a node.
func (t *Tree) verify() {
	if t.shape != t.sealedShape() {
		panic(damagedTree)
	}
}

func (t *Tree) isSound() bool { return t.shape == t.sealedShape() || *t == Tree{} }

// Verify must precede the use of a tree that has been kept anywhere but in a box.
func (t *Tree) Verify() {
	if !t.isSound() {
		panic(damagedTree)
	}
}

// verifyAround follows a search that has ended before parts[i]. The parts are in order, so no other can have misled it.
func verifyAround(parts []Tree, i int) {
	if i > 0 {
		parts[i-1].verify()
	}
	if i < len(parts) {
		parts[i].verify()
	}
}

// firstFrom is the index of the first part that ends no sooner than a time. Old holds leave first, so it begins with those.
func firstFrom(parts []Tree, at command.Time) (i int) {
	for i < len(parts) && parts[i].Latest < at {
		i++
	}
	return i
}

// firstFromBehind is the same, for a hold that is likely to end after most others.
func firstFromBehind(parts []Tree, at command.Time) int {
	i := len(parts)
	for i > 0 && parts[i-1].Latest >= at {
		i--
	}
	return i
}
