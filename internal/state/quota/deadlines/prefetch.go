package deadlines

import (
	"github.com/tallyhouse/tallyhouse/internal/base/prefetch"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// descents go down many trees together, a level at a time, so that their misses of the cache overlap.
type descents struct {
	open  []descent
	burst prefetch.Burst
}

type descent struct {
	tree *Tree
	// toward is Never for a hold that is to be added, and zero if only the box is wanted.
	toward command.Time
}

// Expect notes a box that is about to be read, and the deadline of a hold that may leave its tree. That is Never if one may come, and otherwise zero.
// The pool must not change until FetchExpected.
func (p *Pool) Expect(box Place, toward command.Time) {
	if !p.has(box) {
		return
	}
	start := p.item(box)
	if p.descents.burst.Add(uintptr(start)); toward != 0 {
		p.descents.open = append(p.descents.open, descent{&(*Box)(start).Tree, toward})
	}
}

// FetchExpected brings those boxes into the cache, and the nodes on the way to those deadlines. It trusts nothing that it reads.
func (p *Pool) FetchExpected() {
	const mostLevels = 6
	d := &p.descents
	d.burst.Fetch()
	for level := 0; level < mostLevels && len(d.open) > 0; level++ {
		left := d.open[:0]
		for _, each := range d.open {
			if level > 0 {
				parts := p.parts(each.tree)
				if i := len(parts) - 1; each.toward == command.Never {
					each.tree = &parts[i]
				} else {
					each.tree = &parts[firstFrom(parts[:i], each.toward)]
				}
			}
			// A tree with no more holds than parts has only leaves.
			if !each.tree.isLeaf() && p.expectParts(each) && int(each.tree.Count) > each.tree.width() {
				left = append(left, each)
			}
		}
		d.open = left
		d.burst.Fetch()
	}
	d.open = d.open[:0]
}

// expectParts reports whether the tree has parts that are safe to read.
func (p *Pool) expectParts(d descent) bool {
	t := d.tree
	from, until, bytes := t.first()*treeBytes, (t.first()+t.width())*treeBytes, t.node.size().bytes()
	if !p.has(t.node) || from == until || until > bytes {
		return false
	}
	start, b := uintptr(p.item(t.node)), &p.descents.burst
	if d.toward == command.Never {
		b.Add(start + uintptr(until-treeBytes))
		b.Add(start + uintptr(min(until, bytes-1)))
		return true
	}
	for at := from &^ (lineBytes - 1); at < until; at += lineBytes {
		b.Add(start + uintptr(at))
	}
	return true
}
