package deadlines

import (
	"unsafe"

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
	start, _ := p.item(box)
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
			if p.expectParts(each) {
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
	if !p.has(t.node) {
		return false
	}
	start, bytes := p.item(t.node)
	from, until := t.first()*treeBytes, (t.first()+t.width())*treeBytes
	if from == until || until > bytes {
		return false
	}
	if d.toward == command.Never {
		from, until = until-treeBytes, min(until+treeBytes, bytes)
	}
	for at := from &^ (lineBytes - 1); at < until; at += lineBytes {
		p.descents.burst.Add(uintptr(unsafe.Add(start, at)))
	}
	return true
}
