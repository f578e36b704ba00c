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

// placeFor reports whether an event is wanted, and where in its lane. Only the first of an identity is.
func (w *waiting) placeFor(e *Event) (at int, wanted bool) {
	lane := e.lane()
	w.scratch = e.appendIdentity(w.scratch[:0])
	list := w.lanes[lane]
	if w.cut.has(lane) && (len(list) == 0 || bytes.Compare(w.scratch, list[len(list)-1]) > 0) {
		return 0, false
	}
	at, _ = slices.BinarySearchFunc(list, w.scratch, bytes.Compare)
	return at, at == len(list) || !bytes.HasPrefix(list[at], w.scratch)
}

// insert keeps at most so many of a topic.
func (w *waiting) insert(e *Event, at, most int) {
	lane := e.lane()
	w.scratch = e.appendWaiting(w.scratch[:0])
	w.lanes[lane] = slices.Insert(w.lanes[lane], at, bytes.Clone(w.scratch))
	topic := lane / lanesOfTopic
	if w.counts[topic] < most {
		w.counts[topic]++
		return
	}
	var gone Event
	gone.readWaiting(w.shortenLongest(topic * lanesOfTopic))
	w.moveRanks(&gone, -1)
}

func (w *waiting) shortenLongest(firstLane int) (gone []byte) {
	longest := firstLane
	for lane := firstLane; lane < firstLane+lanesOfTopic; lane++ {
		if len(w.lanes[lane]) >= len(w.lanes[longest]) {
			longest = lane
		}
	}
	last := len(w.lanes[longest]) - 1
	gone = w.lanes[longest][last]
	w.lanes[longest] = slices.Delete(w.lanes[longest], last, last+1)
	w.lost, w.cut = w.lost|1<<longest, w.cut|1<<longest
	return gone
}
