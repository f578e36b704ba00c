package deadlines

import (
	"iter"

	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// upTo adds up the holds that end by a time.
func (p *Pool) upTo(t *Tree, at command.Time) (sum int128.Int, holds uint32) {
	if t.Latest <= at {
		return t.Held(), t.Count
	}
	for !t.isLeaf() {
		parts := p.parts(t)
		for i := range parts {
			t = &parts[i]
			if t.verify(); t.Latest > at {
				break
			}
			sum, holds = sum.Add(t.Held()), holds+t.Count
		}
	}
	return sum, holds
}

// SumUpTo is what Cut would return.
func (p *Pool) SumUpTo(t Tree, at command.Time) int128.Int {
	sum, _ := p.upTo(&t, at)
	return sum
}

// SumAfter is what Cut would leave.
func (p *Pool) SumAfter(t Tree, at command.Time) int128.Int { return t.Held().Sub(p.SumUpTo(t, at)) }

// CountAfter counts the holds that Cut would leave.
func (p *Pool) CountAfter(t Tree, at command.Time) uint32 {
	_, holds := p.upTo(&t, at)
	return t.Count - holds
}

// After yields, in order, the leaves that Cut would leave.
func (p *Pool) After(t Tree, at command.Time) iter.Seq[Tree] {
	return func(yield func(Tree) bool) { p.visitAfter(t, at, yield) }
}

func (p *Pool) visitAfter(t Tree, at command.Time, yield func(Tree) bool) (goOn bool) {
	if t.Latest <= at || !t.Any() {
		return true
	} else if t.isLeaf() {
		return yield(t)
	}
	for _, part := range p.parts(&t) {
		if part.verify(); !p.visitAfter(part, at, yield) {
			return false
		}
	}
	return true
}

// FirstAfter is the first deadline after a time, or Never.
func (p *Pool) FirstAfter(t Tree, at command.Time) command.Time {
	if t.Latest <= at || !t.Any() {
		return command.Never
	}
	for !t.isLeaf() {
		parts := p.parts(&t)
		i := firstFrom(parts, at+1)
		verifyAround(parts, i)
		t = parts[i]
	}
	return t.Latest
}

// Earliest is the first deadline, or Never.
func (p *Pool) Earliest(t Tree) command.Time { return p.FirstAfter(t, -1) }

// HasEnd reports whether any hold ends at that time.
func (p *Pool) HasEnd(t Tree, deadline command.Time) bool {
	return deadline <= t.Latest && p.FirstAfter(t, deadline-1) == deadline
}
