package events

import (
	"bytes"
	"slices"
)

// waiting has the events since the last barrier. What it keeps does not depend on the order in which different keys' events come:
// each lane keeps its first few by identity, and the longest lane of a section is the one that gives way.
// Alerts count with the other events of budgets, and of those two sections the larger gives way.
type waiting struct {
	// lanes has encoded events, in the order of their bytes.
	lanes  [allLanes][][]byte
	counts [sections]int
	// lost lanes lack an event. Those that are cut have given way, and would again for any that comes after their last.
	lost    laneSet
	cut     [allLanes]bool
	scratch []byte
}

// placeFor reports whether an event is wanted, and where in its lane. Only the first of an identity is.
func (w *waiting) placeFor(e *Event, lane int) (at int, wanted bool) {
	w.scratch = e.appendIdentity(w.scratch[:0])
	list := w.lanes[lane]
	if w.givesWayFor(w.scratch, lane) {
		return 0, false
	}
	at, _ = slices.BinarySearchFunc(list, w.scratch, bytes.Compare)
	return at, at == len(list) || !bytes.HasPrefix(list[at], w.scratch)
}

// givesWayFor reports that a lane wants no event whose identity begins so.
func (w *waiting) givesWayFor(identity []byte, lane int) bool {
	list := w.lanes[lane]
	return w.cut[lane] && (len(list) == 0 || bytes.Compare(identity, list[len(list)-1]) > 0)
}

func (w *waiting) insert(e *Event, lane, at int) {
	w.scratch = e.appendWaiting(w.scratch[:0])
	w.lanes[lane] = slices.Insert(w.lanes[lane], at, bytes.Clone(w.scratch))
	w.counts[lane/lanesOfSection]++
}

// dropOneBeyond removes and returns an event if there are over so many of budgets, or over an eighth as many of rate limits.
func (w *waiting) dropOneBeyond(most int) (gone []byte) {
	switch {
	case w.counts[ofLimits] > (most+7)/8:
		return w.shortenLongest(ofLimits)
	case w.counts[ofBudgets]+w.counts[ofAlerts] <= most:
		return nil
	case w.counts[ofAlerts] > w.counts[ofBudgets]:
		return w.shortenLongest(ofAlerts)
	}
	return w.shortenLongest(ofBudgets)
}

func (w *waiting) shortenLongest(section int) (gone []byte) {
	longest := section * lanesOfSection
	for lane := longest; lane < (section+1)*lanesOfSection; lane++ {
		if len(w.lanes[lane]) >= len(w.lanes[longest]) {
			longest = lane
		}
	}
	last := len(w.lanes[longest]) - 1
	gone = w.lanes[longest][last]
	w.lanes[longest] = slices.Delete(w.lanes[longest], last, last+1)
	w.lost, w.cut[longest] = w.lost|1<<markedLane(longest), true
	w.counts[section]--
	return gone
}
