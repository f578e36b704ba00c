package events

import (
	"bytes"
	"slices"
)

// waiting has the events since the last barrier. What it keeps does not depend on the order in which different keys'
// events come: each lane keeps its first few by identity, and the longest lane is the one that gives way.
type waiting struct {
	// lanes has encoded events, in the order of their bytes.
	lanes  [allLanes][][]byte
	counts [topics]int
	// lost lanes lack an event. Those that are cut have given way, and would again for any that comes after their last.
	lost, cut laneSet
	scratch   []byte
}

// add keeps only the first event of an identity, and at most so many of a topic.
func (w *waiting) add(e *Event, most int) (changed bool) {
	lane := e.lane()
	w.scratch = e.appendIdentity(w.scratch[:0])
	list := w.lanes[lane]
	if w.cut.has(lane) && (len(list) == 0 || bytes.Compare(w.scratch, list[len(list)-1]) > 0) {
		return false
	}
	at, _ := slices.BinarySearchFunc(list, w.scratch, bytes.Compare)
	if at < len(list) && bytes.HasPrefix(list[at], w.scratch) {
		return false
	}
	w.scratch = e.Append(w.scratch[:0])
	w.lanes[lane] = slices.Insert(list, at, bytes.Clone(w.scratch))
	if topic := lane / lanesOfTopic; w.counts[topic] < most {
		w.counts[topic]++
	} else {
		w.shortenLongest(topic * lanesOfTopic)
	}
	return true
}

func (w *waiting) shortenLongest(firstLane int) {
	longest := firstLane
	for lane := firstLane; lane < firstLane+lanesOfTopic; lane++ {
		if len(w.lanes[lane]) >= len(w.lanes[longest]) {
			longest = lane
		}
	}
	last := len(w.lanes[longest]) - 1
	w.lanes[longest] = slices.Delete(w.lanes[longest], last, last+1)
	w.lost, w.cut = w.lost|1<<longest, w.cut|1<<longest
}
