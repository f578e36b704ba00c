// Package cstruct is Lamport's command histories, written to be obviously right
// rather than fast. The protocol never compares histories: it works on bitmaps
// and frontiers. Tests and the simulator check what it learns against this.
//
// A history is a sequence of distinct commands in which neighbours that do not
// conflict may be swapped. So all that matters about it is which commands it
// holds, and the order of each pair that conflicts. One history is a prefix of
// another if appending commands turns it into the other. Under that order any two
// histories have a greatest lower bound, and those with any upper bound at all
// are compatible and have a least one. Generalized Paxos promises that what
// learners learn only grows, and is always compatible.
//
// No operation is worse than quadratic.
package cstruct

import "slices"

// History is a command history. It is a value: no method changes its receiver.
// Histories that meet in one call must have the same conflict function.
type History[C comparable] struct {
	conflict func(a, b C) bool
	commands []C
}

// New returns the history of the given commands. conflict must be symmetric.
func New[C comparable](conflict func(a, b C) bool, commands ...C) History[C] {
	return History[C]{conflict: conflict}.Append(commands...)
}

// Append returns h followed by those of the commands that it does not hold yet.
func (h History[C]) Append(commands ...C) History[C] {
	h.commands = slices.Clip(h.commands) // so that append copies
	for _, c := range commands {
		if !h.Contains(c) {
			h.commands = append(h.commands, c)
		}
	}
	return h
}

// Len is the number of commands.
func (h History[C]) Len() int { return len(h.commands) }

// Commands returns one of the sequences that the history stands for.
func (h History[C]) Commands() []C { return slices.Clone(h.commands) }

// Contains reports whether h holds c.
func (h History[C]) Contains(c C) bool { return slices.Contains(h.commands, c) }

// IsPrefixOf reports whether appending commands to h can give g.
func (h History[C]) IsPrefixOf(g History[C]) bool { return h.GLB(g).Len() == h.Len() }

// Equal reports whether h and g differ only in the order of commands that commute.
func (h History[C]) Equal(g History[C]) bool { return h.Len() == g.Len() && h.IsPrefixOf(g) }

// GLB returns the longest history that is a prefix of both h and g. It moves a
// command to the result whenever that command could come first in what remains
// of both.
func (h History[C]) GLB(g History[C]) History[C] {
	common := History[C]{conflict: h.conflict}
	var passedOver []C
	rest := g.Commands()
	for _, c := range h.commands {
		i := slices.Index(rest, c)
		if i >= 0 && h.commutesWithAll(c, passedOver) && h.commutesWithAll(c, rest[:i]) {
			common.commands = append(common.commands, c)
			rest = slices.Delete(rest, i, i+1)
		} else {
			passedOver = append(passedOver, c)
		}
	}
	return common
}

func (h History[C]) commutesWithAll(c C, others []C) bool {
	return !slices.ContainsFunc(others, func(other C) bool { return h.conflict(other, c) })
}

// LUB returns the shortest history that has both h and g as prefixes, if any
// has. It can only be h followed by the rest of g, in g's order.
func (h History[C]) LUB(g History[C]) (lub History[C], ok bool) {
	lub = h.Append(g.commands...)
	if !g.IsPrefixOf(lub) {
		return History[C]{conflict: h.conflict}, false
	}
	return lub, true
}

// Compatible reports whether h and g can still grow into the same history.
func (h History[C]) Compatible(g History[C]) bool {
	_, ok := h.LUB(g)
	return ok
}
