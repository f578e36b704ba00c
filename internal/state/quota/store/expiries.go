package store

import (
	"cmp"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// expiries lists where ids and tombstones lie, by the tick in which they end. Metering makes those by the
// hundred thousand a second, and in a store that is nearly full a lap would visit dozens of keys to find each.
//
// The sweep map is told of whatever it leaves out, misses or forgets, so the sweeper's laps find that.
type expiries struct {
	byTick map[int64]*[]table.Position
	// next is the first tick that may have any.
	next  int64
	Count int64
	// owed is how many should be taken, to keep up with those that are added.
	owed int
	// cutsLast says from which end of a list some were last taken.
	cutsLast bool
	// Any that is not listed ends between these times.
	unlistedFrom, unlistedTo command.Time
}

// expiryTicks is how far ahead they are listed. What lives longer cannot come at a high rate for long.
const expiryTicks = int64(3600 * command.Second / ExpiryTick)

const ExpiryTick = command.Second / 16

// StepsLeftToCommands of Sweep outlast the gaps in steady traffic.
const StepsLeftToCommands = 16

// SpareExpiries may be listed however few records there are.
const SpareExpiries = 256

// add takes a record that is garbage once the agreed clock has reached ends.
func (x *expiries) add(at table.Position, ends, clock command.Time) (listed bool) {
	if x.Count == 0 {
		x.next = int64(clock / ExpiryTick)
	}
	tick := int64((ends-1)/ExpiryTick) + 1
	if tick < x.next || tick > x.next+expiryTicks {
		x.leaveOut(ends, ends, clock)
		return false
	}
	list := x.byTick[tick]
	if list == nil {
		list = new([]table.Position)
		x.byTick[tick] = list
	}
	*list, x.Count, x.owed = append(*list, at), x.Count+1, x.owed+1
	if x.lags(clock) {
		x.owed++
	}
	return true
}

// lags reports that some may have waited for longer than steady traffic leaves them. The agreed clock ends a barrier's worth at once.
func (x *expiries) lags(clock command.Time) bool {
	return x.next < int64((clock-2*record.ClockAge)/ExpiryTick)
}

// leaveOut notes that some which end between two times are not listed.
func (x *expiries) leaveOut(from, to, clock command.Time) {
	if x.unlistedTo <= clock {
		x.unlistedFrom = from
	}
	x.unlistedFrom, x.unlistedTo = min(x.unlistedFrom, from), max(x.unlistedTo, to)
}

// hasAllAt reports whether all that end at a time after the agreed clock are listed.
func (x *expiries) hasAllAt(ends command.Time) bool {
	return ends < x.unlistedFrom || ends > x.unlistedTo
}

// ending counts those of the tick in which the agreed clock stands. Some may have ended, though take does not yet return them.
func (x *expiries) ending(clock command.Time) int64 {
	if list := x.byTick[int64(clock/ExpiryTick)+1]; list != nil {
		return int64(len(*list))
	}
	return 0
}

// take returns at most so many that have ended.
func (x *expiries) take(most int, clock command.Time) []table.Position {
	for ; x.Count > 0 && x.next <= int64(clock/ExpiryTick); x.next++ {
		if list := x.byTick[x.next]; list != nil {
			taken := x.cut(list, min(most, len(*list)))
			if x.Count -= int64(len(taken)); len(*list) == 0 {
				delete(x.byTick, x.next)
			}
			return taken
		}
	}
	return nil
}

// cut takes from each end of a list in turn. Records that lived long lie at one and the others at the other, and new ones come mixed.
func (x *expiries) cut(list *[]table.Position, count int) (taken []table.Position) {
	all := *list
	if x.cutsLast = !x.cutsLast; x.cutsLast {
		*list, taken = all[:len(all)-count], all[len(all)-count:]
	} else {
		taken, *list = all[:count], all[count:]
	}
	return taken
}

// keepWithin forgets all if most stand for records that are gone. So the
// lists fit in what short ids and holds count for beyond the memory that they take.
func (x *expiries) keepWithin(records int64) (forgot bool) {
	if x.Count > 2*records+SpareExpiries {
		x.byTick, x.Count = map[int64]*[]table.Position{}, 0
		return true
	}
	return false
}

// expectEnd lists an id or a tombstone that has just been stored.
func (s *Store) expectEnd(key *table.Key, ends command.Time) {
	if listed := s.Expiries.add(key.Position(), ends, s.Clock); !listed {
		s.NoteEnd(key.Position(), ends)
	}
	s.limitExpiries()
}

func (s *Store) limitExpiries() {
	if forgot := s.Expiries.keepWithin(s.Table.Usage(record.SpaceOnce).Records + s.Table.Usage(record.SpaceHolds).Records); forgot {
		s.Expiries.leaveOut(0, s.Clock+command.Time(expiryTicks+1)*ExpiryTick, s.Clock)
		s.SweepMap.Doubt()
	}
}

// keepUpWithExpiries deletes as fast as commands add, or twice as fast if it lags. At an even
// pace each new record takes the place of an old one. Any faster, and others must be moved there.
func (s *collector) keepUpWithExpiries() {
	for s.store.Expiries.owed >= len(s.keys) {
		s.store.Expiries.owed -= cmp.Or(s.DeleteExpired(), len(s.keys))
		s.leftToCommands = StepsLeftToCommands
	}
	s.store.limitExpiries()
}

// leavesExpiriesToCommands reports that a burst of deletions would only undo that even pace.
func (s *collector) leavesExpiriesToCommands() bool {
	return s.leftToCommands > 0 && !s.store.Expiries.lags(s.store.Clock)
}

// DeleteExpired deletes a few, and returns how many it has taken from the lists. Like a command's,
// its deletions leave the pace as it is. So ids that only take the place of others drive no lap.
func (s *collector) DeleteExpired() (taken int) {
	ended := s.store.Expiries.take(len(s.keys), s.store.Clock)
	for i, at := range ended {
		s.store.Table.ExpectAt(&s.keys[i], at)
	}
	s.store.Table.FetchExpected()
	for i := range ended {
		if space, b := s.store.Table.GetAt(&s.keys[i]); b != nil && isListable(space, b) && s.IsGarbage(space, b) {
			s.store.Table.Delete(&s.keys[i])
		} else if b != nil || s.store.Table.AnySpilled() {
			s.store.NoteEnd(ended[i], s.store.Clock) // it may be there, behind another
		}
	}
	return len(ended)
}

// deleteExpiredUpTo is DeleteExpired for about so many.
func (s *collector) deleteExpiredUpTo(most int) (more bool) {
	for more = true; more && most > 0; most -= len(s.keys) {
		more = s.DeleteExpired() > 0
	}
	return more
}

// isListable reports whether a record is of a kind that expiries has, and can go with no more ado.
func isListable(space table.Space, b []byte) bool {
	return space == record.SpaceHolds || space == record.SpaceOnce && !record.DecodeRemembered(b).IsOpenHold()
}
