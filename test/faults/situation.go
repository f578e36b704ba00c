package faults

import (
	"fmt"
	"math/bits"
)

const (
	replicas = 5
	majority = 3
	// edge is the edge's place among the processes, after the replicas.
	edge = replicas
)

// set has a bit for each process.
type set uint

const allReplicas set = 1<<replicas - 1

func setOf(ids ...int) (s set) {
	for _, id := range ids {
		s |= 1 << id
	}
	return s
}

func (s set) has(id int) bool { return s&setOf(id) != 0 }
func (s set) size() int       { return bits.OnesCount(uint(s)) }
func (s set) String() string  { return fmt.Sprint(s.ids()) }

func (s set) ids() (ids []int) {
	for ; s != 0; s &= s - 1 {
		ids = append(ids, bits.TrailingZeros(uint(s)))
	}
	return ids
}

// links says, for each replica, to which others its bytes do not get.
type links [replicas]set

// oneWay loses what from sends to to.
func oneWay(from, to set) (l links) {
	for _, id := range from.ids() {
		l[id] = to
	}
	return l
}

func between(a, b set) links {
	l := oneWay(a, b)
	for _, id := range b.ids() {
		l[id] |= a
	}
	return l
}

// situation is the faults in force. A replica in none of its sets is sound.
type situation struct {
	// down and paused may hold the edge too.
	down, paused set
	// barred replicas run, but cannot count toward a majority. doubtful ones may
	// or may not: nothing is demanded of them, and nothing is ruled out.
	barred, doubtful set
	// Nothing passes a cut link. Something may pass an unsteady one.
	cut, unsteady links
}

// majorities lists the largest groups of sound replicas that all reach each
// other. The promise is kept if every member of one of them answers.
func (s situation) majorities() (groups []set) {
	for group := range allReplicas + 1 {
		largest := group.size() >= majority && s.connected(group)
		for _, other := range (allReplicas &^ group).ids() {
			largest = largest && !s.connected(group|setOf(other))
		}
		if largest {
			groups = append(groups, group)
		}
	}
	return groups
}

func (s situation) connected(group set) bool {
	for _, id := range group.ids() {
		if (s.cut[id]|s.unsteady[id])&group != 0 {
			return false
		}
	}
	return group&(s.down|s.paused|s.barred|s.doubtful) == 0
}

// mute is the processes that cannot know a new write to be on a majority's disks,
// by whatever route it went there and word of it came back.
func (s situation) mute() (mute set) {
	for id := range replicas {
		var holders set
		for _, other := range (s.reach(id) &^ s.barred).ids() {
			if s.reach(other).has(id) {
				holders |= setOf(other)
			}
		}
		if holders.size() < majority {
			mute |= setOf(id)
		}
	}
	if mute == allReplicas {
		mute |= setOf(edge)
	}
	return mute
}

func (s situation) reach(from int) set {
	reached := setOf(from) &^ s.down
	for range replicas {
		for _, id := range reached.ids() {
			reached |= allReplicas &^ s.cut[id] &^ s.down
		}
	}
	return reached
}
