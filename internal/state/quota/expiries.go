package quota

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// expiries lists where ids and tombstones lie, by the second in which they end. Metering makes those by the
// hundred thousand a second, and in a store that is nearly full a lap would visit dozens of keys to find each.
//
// It is only a help. Whatever it leaves out or forgets, the sweeper's laps find, and the bounds rest on those alone.
type expiries struct {
	bySecond map[int64]*[]table.Position
	// next is the first second that may have any.
	next  int64
	count int64
	// owed is how many should be taken, to keep ahead of those that are added.
	owed int
}

// expirySeconds is how far ahead they are listed. What lives longer cannot come at a high rate for long.
const expirySeconds = 3600

// spareExpiries may be listed however few records there are.
const spareExpiries = 256

// add takes a record that is garbage once the agreed clock has reached ends.
func (x *expiries) add(at table.Position, ends, clock command.Time) {
	if x.count == 0 {
		*x = expiries{bySecond: x.bySecond, next: int64(clock / command.Second)}
	}
	second := int64((ends-1)/command.Second) + 1
	if second < x.next || second > x.next+expirySeconds {
		return
	}
	list := x.bySecond[second]
	if list == nil {
		list = new([]table.Position)
		x.bySecond[second] = list
	}
	*list, x.count, x.owed = append(*list, at), x.count+1, x.owed+2
}

// take returns at most so many that have ended.
func (x *expiries) take(most int, clock command.Time) []table.Position {
	for ; x.count > 0 && x.next <= int64(clock/command.Second); x.next++ {
		if list := x.bySecond[x.next]; list != nil {
			taken := (*list)[:min(most, len(*list))]
			if *list, x.count = (*list)[len(taken):], x.count-int64(len(taken)); len(*list) == 0 {
				delete(x.bySecond, x.next)
			}
			return taken
		}
	}
	return nil
}

// keepWithin forgets all if most stand for records that are gone. So the
// lists fit in what short ids and holds count for beyond the memory that they take.
func (x *expiries) keepWithin(records int64) {
	if x.count > 2*records+spareExpiries {
		x.bySecond, x.count = map[int64]*[]table.Position{}, 0
	}
}

// expectEnd lists an id or a tombstone that has just been stored.
func (ks *keyspace) expectEnd(key *table.Key, ends command.Time) {
	ks.expiries.add(key.Position(), ends, ks.clock)
	ks.limitExpiries()
}

func (ks *keyspace) limitExpiries() {
	ks.expiries.keepWithin(ks.table.Usage(spaceOnce).Records + ks.table.Usage(spaceHolds).Records)
}

// keepAheadOfExpiries deletes twice as fast as commands add, while anything has ended.
func (s *collector) keepAheadOfExpiries() {
	for ; s.expiries.owed >= len(s.keys); s.expiries.owed -= len(s.keys) {
		s.deleteExpired()
	}
	s.limitExpiries()
}

// deleteExpired deletes a few, and reports whether there may be more. Like a command's,
// its deletions leave the pace as it is. So ids that only take the place of others drive no lap.
func (s *collector) deleteExpired() (more bool) {
	ended := s.expiries.take(len(s.keys), s.clock)
	for i, at := range ended {
		s.table.ExpectAt(&s.keys[i], at)
	}
	s.table.FetchExpected()
	for i := range ended {
		if space, b := s.table.GetAt(&s.keys[i]); b != nil && space != spaceKeys && s.isGarbage(space, b) {
			s.table.Delete(&s.keys[i])
		}
	}
	return len(ended) > 0
}
