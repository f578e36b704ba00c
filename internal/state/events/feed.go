package events

import (
	"cmp"
	"hash/crc32"
	"math"
	"slices"
	"unsafe"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const (
	// Quiet is how long a key that goes on refusing, or goes on being overdrawn, is not reported again.
	Quiet = 60 * command.Second
	// MostAtABarrier is how many events of budgets one barrier takes, so that it holds no command up. It takes an eighth as many of rate limits.
	MostAtABarrier = 2048
	// A smaller feed takes one for each so many of its bytes.
	bytesForEachWaiting = 256
	// manyDrained keys are worth a barrier.
	manyDrained = 4 * MostAtABarrier

	// A page is full beyond pageBytes, or beyond one part in leastPages of the feed.
	pageBytes, leastPages = 2 << 10, 8
	// What a page and an event count for beyond their bytes. That of an event is for its place in Feed.latest.
	pageOverheadBytes, eventOverheadBytes = 128, 48

	// WaitingBytes is about the most memory that events take before their barrier.
	WaitingBytes = 3 << 20
)

// Feed is a part of the replicated state. It is for one goroutine.
type Feed struct {
	// InFormat8 means that events are ordered by their times alone.
	InFormat8 bool
	// AlertsShareRoom means that they lie among the other events of budgets, as before format 10.
	AlertsShareRoom bool
	// MissesTopUps means that blind adds report a key once a minute though it has had funds meanwhile, as before format 11.
	MissesTopUps bool
	// leastBytes is its size at first, and wantedBytes what capacity will be after the next barrier.
	leastBytes, capacity, wantedBytes int64
	bytes                             int64
	// next is the number of the next event. They begin at one, and a gap takes one too.
	next  uint64
	lanes [allLanes]lane

	waiting waiting
	// drained has the budgets that blind adds have left with nothing since the last barrier. See [Feed.Added].
	drained map[string]drain
	// latest is derived: for each section it has each key's last refusal or exhaustion, unless that is too old to matter. Its keys point into pages.
	latest [sections]map[string]report
	// earlyLapses is derived too, and has encoded events.
	earlyLapses map[string]bool
	saving      saving
}

type lane struct {
	pages []page
	bytes int64
	// stale is how many of the pages have left Feed.latest.
	stale int
	// lostThrough is the highest number of an event that is gone, or of a gap. Only marked lanes have it.
	lostThrough uint64
}

// page is events of one lane and one barrier, with consecutive numbers. It never changes.
type page struct {
	first, end uint64
	newest     command.Time
	data       []byte
	check      uint32
}

func (p *page) bytes() int64 {
	return int64(pageOverheadBytes + len(p.data) + int(p.end-p.first)*eventOverheadBytes)
}

func (p *page) sum() uint32 { return crc32.Update(uint32(p.first), castagnoli, p.data) }

// all yields each event with its number. The event is valid only during the call.
func (p *page) all(yield func(uint64, *Event) bool) {
	var e Event
	r := command.NewReader(p.data)
	for number := p.first; !r.Done() && e.read(&r) && yield(number, &e); {
		number++
	}
}

type report struct {
	number uint64
	time   command.Time
	kind   Kind
	empty  bool // nothing was left
}

type drain struct {
	time command.Time
	left int64
	// taken is the sum of the negative adds, if the key has been reported as empty lately. Then it stays listed whatever is left.
	taken int64
}

// hadFunds reports that the key would have something without those adds, and so has been topped up since it was reported.
func (d drain) hadFunds() bool { return d.taken > 0 && d.left > -d.taken }

// NewFeed returns an empty feed of a size that must be the same on every replica.
func NewFeed(leastBytes int64) *Feed {
	return &Feed{
		leastBytes: leastBytes, capacity: leastBytes, wantedBytes: leastBytes, next: 1,
		drained: map[string]drain{}, latest: [sections]map[string]report{{}, {}, {}}, saving: saving{loose: map[string]struct{}{}},
	}
}

// Resize takes effect at the next barrier, so it commutes with every command.
func (f *Feed) Resize(bytes int64) { f.wantedBytes, f.saving.due = max(bytes, f.leastBytes), true }

// Size is how much of how much room is used.
type Size struct{ UsedBytes, Bytes int64 }

// Size counts the room of a Resize from the start.
func (f *Feed) Size() Size { return Size{f.bytes, max(f.capacity, f.wantedBytes)} }

// WantsBarrier reports that one would free much memory.
func (f *Feed) WantsBarrier() bool { return len(f.drained)+len(f.saving.loose) > manyDrained }

// Note takes an event of a command that is ordered with all others on its key, or of a barrier. It keeps no slice of it.
// A refusal comes with the other keys that could have paid.
func (f *Feed) Note(e *Event, otherKeys ...[]byte) {
	if e.Kind >= Refused && f.isRepeatedRefusal(e, otherKeys) {
		return
	}
	f.add(*e, false)
}

func (f *Feed) add(e Event, isDrain bool) {
	lane := e.laneIn(f.sectionOf(e.Kind))
	at, wanted := f.waiting.placeFor(&e, lane)
	if !wanted {
		return
	}
	if !f.InFormat8 && e.Kind != Lapsed {
		d, isListed := f.drained[string(e.Key)]
		e.afterDrain = isListed && d.left <= 0
		e.rank = f.waiting.rankFor(&e, isDrain)
		f.waiting.moveRanks(&e, +1)
	}
	f.waiting.insert(&e, lane, at)
	if encoded := f.waiting.dropOneBeyond(f.mostWaiting()); encoded != nil {
		var gone Event
		gone.readWaiting(encoded)
		f.waiting.moveRanks(&gone, -1)
	}
	f.saving.due = true
}

// isRepeatedRefusal reports that the key has refused lately, and none of the keys has run out again since.
func (f *Feed) isRepeatedRefusal(e *Event, otherKeys [][]byte) bool {
	last := f.latest[ofLimits][string(e.Key)]
	if e.Kind == Refused {
		last = f.latestOfBudget(e.Key)
	}
	return last.kind == e.Kind && e.Time-last.time < Quiet && !slices.ContainsFunc(otherKeys, func(key []byte) bool {
		other := f.latestOfBudget(key)
		return other.kind == Exhausted && other.time > last.time
	})
}

func (f *Feed) latestOfBudget(key []byte) report {
	last := f.latest[ofBudgets][string(key)]
	if alert := f.latest[ofAlerts][string(key)]; alert.number > last.number {
		return alert
	}
	return last
}

// Overdrawn takes a negative add that has left a budget with nothing, whether or not that had anything before.
func (f *Feed) Overdrawn(key []byte, left int64, at command.Time) {
	if !f.wasLatelyEmpty(key, at) {
		f.add(Event{Kind: Exhausted, Time: at, Key: key, Left: left}, false)
	}
}

func (f *Feed) wasLatelyEmpty(key []byte, at command.Time) bool {
	last := f.latestOfBudget(key)
	return last.empty && at-last.time < Quiet
}

func (f *Feed) mostWaiting() int { return int(min(f.capacity/bytesForEachWaiting, MostAtABarrier)) }

// LoseAny says that events of budgets have gone unnoted.
func (f *Feed) LoseAny() { f.waiting.lost, f.saving.due = f.waiting.lost|lanesOf[Budgets], true }

// Lose is LoseAny for one budget.
func (f *Feed) Lose(key []byte) {
	f.waiting.lost, f.saving.due = f.waiting.lost|1<<(&Event{Key: key}).markedLane(), true
}

// IgnoresLapsesOf reports that until the next barrier it would drop every lapse of a key, and has marked that loss already.
func (f *Feed) IgnoresLapsesOf(key []byte) bool {
	w, first := &f.waiting, Event{Kind: Lapsed, Key: key}
	if w.lost == 0 {
		return false
	}
	w.scratch = first.appendIdentity(w.scratch[:0])
	return w.givesWayFor(w.scratch, first.markedLane())
}

// Added takes a blind add of n, which has left a budget with so much. The time must not depend on the add.
//
// Which of several adds takes a budget to nothing depends on their order. But whether they leave it with nothing does not,
// and if they do and any is negative, so does the last negative one. So in every order drained ends up the same.
// Nor does the sum of the negative ones, which tells a key that has run out again from one that goes on being overdrawn.
func (f *Feed) Added(key []byte, n, left int64, at command.Time) {
	if len(f.drained) > 0 || n < 0 {
		f.noteAdd(key, n, left, at)
	}
}

func (f *Feed) noteAdd(key []byte, n, left int64, at command.Time) {
	d, known := f.drained[string(key)]
	if n < 0 && !f.MissesTopUps && f.wasLatelyEmpty(key, at) {
		d.taken += min(-max(n, -math.MaxInt64), math.MaxInt64-d.taken)
	}
	switch {
	case d.taken > 0, left <= 0 && (known || n < 0):
		f.drained[string(key)] = drain{at, left, d.taken}
	case known:
		delete(f.drained, string(key))
		f.saving.loose[drainedName(string(key))] = struct{}{} // another replica may have saved it
	default:
		return
	}
	f.saving.due = true
}

// Barrier numbers the events that have waited for it, and drops old ones to make room. The clock is the agreed one, after it.
func (f *Feed) Barrier(clock command.Time, save Saver) {
	var refusals map[string]command.Time
	if len(f.drained) > 0 && !f.InFormat8 {
		refusals = f.waiting.refusedWhenEmpty()
	}
	for key, d := range f.drained {
		recently := min(clock-command.Second, cmp.Or(refusals[key], clock)) // the last barrier may be long ago
		if at := max(d.time, recently); d.left <= 0 && (d.hadFunds() || !f.wasLatelyEmpty([]byte(key), at)) {
			f.add(Event{Kind: Exhausted, Time: at, Key: []byte(key), Left: d.left}, true)
		}
		f.saving.due = true
	}
	f.drained, f.saving.loose = map[string]drain{}, map[string]struct{}{}
	firstNew := f.next
	for i := range markedLanes {
		f.seal(i)
	}
	f.saving.due = f.saving.due || f.next != firstNew || f.capacity != f.wantedBytes
	f.waiting, f.capacity = waiting{}, f.wantedBytes
	for f.bytes > f.capacity {
		if lane, first := f.dropPage(); first < firstNew {
			save(pageName(lane, first), nil)
		}
	}
	for i := range f.lanes {
		l := &f.lanes[i]
		for _, p := range l.pages[l.find(firstNew):] {
			save(pageName(i, p.first), p.data)
			f.index(i, &p)
		}
		for ; l.stale < len(l.pages) && l.pages[l.stale].newest <= clock-Quiet; l.stale++ {
			f.unindex(i, &l.pages[l.stale])
		}
	}
	f.listEarlyLapses(clock)
}

// sealed is a waiting event, as a page will have it.
type sealed struct {
	time        command.Time
	place, lane int
	encoded     []byte
}

// inOrder returns the waiting events of the lanes that a marked one stands for, in the order of their times.
func (f *Feed) inOrder(marked int) (list []sealed) {
	for lane := marked; lane < allLanes; lane += markedLanes {
		for _, encoded := range f.waiting.lanes[lane] {
			var e Event
			e.readWaiting(encoded)
			list = append(list, sealed{e.Time, e.place() * int(bit(!f.InFormat8)), lane, e.Append(nil)})
		}
	}
	slices.SortStableFunc(list, func(a, b sealed) int { return cmp.Or(cmp.Compare(a.time, b.time), a.place-b.place) })
	return list
}

// seal turns those into pages. Alerts are numbered among the others, so that a key's events stay in order.
func (f *Feed) seal(marked int) {
	list, data, first := f.inOrder(marked), f.waiting.scratch[:0], f.next
	for i, e := range list {
		data, f.next = append(data, e.encoded...), f.next+1
		if i == len(list)-1 || list[i+1].lane != e.lane || int64(len(data)) >= min(pageBytes, f.capacity/leastPages) {
			f.addPage(e.lane, page{first: first, end: f.next, newest: e.time, data: slices.Clone(data)})
			data, first = data[:0], f.next
		}
	}
	if f.waiting.scratch = data; f.waiting.lost.has(marked) {
		f.lanes[marked].lostThrough = f.next
		f.next++
	}
}

func (f *Feed) addPage(lane int, p page) {
	l := &f.lanes[lane]
	p.check = p.sum()
	l.pages, l.bytes, f.bytes = append(l.pages, p), l.bytes+p.bytes(), f.bytes+p.bytes()
}

// laneToShorten is the largest. But half of the feed is kept for alerts, whatever else floods it.
func (f *Feed) laneToShorten() (largest int) {
	var alertBytes int64
	for i := markedLanes; i < allLanes; i++ {
		alertBytes += f.lanes[i].bytes
	}
	for i := range f.lanes {
		if f.lanes[i].bytes >= f.lanes[largest].bytes && (i < markedLanes || 2*alertBytes > f.capacity) {
			largest = i
		}
	}
	return largest
}

// dropPage takes the oldest of that lane.
func (f *Feed) dropPage() (lane int, first uint64) {
	lane = f.laneToShorten()
	l, marked := &f.lanes[lane], &f.lanes[markedLane(lane)]
	p := l.pages[0]
	if l.stale > 0 {
		l.stale--
	} else {
		f.unindex(lane, &p)
	}
	l.pages[0], l.pages = page{}, l.pages[1:]
	l.bytes, f.bytes, marked.lostThrough = l.bytes-p.bytes(), f.bytes-p.bytes(), max(marked.lostThrough, p.end-1)
	return lane, p.first
}

// find returns the first page that has that number or a later one.
func (l *lane) find(number uint64) int {
	at, _ := slices.BinarySearchFunc(l.pages, number, func(p page, number uint64) int { return cmp.Compare(p.end-1, number) })
	return at
}

func (f *Feed) index(lane int, p *page) {
	for number, e := range p.all {
		if e.Kind >= Exhausted {
			// A map takes the new key with the new value, so this holds on to no older page.
			f.latest[lane/lanesOfSection][unsafe.String(&e.Key[0], len(e.Key))] = report{number, e.Time, e.Kind, e.Left <= 0}
		}
	}
}

func (f *Feed) unindex(lane int, p *page) {
	for number, e := range p.all {
		if e.Kind >= Exhausted && f.latest[lane/lanesOfSection][string(e.Key)].number == number {
			delete(f.latest[lane/lanesOfSection], unsafe.String(&e.Key[0], len(e.Key)))
		}
	}
}

// Forget empties the feed at a barrier, for a group that has been split off. Its parent goes on showing what has happened so far,
// and if that is not all, the feed begins with a gap.
func (f *Feed) Forget(save Saver, withGap bool) {
	for i := range f.lanes {
		for _, p := range f.lanes[i].pages {
			save(pageName(i, p.first), nil)
		}
	}
	save([]byte{recordHead}, nil)
	alertsShareRoom, missesTopUps := f.AlertsShareRoom, f.MissesTopUps
	*f = *NewFeed(f.leastBytes)
	f.AlertsShareRoom = alertsShareRoom
	f.MissesTopUps = missesTopUps
	if withGap {
		for i := range markedLanes {
			f.lanes[i].lostThrough = f.next
		}
		f.next++
		f.saving.due = true
	}
}
