package store

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// tickLists has the positions of records, by the tick in which they end.
type tickLists struct {
	byTick map[int64]*positions
	// next is the first tick that may have any.
	next  int64
	Count int64
	// recent saves most looks at the map. It goes by the low bits of a tick.
	recent [16]struct {
		tick int64
		list *positions
	}
}

// expiryTicks is how far ahead they are listed. What lives longer cannot come at a high rate for long.
const expiryTicks = int64(3600 * command.Second / ExpiryTick)

const ExpiryTick = command.Second / 16

// positions is a queue in blocks. Millions of calls end in one tick, and to copy a list of those would hold commands up.
type positions struct {
	full [][]table.Position
	last []table.Position
}

const blockPositions = 512

func (p *positions) count() (n int) {
	if len(p.full) > 0 {
		n = len(p.full[0]) + (len(p.full)-1)*blockPositions
	}
	return n + len(p.last)
}

func (p *positions) push(at table.Position) {
	if len(p.last) == blockPositions {
		p.full = append(p.full, p.last)
		p.last = make([]table.Position, 0, blockPositions)
	}
	p.last = append(p.last, at)
}

func (p *positions) take(most int) (taken []table.Position) {
	first := &p.last
	if len(p.full) > 0 {
		first = &p.full[0]
	}
	taken = (*first)[:min(most, len(*first))]
	*first = (*first)[len(taken):]
	if len(*first) == 0 {
		*first = nil
		p.full = p.full[min(1, len(p.full)):]
	}
	return taken
}

// add takes a record that is garbage once the agreed clock has reached ends.
func (x *tickLists) add(at table.Position, ends, clock command.Time) (listed bool) {
	if x.Count == 0 {
		x.next = int64(clock / ExpiryTick)
	}
	tick := int64((ends-1)/ExpiryTick) + 1
	if tick < x.next || tick > x.next+expiryTicks {
		return false
	}
	x.listOf(tick).push(at)
	x.Count++
	return true
}

func (x *tickLists) listOf(tick int64) *positions {
	r := &x.recent[uint64(tick)%uint64(len(x.recent))]
	if r.list != nil && r.tick == tick && len(r.list.last) > 0 {
		return r.list
	}
	r.tick, r.list = tick, x.byTick[tick]
	if r.list == nil {
		if x.byTick == nil {
			x.byTick = map[int64]*positions{}
		}
		r.list = &positions{last: make([]table.Position, 0, 4)}
		x.byTick[tick] = r.list
	}
	return r.list
}

// ending counts those of the tick in which the agreed clock stands. Some may have ended, though take does not yet return them.
func (x *tickLists) ending(clock command.Time) int64 {
	if list := x.byTick[int64(clock/ExpiryTick)+1]; list != nil {
		return int64(list.count())
	}
	return 0
}

// isDue is false if take would return none.
func (x *tickLists) isDue(clock command.Time) bool {
	return x.Count > 0 && x.next <= int64(clock/ExpiryTick)
}

// take returns at most so many that have ended.
func (x *tickLists) take(most int, clock command.Time) []table.Position {
	for ; x.isDue(clock); x.next++ {
		if list := x.byTick[x.next]; list != nil {
			taken := list.take(most)
			x.Count -= int64(len(taken))
			if len(list.last) == 0 {
				delete(x.byTick, x.next)
			}
			return taken
		}
	}
	return nil
}
