package follow

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/replication/digest"
	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
)

// Watch is what a follower knows of the voters.
type Watch struct {
	waits timeouts.Protocol
	name  uint64
	// voters is by link. Those that are no members count only if they are beyond epoch, which is the follower's own.
	voters [roster.FirstSeat]voter
	epoch  uint64
	dueAt  time.Duration

	// These are from the last voter that was serving, as it was at servedAt.
	roundTrip, servedAt time.Duration
	room                price.Footprint
	// time is the best reading that such a voter has given.
	time reading

	// marks are those that the follower has yet to reach, oldest first, and reached is the last that it has.
	marks   []mark
	reached mark
}

// voter is a voter's last bulletin. heardAt is zero if there is none, or its connections have closed since.
type voter struct {
	Bulletin
	heardAt time.Duration
}

// reading says that the cluster had some time at a moment between asked and heard.
type reading struct {
	time         command.Time
	asked, heard time.Duration
}

func (r reading) least(now time.Duration) command.Time { return r.time + command.Time(now-r.heard) }

func (r reading) most(now time.Duration) command.Time { return r.time + command.Time(now-r.asked) }

// outweighs reports that a later reading is the vaguer, and does not prove this one wrong. That is so if it has
// waited out a pause. The cluster's time may drift by one part in a hundred, and its voters differ by up to spread.
func (r reading) outweighs(later reading, spread time.Duration) bool {
	now := later.heard
	doubt := command.Time((now-r.heard)/100 + spread)
	least, most := r.least(now)-doubt, r.most(now)+doubt
	return r.time != 0 && most-least < later.most(now)-later.least(now) && later.least(now) <= most && least <= later.most(now)
}

// mark says that all which a serving voter had settled at some time lies within a base.
type mark struct {
	at   time.Duration
	base uint64
}

// maxMarks keeps a follower that is far behind from gathering them without end. Its lag only gets coarser.
const maxMarks = 1024

// NewWatch returns a Watch that has heard nobody. Its name must be drawn at random.
func NewWatch(waits timeouts.Protocol, name uint64) *Watch {
	return &Watch{waits: waits, name: name}
}

// Due returns when to Ask.
func (w *Watch) Due() time.Duration { return w.dueAt }

// Ask returns the report as it is to be sent to every voter.
func (w *Watch) Ask(now time.Duration, m Report) *Report {
	w.dueAt, m.asked = now+w.waits.Heartbeat, asking{w.name, now}
	return &m
}

// Hear takes in a bulletin of the follower's own cluster, unless it is older than the last.
func (w *Watch) Hear(now time.Duration, from int, b *Bulletin) {
	if b.asked.watch != w.name || b.asked.at <= w.voters[from].asked.at || b.asked.at > now {
		return
	}
	w.voters[from] = voter{*b, now}
	if b.Serving {
		w.roundTrip, w.room = now-b.asked.at, b.Room
		w.servedAt = now - w.roundTrip/2
		if latest := (reading{b.Time, b.asked.at, now}); !w.time.outweighs(latest, w.waits.Heartbeat) {
			w.time = latest
		}
		w.addMark(mark{b.asked.at, w.Furthest(now)})
	}
}

func (w *Watch) addMark(m mark) {
	last := w.reached
	if len(w.marks) > 0 {
		last = w.marks[len(w.marks)-1]
	}
	if m.at <= last.at {
		return
	}
	if len(w.marks) == maxMarks {
		for i := range maxMarks / 2 {
			w.marks[i] = w.marks[2*i]
		}
		w.marks = w.marks[:maxMarks/2]
	}
	w.marks = append(w.marks, m)
}

// Lost says that a voter's connections have closed.
func (w *Watch) Lost(id int) { w.voters[id].heardAt = 0 }

// Forget says that a link no longer leads where it did.
func (w *Watch) Forget(link int) { w.voters[link] = voter{} }

// Enter says that the follower's base has reached an epoch.
func (w *Watch) Enter(epoch uint64) { w.epoch = epoch }

// Voter returns what a member said last. That is nothing if it has long been silent:
// on a thin link, bulletins wait behind the pieces of a stream.
func (w *Watch) Voter(now time.Duration, id int) Bulletin {
	if v := &w.voters[id]; w.hears(now, v) {
		return v.Bulletin
	}
	return Bulletin{}
}

func (w *Watch) hears(now time.Duration, v *voter) bool {
	return v.heardAt != 0 && (v.Member || v.Epoch > w.epoch) && now-v.heardAt < w.waits.Stuck()
}

// Prompt reports that a voter has only just been heard.
func (w *Watch) Prompt(now time.Duration, id int) bool {
	return w.voters[id].heardAt != 0 && now-w.voters[id].heardAt < w.waits.Dead
}

// Count returns how many voters pass a test.
func (w *Watch) Count(now time.Duration, test func(Bulletin) bool) int {
	var passed rejoin.Set // two addresses may lead to one
	for link := range w.voters {
		if v := &w.voters[link]; v.Member && w.hears(now, v) && test(v.Bulletin) {
			passed.Put(v.ID, true)
		}
	}
	return passed.Len()
}

// Serving counts the voters that are.
func (w *Watch) Serving(now time.Duration) int {
	return w.Count(now, func(b Bulletin) bool { return b.Serving })
}

// Furthest returns the highest base among the voters.
func (w *Watch) Furthest(now time.Duration) (base uint64) {
	for id := range w.voters {
		if v := &w.voters[id]; w.hears(now, v) {
			base = max(base, v.Base)
		}
	}
	return base
}

// Reach says how far the follower has got.
func (w *Watch) Reach(base uint64) {
	for len(w.marks) > 0 && w.marks[0].base <= base {
		w.reached, w.marks = w.marks[0], w.marks[1:]
	}
}

// CurrentAt returns the latest time at which a serving voter had settled nothing that the follower
// lacks. It is when the follower asked, so it relies on no other machine's clock, and includes a round trip.
func (w *Watch) CurrentAt() (at time.Duration, known bool) { return w.reached.at, w.reached.at != 0 }

// ServedAt returns when the cluster was last known to serve.
func (w *Watch) ServedAt() time.Duration { return w.servedAt }

// KeepsUp reports that the follower is no further behind than a voter may be, but for its distance.
func (w *Watch) KeepsUp(now time.Duration) bool {
	// A round trip that is longer still is a queue, and no distance.
	distance := min(w.roundTrip, w.waits.Outage())
	return w.reached.at != 0 && now-w.reached.at <= w.waits.Behind()+distance
}

// Time turns a time on the follower's steady clock into the cluster's.
func (w *Watch) Time(at time.Duration) (_ command.Time, known bool) {
	return w.time.least(at) + command.Time(w.time.heard-w.time.asked)/2, w.time.time != 0
}

// Reckon returns the cluster's time, if that has lately been heard. It is the given
// calendar's if that may be right, and otherwise errs behind.
func (w *Watch) Reckon(now time.Duration, calendar command.Time) (_ command.Time, known bool) {
	if calendar < w.time.least(now) || calendar > w.time.most(now) {
		calendar = w.time.least(now)
	}
	return calendar, w.time.time != 0 && now-w.servedAt < w.waits.Stuck()
}

// IsClose reports that the follower could take over with no pause worth the name.
func (w *Watch) IsClose(now time.Duration) bool {
	return w.KeepsUp(now) && now-w.reached.at <= w.waits.Handover()+w.roundTrip
}

// Room returns what the cluster may fill with keys, or zero.
func (w *Watch) Room() price.Footprint { return w.room }

// Fits reports whether all that the cluster may admit would fit in some room.
func (w *Watch) Fits(room price.Footprint) bool { return w.room.AtMost(room) == w.room }

// Judge compares one of the follower's checkpoints with those of a roster's voters. The follower is no witness.
func (w *Watch) Judge(ours checkpoint.Name, by roster.Roster) (_ digest.Verdict, theirs checkpoint.Name) {
	said := make([]digest.Testimony, len(by.Members))
	for link := range w.voters {
		if v := &w.voters[link]; v.Member && v.Epoch == by.Epoch && v.ID < len(said) {
			said[v.ID] = digest.Testimony{Checkpoints: v.Checkpoints, Copy: v.Copy}
		}
	}
	return digest.Compare(said, ours)
}

// Offers reports whether a voter with some checkpoint has a state to give that is no older than a base.
func (w *Watch) Offers(now time.Duration, name checkpoint.Name, base uint64) bool {
	return w.Count(now, func(b Bulletin) bool {
		return b.Base >= base && b.Offer.Head != 0 && slices.Contains(b.Checkpoints, name)
	}) > 0
}
