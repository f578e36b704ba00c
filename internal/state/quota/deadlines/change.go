package deadlines

import (
	"fmt"

	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A node has room for 4, 8 or 16 parts. All but the root have room for 16, and at least 6.
const fewParts, leastParts, mostParts = 4, 6, 16

// MostBytesEach is what a tree and its box take for each deadline. A cut may leave one node more.
const MostBytesEach = 108

// Add puts one hold in a tree.
func (p *Pool) Add(t *Tree, deadline command.Time, amount int64) {
	p.Insert(t, deadline, int128.Of(amount), 1)
}

// Insert is Add for several holds that end together.
func (p *Pool) Insert(t *Tree, deadline command.Time, amount int128.Int, holds uint32) {
	switch {
	case !t.Any():
		*t = leaf(deadline, amount, holds)
		p.leaves++
	case t.isLeaf() && t.Latest == deadline:
		t.add(amount, holds)
	case t.isLeaf():
		pair := [2]Tree{*t, leaf(deadline, amount, holds)}
		if deadline < t.Latest {
			pair[0], pair[1] = pair[1], pair[0]
		}
		*t = p.treeOf(pair[:], fewParts)
		p.leaves++
	default:
		var later Tree
		if p.insert(t, deadline, amount, holds, &later); later.Any() {
			*t = p.treeOf([]Tree{*t, later}, fewParts)
		}
	}
}

// insert is for a tree with a node. If that overflows, its later parts are left in later.
func (p *Pool) insert(t *Tree, deadline command.Time, amount int128.Int, holds uint32, later *Tree) {
	parts := p.parts(t)
	i := firstFromBehind(parts, deadline)
	verifyAround(parts, i)
	t.Latest = max(t.Latest, deadline)
	t.add(amount, holds)
	switch near := min(i, len(parts)-1); {
	case !parts[near].isLeaf():
		if p.insert(&parts[near], deadline, amount, holds, later); later.Any() {
			*later = p.putPart(t, near+1, *later)
		}
	case parts[near].Latest == deadline:
		parts[near].add(amount, holds)
	default:
		*later = p.putPart(t, i, leaf(deadline, amount, holds))
		p.leaves++
	}
}

// putPart is for one that the tree's totals include already. It returns the later parts of a node that has had to be split.
func (p *Pool) putPart(t *Tree, at int, part Tree) (later Tree) {
	node, first, width := p.node(t.node), t.first(), t.width()
	if width == len(node) {
		return p.overflow(t, at, part)
	}
	if first+width == len(node) {
		copy(node, node[first:])
		first = 0
	}
	parts := node[first:][:width+1]
	if at < width {
		copy(parts[at+1:], parts[at:])
	}
	parts[at] = part
	t.setParts(first, width+1)
	t.seal()
	return Tree{}
}

// overflow is putPart for a full node. A split leaves most of the room in the later node, where most holds come.
func (p *Pool) overflow(t *Tree, at int, part Tree) (later Tree) {
	var space [mostParts + 1]Tree
	parts := p.parts(t)
	all := append(append(append(space[:0], parts[:at]...), part), parts[at:]...)
	if len(parts) < mostParts {
		p.giveBack(t.node)
		*t = p.treeOf(all, 2*len(parts))
		return Tree{}
	}
	p.fill(t, all[:len(all)-leastParts])
	return p.treeOf(all[len(all)-leastParts:], mostParts)
}

// treeOf makes a node with room for so many parts.
func (p *Pool) treeOf(parts []Tree, room int) Tree {
	t := Tree{node: p.take(sizeFor(room))}
	p.fill(&t, parts)
	return t
}

// fill gives a tree other parts, in the node that it has.
func (p *Pool) fill(t *Tree, parts []Tree) {
	var sum int128.Int
	var holds uint32
	for i := range parts {
		parts[i].verify()
		sum, holds = sum.Add(parts[i].Held()), holds+parts[i].Count
	}
	*t = Tree{Latest: parts[len(parts)-1].Latest, node: t.node}
	t.setParts(0, copy(p.node(t.node), parts))
	t.add(sum, holds)
}

// Remove takes one hold out.
func (p *Pool) Remove(t *Tree, deadline command.Time, amount int64) {
	p.remove(t, deadline, amount)
	p.shrink(t)
}

// remove leaves a leaf empty, or a node with too few parts, for the caller to see to.
func (p *Pool) remove(t *Tree, deadline command.Time, amount int64) {
	if deadline > t.Latest || t.isLeaf() && (deadline != t.Latest || !t.Any()) {
		panic(fmt.Sprintf("quota: an open hold of %d until %d is not in its tree", amount, deadline))
	}
	if !t.isLeaf() {
		parts := p.parts(t)
		i := firstFrom(parts, deadline)
		verifyAround(parts, i)
		p.remove(&parts[i], deadline, amount)
		if part := &parts[i]; !part.Any() {
			p.dropPart(t, i)
		} else if !part.isLeaf() && part.width() < leastParts {
			p.refill(t, i)
		}
		if deadline == t.Latest {
			p.noteLatest(t)
		}
	} else if t.Count == 1 {
		p.leaves--
	}
	t.subtract(int128.Of(amount), 1)
}

// noteLatest must be followed by seal.
func (p *Pool) noteLatest(t *Tree) {
	if parts := p.parts(t); len(parts) > 0 {
		parts[len(parts)-1].verify()
		t.Latest = parts[len(parts)-1].Latest
	}
}

// dropPart is for one that is empty. It moves the shorter side, and must be followed by seal.
func (p *Pool) dropPart(t *Tree, at int) {
	parts, first := p.parts(t), t.first()
	if !parts[at].isLeaf() {
		p.giveBack(parts[at].node)
	}
	if 2*at+1 >= len(parts) {
		copy(parts[at:], parts[at+1:])
	} else if first++; at > 0 {
		copy(parts[1:], parts[:at])
	}
	t.setParts(first, len(parts)-1)
}

// refill is for a part whose node has too few. It joins a neighbour, or shares evenly with it. It must be followed by seal.
func (p *Pool) refill(t *Tree, at int) {
	parts := p.parts(t)
	if len(parts) == 1 {
		return
	}
	at = min(at, len(parts)-2)
	verifyAround(parts, at+1)
	var space [2 * mostParts]Tree
	early, late := &parts[at], &parts[at+1]
	all := append(append(space[:0], p.parts(early)...), p.parts(late)...)
	if len(all) > mostParts {
		p.fill(early, all[:len(all)/2])
		p.fill(late, all[len(all)/2:])
	} else {
		p.fill(late, all)
		p.dropPart(t, at)
	}
}

// shrink gives a root no more nodes, and no more room, than its parts warrant.
func (p *Pool) shrink(t *Tree) {
	for t.width() == 1 {
		only := p.parts(t)[0]
		only.verify()
		p.giveBack(t.node)
		*t = only
	}
	if !t.Any() {
		*t = Tree{}
	} else if width := t.width(); !t.isLeaf() && width < leastParts {
		if room := max(width/fewParts*2*fewParts, fewParts); room < len(p.node(t.node)) {
			old := t.node
			*t = p.treeOf(p.parts(t), room)
			p.giveBack(old)
		}
	}
}

// Cut takes out every hold that ends by a time, and returns their sum.
func (p *Pool) Cut(t *Tree, at command.Time) (lapsed int128.Int) {
	before := t.Held()
	if t.Latest <= at {
		p.Free(t)
	} else {
		p.cut(t, at)
		p.shrink(t)
	}
	return before.Sub(t.Held())
}

// cut is for a tree that keeps some.
func (p *Pool) cut(t *Tree, at command.Time) {
	if t.isLeaf() {
		return
	}
	parts, gone := p.parts(t), 0
	for ; ; gone++ {
		if parts[gone].verify(); parts[gone].Latest > at {
			break
		}
		t.subtract(parts[gone].Held(), parts[gone].Count)
		p.Free(&parts[gone])
	}
	t.setParts(t.first()+gone, len(parts)-gone)
	part, before := &parts[gone], parts[gone]
	p.cut(part, at)
	sum, holds := before.Held().Sub(part.Held()), before.Count-part.Count
	if holds > 0 && part.width() < leastParts {
		p.refill(t, 0)
	}
	t.subtract(sum, holds)
}

// Free empties a tree in one step. The nodes of a large one come back with Reclaim.
func (p *Pool) Free(t *Tree) {
	if t.Count > mostParts && !t.isLeaf() {
		p.dropped = append(p.dropped, *t)
	} else if t.Any() {
		p.takeApart(t)
	}
	*t = Tree{}
}

func (p *Pool) takeApart(t *Tree) {
	if t.verify(); t.isLeaf() {
		p.leaves--
		return
	}
	parts := p.parts(t)
	for i := range parts {
		parts[i].verify()
		p.Free(&parts[i])
	}
	p.giveBack(t.node)
}

// Reclaim takes apart the trees that Free has left, as far as about so many leaves.
func (p *Pool) Reclaim(most int) {
	for ; most > 0 && len(p.dropped) > 0; most -= mostParts {
		last := len(p.dropped) - 1
		t, before := p.dropped[last], p.leaves
		if p.dropped = p.dropped[:last]; last == 0 {
			p.dropped = nil
		}
		p.takeApart(&t)
		most -= int(before - p.leaves)
	}
}

// HasDropped reports whether Reclaim has work.
func (p *Pool) HasDropped() bool { return len(p.dropped) > 0 }

// Gather moves the nodes on the way to a deadline down in the pool.
func (p *Pool) Gather(t *Tree, deadline command.Time) {
	if t.isLeaf() {
		return
	}
	t.node = p.MoveDown(t.node)
	t.seal()
	parts := p.parts(t)
	if i := firstFrom(parts, deadline); i < len(parts) {
		parts[i].verify()
		p.Gather(&parts[i], deadline)
	}
}
