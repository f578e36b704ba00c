package slot

import (
	"fmt"
	"math"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Survey is what a group's replicas were asked for a while. Only commands with keys count.
type Survey struct {
	// Load has a count for each slot.
	Load []uint64 `json:"load"`
	// Crossed are in no one slot. Direct are from clients that would not find another group.
	Crossed Tally `json:"crossed"`
	Direct  Tally `json:"direct"`
	// Unclosed are joint holds from before the survey that may span slots, and whose closes did not come.
	Unclosed Tally `json:"unclosed"`
}

// Tally is some commands that a split would break.
type Tally struct {
	Count    uint64   `json:"count"`
	Examples []string `json:"examples,omitempty"`
}

const maxExamples, maxExampleKeys = 3, 4

// NewSurvey returns one that has seen nothing.
func NewSurvey() *Survey { return &Survey{Load: make([]uint64, Count)} }

// Note counts a valid command. routed means that its client follows a split.
func (v *Survey) Note(store *Store, cmd command.Command, user string, routed bool) {
	switch s := store.Of(cmd); {
	case s == Crossed:
		v.Crossed.note(cmd, user)
	case s < Count:
		if v.Load[s]++; !routed {
			v.Direct.note(cmd, user)
		}
	}
}

func (t *Tally) note(cmd command.Command, user string) {
	if t.Count++; len(t.Examples) == maxExamples {
		return
	}
	example, keys := fmt.Sprintf("user %q, keys", user), 0
	for op := range cmd.Ops() {
		if keys++; keys > maxExampleKeys {
			example += " .."
			break
		}
		example += fmt.Sprintf(" %.80q", op.Key)
	}
	t.Examples = append(t.Examples, example)
}

// NoteForgets counts calls of TH.FORGET inside scripts, which no look at a command shows.
func (v *Survey) NoteForgets(count uint64) {
	if count > 0 {
		v.Crossed.add(Tally{count, []string{"a script that calls TH.FORGET, which must be sent alone"}})
	}
}

// NoteUnclosed takes the names of such holds.
func (v *Survey) NoteUnclosed(names [][]byte) {
	v.Unclosed.Count = uint64(len(names))
	for _, name := range names[:min(len(names), maxExamples)] {
		v.Unclosed.Examples = append(v.Unclosed.Examples, fmt.Sprintf("TH.CLOSE %.80q", name))
	}
}

// Add takes in another replica's.
func (v *Survey) Add(other *Survey) {
	for s := range min(len(other.Load), Count) {
		v.Load[s] += other.Load[s]
	}
	v.Crossed.add(other.Crossed)
	v.Direct.add(other.Direct)
	if other.Unclosed.Count > v.Unclosed.Count { // every replica has the same holds
		v.Unclosed = other.Unclosed
	}
}

func (t *Tally) add(other Tally) {
	all := slices.Compact(slices.Concat(t.Examples, other.Examples))
	t.Count, t.Examples = t.Count+other.Count, all[:min(len(all), maxExamples)]
}

// LoadOf counts the commands for some slots.
func (v *Survey) LoadOf(set Set) (load uint64) {
	for s := range set.All {
		load += v.Load[s]
	}
	return load
}

// Half returns a run of a group's slots that has about half of its load. Among runs
// that are nearly as good it prefers one with half of the slots, and so of the keys.
func (v *Survey) Half(owned Set) Set {
	const weightOfSlots = 0.25
	slots := slices.Collect(owned.All)
	before, total := make([]float64, len(slots)+1), float64(max(v.LoadOf(owned), 1))
	for i, s := range slots {
		before[i+1] = before[i] + float64(v.Load[s])/total
	}
	best, leastMiss := Range{Count, Count}, math.Inf(1)
	for end := len(slots); end > 1; end-- {
		// The best start is the one that halves the load, or else the slots, or that comes nearest to the one without losing the other.
		even := end - len(slots)/2
		balanced, _ := slices.BinarySearch(before, before[end]-0.5)
		for _, first := range []int{even, nearest(before, balanced, even), nearest(before, max(balanced-1, 0), even)} {
			first = min(max(first, 1), end-1)
			miss := math.Abs(before[end]-before[first]-0.5) + weightOfSlots*math.Abs(float64(end-first)/float64(len(slots))-0.5)
			if miss < leastMiss {
				best, leastMiss = Range{slots[first], slots[end-1]}, miss
			}
		}
	}
	return SetOf(func(s Slot) bool { return owned.Has(s) && best.First <= s && s <= best.Last })
}

// nearest returns the index closest to a goal at which a sorted list has the same value as at i.
func nearest(sorted []float64, i, goal int) int {
	first, _ := slices.BinarySearch(sorted, sorted[i])
	end, _ := slices.BinarySearch(sorted, math.Nextafter(sorted[i], math.Inf(1)))
	return min(max(goal, first), end-1)
}
