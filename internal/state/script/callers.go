package script

import (
	"cmp"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// callers divides one user's turn and room among those behind it. The user is then an edge that may not
// act for them, so it could make up any number of them. That gains it no turn, since they divide only its own.
type callers struct {
	byID map[command.Owner]*caller
	// tasks counts those of all, and runs is the clock by which they take turns.
	tasks int
	runs  uint64
}

type caller struct {
	id       command.Owner
	tasks    int
	servedAt uint64
}

// modestPart of a user's tasks, as one in so many, is too little to be the reason why it has no room.
const modestPart = 8

// find keeps nothing until add.
func (all *callers) find(id command.Owner) *caller {
	if c := all.byID[id]; c != nil {
		return c
	}
	return &caller{id: id}
}

func (all *callers) add(c *caller) {
	if all.byID == nil {
		all.byID = map[command.Owner]*caller{}
	}
	all.byID[c.id], all.tasks, c.tasks = c, all.tasks+1, c.tasks+1
}

func (all *callers) remove(c *caller) {
	if all.tasks, c.tasks = all.tasks-1, c.tasks-1; c.tasks == 0 {
		delete(all.byID, c.id)
	}
}

func (all *callers) isModest(c *caller) bool { return c.tasks*modestPart < all.tasks }

func (all *callers) served(c *caller) {
	all.runs++
	c.servedAt = all.runs
}

// rotate puts first the tasks of whoever has waited longest. Each caller's keep their order.
func (all *callers) rotate(tasks []*task) {
	if len(all.byID) > 1 {
		slices.SortStableFunc(tasks, func(a, b *task) int { return cmp.Compare(a.caller.servedAt, b.caller.servedAt) })
	}
}
