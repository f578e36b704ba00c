package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// The promises checked here, for every command from format 8 on. Each holds to within
// timeouts.LateStamp and the round trip between replicas.
//
//   - It runs no earlier than the time that a majority had reached when it was proposed. So it finds
//     nothing that had ended by then, even if its proposer was frozen.
//   - It runs no earlier than any conflicting command that went before it was proposed. So what it
//     makes lives its whole life after the last command that did not see it.
//
// The judge cannot see either, since the lives of its keys are shorter than its tolerance.

// clockSpread allows for replicas whose clocks are right, and yet differ.
const clockSpread = 5 * ms

// times is what the oracle knows of when commands were proposed.
type times struct {
	// batches is by the place of a batch's first command.
	batches map[place]origin
	// seenAt has the origins of the commands that have run, for each use of a key.
	seenAt map[keyUse]origins
}

// origin is how things stood when a batch was proposed.
type origin struct {
	// reached is zero if no majority kept the time.
	reached  command.Time
	distance time.Duration
	group    roster.Roster
	// guessed means that a coordinator could not find out whether it had been answered.
	guessed bool
}

// covers reports that a command which is too early for the other is too early for this one, whatever its own distance.
func (o origin) covers(other origin) bool {
	return o.reached >= other.reached && o.reached-command.Time(o.distance) >= other.reached-command.Time(other.distance)
}

// origins has none that another covers. It is shared, and so never changed in place.
type origins []origin

func (all origins) with(o origin) origins {
	if slices.ContainsFunc(all, func(kept origin) bool { return kept.covers(o) }) {
		return all
	}
	return append(slices.DeleteFunc(slices.Clone(all), o.covers), o)
}

type keyUse struct {
	key  string
	mode command.Mode
}

func newTimes() times { return times{map[place]origin{}, map[keyUse]origins{}} }

func (t times) clone() times { return times{maps.Clone(t.batches), maps.Clone(t.seenAt)} }

func placeOf(b *paxos.Batch) place { return place{lane: b.Lane, position: b.Position} }

func (t times) proposed(by *process, b *paxos.Batch) {
	voters := by.w.votersOfGroup(by.ties.Voters)
	t.batches[placeOf(b)] = origin{reached: majorityTimeOf(voters), distance: distanceOf(voters), group: by.ties.Voters}
}

// votersOfGroup is for a store with groups, each of which has its own time and round trip.
func (w *world) votersOfGroup(r roster.Roster) []*machine {
	if w.children == nil {
		return w.voters()
	}
	return w.machinesOf(r)
}

func (t times) guessed(b *paxos.Batch) {
	o := t.batches[placeOf(b)]
	o.guessed = true
	t.batches[placeOf(b)] = o
}

// majorityTime is the latest time that a majority of all the replicas would give to a command.
func (w *world) majorityTime() command.Time { return majorityTimeOf(w.voters()) }

func majorityTimeOf(voters []*machine) command.Time {
	stamps := make([]command.Time, len(voters))
	for id, m := range voters {
		if p := m.process; p != nil && p.node != nil && p.node.KeepsTime() {
			stamps[id] = p.node.Stamp()
		}
	}
	slices.Sort(stamps)
	return stamps[(len(voters)-1)/2]
}

// distanceOf is the longest that any of them takes its round trip to a majority to be.
func distanceOf(voters []*machine) (longest time.Duration) {
	for _, m := range voters {
		if p := m.process; p != nil && p.node != nil {
			longest = max(longest, p.node.Distance())
		}
	}
	return longest
}

// checkTime is for the first replica that applies a command. Whatever conflicts with it, and has been applied anywhere, goes before it.
func (o *oracle) checkTime(c *proposal, b *paxos.Batch) {
	from := o.times.batches[placeOf(b)]
	if c.time != command.Time(b.Stamp) {
		o.w.reached["ran a late command at a later time"]++
		o.checkNotAhead(c.time)
	}
	missedBy := o.times.noteUses(c, origin{reached: min(from.reached, c.time), distance: from.distance})
	if o.formatOfEra(c.era) < format.Eight {
		return
	}
	tolerance := command.Time(timeouts.LateStamp + clockSpread + max(from.distance, distanceOf(o.w.votersOfGroup(from.group))))
	latest := command.Never
	if now := o.w.majorityTime(); now != 0 && (o.w.leeway.unkept > 0 || o.w.leeway.leapt != 0) {
		// If most clocks go back in a reboot, the cluster goes on from its agreed clock, and no command can be later than that.
		// Unless clocks have leapt, or a majority has needed a slow one, time that goes back is no excuse.
		latest = now
	}
	for _, missed := range missedBy {
		// The votes on the command that missed it went by the distance of their own moment.
		if early := min(missed.reached, latest) - c.time; early > max(tolerance, command.Time(timeouts.LateStamp+clockSpread+missed.distance)) {
			o.w.failf("%v ran at a time %v before a command that did not see it was proposed", c, time.Duration(early))
		}
	}
	from.reached = min(from.reached, latest)
	switch {
	case from.reached-c.time <= tolerance:
	case from.guessed && o.formatOfEra(c.era) == format.Eight: // the stamp was old from the start, and a second voter called it clean
		o.w.reach("ran a command at a stamp that was too old, for want of its proposer")
	default:
		o.w.failf("%v ran at a time %v before it was proposed", c, time.Duration(from.reached-c.time))
	}
}

// noteUses returns the origins of the earlier commands that conflict.
func (t times) noteUses(c *proposal, from origin) (earlier []origin) {
	touches := c.Touches(nil)
	for _, touch := range touches {
		for _, mode := range []command.Mode{command.ModeRead, command.ModeAdd, command.ModeWrite} {
			if mode != touch.Mode || mode == command.ModeWrite {
				earlier = append(earlier, t.seenAt[keyUse{string(touch.Key), mode}]...)
			}
		}
	}
	for _, touch := range touches {
		use := keyUse{string(touch.Key), touch.Mode}
		t.seenAt[use] = t.seenAt[use].with(from)
	}
	return earlier
}
