package quota

import (
	"bytes"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/events"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// Each replica sweeps when it likes, so the sweeper cannot report a lapse. Whichever passes a
// hold's end first does: the agreed clock at a barrier, or the time of its key at a write.
// For a joint hold, that write is one that replaces its record. Any other leaves it to the next barrier.

// mostLapsesAtAWrite keeps a command from waiting for the lapses of a gateway that has died.
const mostLapsesAtAWrite = 256

// In an ending, a few bits of a hash of the hold's key lie above the position of its record.
const positionBits = 44

func (e ending) position() table.Position { return table.Position(e.place % (1 << positionBits)) }

// ownerBits only spares a write some looks at other keys' holds that end in the same nanosecond. So a few words of the key will do.
func ownerBits(key []byte) uint64 {
	const odd = 0x9e3779b97f4a7c15
	var mixed uint64
	if last := len(key) - 8; last >= 0 {
		mixed = (le.Uint64(key)*odd+le.Uint64(key[last/2:]))*odd + le.Uint64(key[last:])
	} else {
		mixed = uint56(key)
	}
	return mixed * odd >> positionBits << positionBits
}

func endingOf(record *table.Key, h hold) ending {
	key, _ := splitHoldName(record.Name)
	return ending{h.deadline, ownerBits(key) | uint64(record.Position())}
}

// listHold is for a hold's record that is about to be stored.
func (ks *keyspace) listHold(record *table.Key, h hold) {
	if ks.unlistHold(record); ks.feed != nil && !h.isTombstone() {
		ks.openHolds.add(endingOf(record, h))
	}
}

// unlistHold is for one that is about to be replaced or deleted, if it exists.
func (ks *keyspace) unlistHold(record *table.Key) {
	if ks.feed == nil {
		return
	}
	if b := ks.table.Get(record); b != nil {
		if h := decodeHold(b); !h.isTombstone() && h.deadline > ks.clock {
			ks.openHolds.remove(endingOf(record, h))
		}
	}
}

// lapseCount bounds the reports of one barrier or write. It counts none for holds that were dropped, which another replica may have swept.
type lapseCount struct {
	left int
	// last is the ending that was looked at last, since two holds may share one.
	last ending
}

// noteLapsesAt reports the holds with that ending whose counters have them until then, and have not passed it. ownerOf may return nil.
func (ks *keyspace) noteLapsesAt(at ending, count *lapseCount, ownerOf func(holdName []byte) *value) {
	if at == count.last {
		return
	}
	count.last = at
	ks.table.VisitAt(at.position(), spaceHolds, func(both, b []byte) {
		key, name := splitHoldName(both)
		if h := decodeHold(b); h.deadline == at.time && ownerBits(key)>>positionBits == at.place>>positionBits && ks.serves(key) {
			if v := ownerOf(both); v != nil && v.owns(h, v.last) && v.deadline() > h.deadline {
				ks.feed.Note(&events.Event{Kind: events.Lapsed, Time: h.deadline, Key: key, Hold: name, Amount: h.amount})
				count.left--
			}
		}
	})
}

// noteLapsesThrough is for a barrier.
func (ks *keyspace) noteLapsesThrough(clock command.Time) {
	count := lapseCount{left: events.MostAtABarrier + 1}
	var owner value
	for at := range ks.fetchedThrough(&ks.openHolds, clock) {
		if count.left <= 0 {
			break
		}
		ks.noteLapsesAt(at, &count, func(name []byte) *value { owner = ks.owner(name); return &owner })
	}
	count.last = ending{}
	horizon := clock
	if !ks.rules.hasEventsOfFormat8 {
		horizon = max(clock, ks.feed.Horizon())
	}
	for at := range ks.fetchedThrough(&ks.jointHolds, horizon) {
		if count.left <= 0 {
			break
		}
		ks.noteJointLapsesAt(at, clock, &count)
	}
	if count.left <= 0 {
		ks.feed.LoseAny()
	}
}

// relistJointHold is for a name whose record is being replaced.
func (ks *keyspace) relistJointHold(name *table.Key, old, next remembered) {
	if ks.feed == nil {
		return
	}
	if old.pins(ks.clock) {
		ks.jointHolds.remove(ending{old.end(), uint64(name.Position())})
	}
	if next.pins(ks.clock) {
		ks.jointHolds.add(ending{next.end(), uint64(name.Position())})
	}
}

func (ks *keyspace) noteJointLapsesAt(at ending, clock command.Time, count *lapseCount) {
	if at == count.last {
		return
	}
	count.last = at
	ks.table.VisitAt(at.position(), spaceOnce, func(name, b []byte) {
		if record := decodeRemembered(b); record.end() == at.time {
			count.left -= ks.noteLapsedBudgets(name, record, clock)
		}
	})
}

// noteJointLapse reports each budget of a hold that has lapsed between the agreed clock and now.
func (ks *keyspace) noteJointLapse(name []byte, record remembered, now command.Time) {
	if record.end() <= now {
		ks.noteLapsedBudgets(name, record, now)
	}
}

// noteLapsedBudgets reports those for which the hold has ended, by now or by their own times, and returns how many.
func (ks *keyspace) noteLapsedBudgets(name []byte, record remembered, now command.Time) (noted int) {
	if record.end() <= ks.clock || !ks.hasFeed() {
		return 0
	}
	for b := range record.openBudgets {
		if key := ks.keyOfLapse(b); key != nil && ks.serves(key) && (record.end() <= now || record.end() <= ks.timeOfKey(key)) {
			ks.feed.NoteJointLapse(&events.Event{Kind: events.Lapsed, Time: record.end(), Key: key, Hold: name, Amount: b.held() + b.advanced()})
			noted++
		}
	}
	return noted
}

// noteLapsesOf is for a write, before it brings the counter up to its time.
func (ks *keyspace) noteLapsesOf(key []byte, v value, now command.Time) {
	if !ks.openHolds.anyBetween(v.holds.soonest, now) {
		return // only joint holds have lapsed, if any
	}
	count, own := lapseCount{left: mostLapsesAtAWrite}, ownerBits(key)
	ownerOf := func(name []byte) *value {
		if other, _ := splitHoldName(name); !bytes.Equal(other, key) {
			return nil
		}
		return &v
	}
	for n := range ks.deadlines.after(v.holds.root, ks.clock) {
		if n.deadline > now || n.deadline >= v.deadline() {
			return
		}
		for at := range ks.openHolds.from(ending{n.deadline, own}) {
			if at.time != n.deadline || at.place>>positionBits != own>>positionBits {
				break
			}
			if ks.noteLapsesAt(at, &count, ownerOf); count.left <= 0 {
				ks.feed.Lose(key)
				return
			}
		}
	}
}
