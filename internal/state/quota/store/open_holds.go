package store

import (
	"bytes"
	"container/heap"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// OpenHolds lists the holds of TH.RESERVE by their ends, so that a barrier finds those that lapse.
//
// A command can take any number of holds from their counter in one step, by deleting it or by passing their ends. No barrier
// should have to look at those. So the command takes a few out of the shared list, and a counter with
// more than a few, of either kind, has all in a list of its own, which one look at the counter settles.
type OpenHolds struct {
	Shared Endings
	// own is by key. ownCount and ownSparseBytes are its totals.
	own                      map[string]*ownEndings
	ownCount, ownSparseBytes int64
	// disownedUntil is the latest ending that has left the shared list before its record has gone.
	disownedUntil command.Time
}

// FewHolds of a counter go in the shared list.
const FewHolds = MostLapsesAtAWrite

// ownEndings are those of one set of holds.
type ownEndings struct {
	Endings
	generation uint64
	// isWhole means that the set needs none in the shared list. That is so for any large one, unless it is from format 8.
	isWhole bool
}

func (l *ownEndings) hasAll() bool { return l != nil && l.isWhole }

// Count is how many are listed.
func (o *OpenHolds) Count() int64 { return o.Shared.Count + o.ownCount }

// Bytes is what their prices allow for them.
func (o *OpenHolds) Bytes() int64 { return o.Count() * EndingBytes }

// sparseBytes is what the lists take beyond that.
func (o *OpenHolds) sparseBytes() int64 {
	return beyondReserve(o.Shared.sparseBytes() + o.ownSparseBytes)
}

// count adds a list to the totals, or with a sign of -1 takes it off.
func (o *OpenHolds) count(l *ownEndings, keyBytes int, sign int64) {
	const listBytes = 256
	o.ownCount, o.ownSparseBytes = o.ownCount+sign*l.Count, o.ownSparseBytes+sign*(l.sparseBytes()+listBytes+int64(keyBytes))
}

// ownOf returns nil unless the set has a list.
func (o *OpenHolds) ownOf(key []byte, generation uint64) *ownEndings {
	if l := o.own[string(key)]; l != nil && l.generation == generation {
		return l
	}
	return nil
}

// makeOwn replaces the list of any earlier set, which will never own a hold again.
func (o *OpenHolds) makeOwn(key []byte, generation uint64) *ownEndings {
	l := o.own[string(key)]
	if l != nil && l.generation == generation {
		return l
	}
	if l != nil {
		o.count(l, len(key), -1)
	}
	if o.own == nil {
		o.own = map[string]*ownEndings{}
	}
	l = &ownEndings{generation: generation}
	o.own[string(key)] = l
	o.count(l, len(key), 1)
	return l
}

func (o *OpenHolds) addOwn(l *ownEndings, key []byte, x Ending) {
	o.count(l, len(key), -1)
	l.gathering = o.Shared.gathering
	l.add(x)
	o.count(l, len(key), 1)
}

func (o *OpenHolds) removeOwn(key []byte, generation uint64, x Ending) (found bool) {
	l := o.ownOf(key, generation)
	if l == nil {
		return false
	}
	o.count(l, len(key), -1)
	found = l.remove(x)
	o.count(l, len(key), 1)
	return found
}

// changeAll changes every list of open holds, and forgets those that are empty and no longer needed.
func (ls *Lapses) changeAll(change func(*Endings)) {
	o := &ls.OpenHolds
	change(&o.Shared)
	for key, l := range o.own {
		o.count(l, len(key), -1)
		if change(&l.Endings); l.Count > 0 || l.isWhole && ls.isLarge(key, l.generation) {
			o.count(l, len(key), 1)
		} else {
			delete(o.own, key)
		}
	}
	if len(o.own) == 0 {
		o.own = nil // a map never shrinks by itself
	}
}

func (ls *Lapses) isLarge(key string, generation uint64) bool {
	set := ls.store.ValueOf([]byte(key)).Holds
	return set.Generation == generation && set.Count > FewHolds
}

// DropThrough removes all holds that end by a time, of both kinds.
func (ls *Lapses) DropThrough(time command.Time) {
	ls.changeAll(func(l *Endings) { l.DropThrough(time) })
	ls.JointHolds.DropThrough(time)
}

// SetApart moves a large set's holds from the shared list to its own. It takes a step for each deadline, so a command may call it only
// when the set has just become large. No write then has to search the shared list, where others' holds may lie between its deadlines.
func (ls *Lapses) SetApart(key []byte, set *record.HoldSet) {
	if ls.store.Feed == nil || ls.store.Holds.SetsWithoutStep() {
		return
	}
	own := ls.OpenHolds.makeOwn(key, set.Generation)
	if own.isWhole {
		return
	}
	own.isWhole = true
	ls.visitEndingsOf(key, set, nil, set.Latest, func(x Ending, found bool) bool {
		if found {
			for range ls.countOfSet(x, key, set) {
				ls.OpenHolds.addOwn(own, key, x)
				ls.unlistDisowned(x)
			}
		}
		return true
	})
}

// In an ending, a few bits of a hash of the hold's key lie above the position of its record.
const positionBits = 44

func (e Ending) position() table.Position { return table.Position(e.place % (1 << positionBits)) }

func (e Ending) ownerBits() uint64 { return e.place >> positionBits << positionBits }

// ownerBits only spares a write some looks at other keys' holds that end in the same nanosecond. So a few words of the key will do.
func ownerBits(key []byte) uint64 {
	const odd = 0x9e3779b97f4a7c15
	var mixed uint64
	if last := len(key) - 8; last >= 0 {
		mixed = (record.Le.Uint64(key)*odd+record.Le.Uint64(key[last/2:]))*odd + record.Le.Uint64(key[last:])
	} else {
		mixed = record.Uint56(key)
	}
	return mixed * odd >> positionBits << positionBits
}

// listHold is for an open hold that has just been stored, and is one of so many on its counter.
func (ls *Lapses) listHold(held *table.Key, h record.Hold, among uint32) {
	if ls.store.Feed == nil {
		return
	}
	key, _ := record.SplitHoldName(held.Name)
	x, own := Ending{h.Deadline, ownerBits(key) | uint64(held.Position())}, ls.OpenHolds.ownOf(key, h.Generation)
	if own == nil && among > FewHolds {
		own = ls.OpenHolds.makeOwn(key, h.Generation)
	}
	if own != nil {
		ls.OpenHolds.addOwn(own, key, x)
	} else {
		ls.OpenHolds.Shared.add(x)
	}
}

// unlistHold is for a record that is about to be replaced or deleted, if it exists.
func (ls *Lapses) unlistHold(held *table.Key) {
	b := ls.store.Table.Get(held)
	if b == nil || ls.store.Feed == nil {
		return
	}
	if h := record.DecodeHold(b); !h.IsTombstone() && h.Deadline > ls.store.Clock {
		key, _ := record.SplitHoldName(held.Name)
		if x := (Ending{h.Deadline, ownerBits(key) | uint64(held.Position())}); !ls.OpenHolds.removeOwn(key, h.Generation, x) {
			ls.unlistShared(x)
		}
	}
}

// unlistShared leaves an ending that two holds may share, since that of one may be gone already. One too many only costs a barrier a look.
func (ls *Lapses) unlistShared(x Ending) {
	holds := 0
	if x.time <= ls.OpenHolds.disownedUntil && ls.store.Table.Walker.IsShared(x.position()) {
		ls.visitHoldsAt(x, func([]byte, record.Hold) { holds++ })
	}
	if holds <= 1 {
		ls.OpenHolds.Shared.remove(x)
	}
}

// unlistDisowned is for a hold that its counter is about to lose, or has in its own list, and whose record stays.
func (ls *Lapses) unlistDisowned(x Ending) {
	ls.OpenHolds.disownedUntil = max(ls.OpenHolds.disownedUntil, x.time)
	ls.unlistShared(x)
}

// visitHoldsAt shows the records that have an ending. There is seldom more than one.
func (ls *Lapses) visitHoldsAt(x Ending, visit func(holdName []byte, h record.Hold)) {
	ls.EndingsLookedAt++
	ls.store.Table.Walker.VisitAt(x.position(), record.SpaceHolds, func(name, b []byte) {
		key, _ := record.SplitHoldName(name)
		if h := record.DecodeHold(b); h.Deadline == x.time && ownerBits(key) == x.ownerBits() {
			visit(name, h)
		}
	})
}

// visitEndingsOf shows, in order and once each, the endings that may be of a set's holds, from the agreed clock up to a time.
// It looks in the shared list, and in own unless that is nil, and visit may change them. Where it finds none, it calls visit with false.
func (ls *Lapses) visitEndingsOf(key []byte, set *record.HoldSet, own *ownEndings, last command.Time, visit func(x Ending, found bool) (goOn bool)) {
	owner := ownerBits(key)
	for next, goOn := (Ending{ls.store.Clock + 1, owner}), true; goOn && next.time <= last; {
		deadline := ls.store.Deadlines.FirstAfter(set.Tree, next.time-1)
		if deadline > last {
			return
		} else if deadline > next.time {
			next = Ending{deadline, owner}
		}
		x := Ending{time: command.Never}
		if !own.hasAll() {
			x = ls.OpenHolds.Shared.firstFrom(next)
		}
		if own != nil {
			if other := own.firstFrom(next); other.before(x) {
				x = other
			}
		}
		found := x.time == deadline && x.ownerBits() == owner
		if next = (Ending{max(x.time, deadline+1), owner}); found {
			next = Ending{deadline, x.place + 1}
		}
		goOn = visit(x, found)
	}
}

// unlistThrough takes from the shared list a few holds that a set is about to lose, since they end by a time.
func (ls *Lapses) unlistThrough(key []byte, set *record.HoldSet, last command.Time) {
	if ls.OpenHolds.ownOf(key, set.Generation).hasAll() {
		return
	}
	steps := 0
	ls.visitEndingsOf(key, set, nil, last, func(x Ending, found bool) bool {
		if found && ls.countOfSet(x, key, set) > 0 {
			ls.unlistDisowned(x)
		}
		steps++
		return steps < 2*FewHolds // one for each hold, and one to leave its deadline
	})
}

func (ls *Lapses) countOfSet(x Ending, key []byte, set *record.HoldSet) (count int64) {
	ls.visitHoldsAt(x, func(name []byte, h record.Hold) {
		owner, _ := record.SplitHoldName(name)
		count += record.OneIf(h.Generation == set.Generation && bytes.Equal(owner, key))
	})
	return count
}

// dueEndings goes through several lists as if they were one. It is a heap of those that have any left.
type dueEndings []endingsCursor

// dueThrough is for the endings up to a time. Of a counter's own list it takes only those that the counter has until then, and has not passed.
func (ls *Lapses) dueThrough(last command.Time) (due dueEndings) {
	due = due.with(ls.OpenHolds.Shared.cursor(0, last))
	for key, l := range ls.OpenHolds.own {
		if l.Count == 0 || l.Blocks[0][0].time > last {
			continue
		}
		if v := ls.store.ValueOf([]byte(key)); v.Holds.Generation == l.generation {
			due = due.with(l.cursor(v.Last+1, min(last, v.Deadline()-1)))
		}
	}
	heap.Init(&due)
	return due
}

func (d dueEndings) with(c endingsCursor) dueEndings {
	if c.done() {
		return d
	}
	return append(d, c)
}

// take fills some room with the next endings, as far as there are any.
func (d *dueEndings) take(room []Ending) []Ending {
	for i := range room {
		if len(*d) == 0 {
			return room[:i]
		}
		first := &(*d)[0]
		room[i] = first.ending()
		if first.advance(); first.done() {
			heap.Pop(d)
		} else {
			heap.Fix(d, 0)
		}
	}
	return room
}

func (d dueEndings) Len() int           { return len(d) }
func (d dueEndings) Less(i, j int) bool { return d[i].ending().before(d[j].ending()) }
func (d dueEndings) Swap(i, j int)      { d[i], d[j] = d[j], d[i] }
func (d *dueEndings) Push(c any)        { *d = append(*d, c.(endingsCursor)) }

func (d *dueEndings) Pop() any {
	*d = (*d)[:len(*d)-1]
	return nil
}
