package events

import (
	"cmp"
	"hash/crc32"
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
	// leastBytes is its size at first, and wantedBytes what capacity will be after the next barrier.
	leastBytes, capacity, wantedBytes int64
	bytes                             int64
	// next is the number of the next event. They begin at one, and a gap takes one too.
	next  uint64
	lanes [allLanes]lane

	waiting waiting
	// drained has the budgets that blind adds have left with nothing since the last barrier. See [Feed.Added].
	drained map[string]drain
	// latest is derived: for each topic it has each key's last refusal or exhaustion, unless that is too old to matter. Its keys point into pages.
	latest [topics]map[string]report
	// earlyLapses is derived too, and has encoded events.
	earlyLapses map[string]bool
	saving      saving
}

type lane struct {
	pages []page
	bytes int64
	// stale is how many of the pages have left Feed.latest.
	stale int
	// lostThrough is the highest number of an event that is gone, or of a gap.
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
}

// NewFeed returns an empty feed of a size that must be the same on every replica.
func NewFeed(leastBytes int64) *Feed {
	return &Feed{
		leastBytes: leastBytes, capacity: leastBytes, wantedBytes: leastBytes, next: 1,
		drained: map[string]drain{}, latest: [topics]map[string]report{{}, {}}, saving: saving{loose: map[string]struct{}{}},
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
	at, wanted := f.waiting.placeFor(&e)
	if !wanted {
		return
	}
	if !f.InFormat8 && e.Kind != Lapsed {
		_, e.afterDrain = f.drained[string(e.Key)]
		e.rank = f.waiting.rankFor(&e, isDrain)
		f.waiting.moveRanks(&e, +1)
	}
	f.waiting.insert(&e, at, f.mostWaiting(e.Kind.topic()))
	f.saving.due = true
}

// isRepeatedRefusal reports that the key has refused lately, and none of the keys has run out again since.
func (f *Feed) isRepeatedRefusal(e *Event, otherKeys [][]byte) bool {
	latest := f.latest[e.Kind.topic()]
	last := latest[string(e.Key)]
	return last.kind == e.Kind && e.Time-last.time < Quiet && !slices.ContainsFunc(otherKeys, func(key []byte) bool {
		other := latest[string(key)]
		return other.kind == Exhausted && other.time > last.time
	})
}

// Overdrawn takes a negative add that has left a budget with nothing, whether or not that had anything before.
func (f *Feed) Overdrawn(key []byte, left int64, at command.Time) { f.overdrawn(key, left, at, false) }

func (f *Feed) overdrawn(key []byte, left int64, at command.Time, isDrain bool) {
	if last := f.latest[Exhausted.topic()][string(key)]; !last.empty || at-last.time >= Quiet {
		f.add(Event{Kind: Exhausted, Time: at, Key: key, Left: left}, isDrain)
	}
}

func (f *Feed) mostWaiting(topic int) int {
	most := int(min(f.capacity/bytesForEachWaiting, MostAtABarrier))
	if topic == Limited.topic() {
		return (most + 7) / 8
	}
	return most
}

// LoseAny says that events of budgets have gone unnoted.
func (f *Feed) LoseAny() { f.waiting.lost, f.saving.due = f.waiting.lost|lanesOf[Budgets], true }

// Lose is LoseAny for one budget.
func (f *Feed) Lose(key []byte) {
	f.waiting.lost, f.saving.due = f.waiting.lost|1<<(&Event{Key: key}).lane(), true
}

// Added takes a blind add of n, which has left a budget with so much. The time must not depend on the add.
//
// Which of several adds takes a budget to nothing depends on their order. But whether they leave it with nothing does not,
// and if they do and any is negative, so does the last negative one. So in every order drained ends up the same.
func (f *Feed) Added(key []byte, n, left int64, at command.Time) {
	if len(f.drained) > 0 || n < 0 && left <= 0 {
		f.noteAdd(key, n, left, at)
	}
}

func (f *Feed) noteAdd(key []byte, n, left int64, at command.Time) {
	switch _, known := f.drained[string(key)]; {
	case left > 0 && known:
		delete(f.drained, string(key))
		f.saving.loose[drainedName(string(key))] = struct{}{} // another replica may have saved it
	case left <= 0 && (known || n < 0):
		f.drained[string(key)] = drain{at, left}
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
		f.overdrawn([]byte(key), d.left, max(d.time, recently), true)
		f.saving.due = true
	}
	f.drained, f.saving.loose = map[string]drain{}, map[string]struct{}{}
	firstNew := f.next
	for i := range f.lanes {
		f.seal(i)
	}
	f.saving.due = f.saving.due || f.next != firstNew || f.capacity != f.wantedBytes
	f.waiting, f.capacity = waiting{}, f.wantedBytes
	for f.bytes > f.capacity {
		if first := f.dropPage(); first < firstNew {
			save(pageName(first), nil)
		}
	}
	for i := range f.lanes {
		l := &f.lanes[i]
		for _, p := range l.pages[l.find(firstNew):] {
			save(pageName(p.first), p.data)
			f.index(&p)
		}
		for ; l.stale < len(l.pages) && l.pages[l.stale].newest <= clock-Quiet; l.stale++ {
			f.unindex(&l.pages[l.stale])
		}
	}
	f.listEarlyLapses(clock)
}

// seal turns a lane's waiting events into pages, in the order of their times.
func (f *Feed) seal(lane int) {
	type dated struct {
		time    command.Time
		place   int
		encoded []byte
	}
	list := make([]dated, len(f.waiting.lanes[lane]))
	for i, encoded := range f.waiting.lanes[lane] {
		var e Event
		e.readWaiting(encoded)
		list[i] = dated{e.Time, i, e.Append(nil)}
		if !f.InFormat8 {
			list[i].place += e.place() * len(list)
		}
	}
	slices.SortFunc(list, func(a, b dated) int { return cmp.Or(cmp.Compare(a.time, b.time), a.place-b.place) })
	data, first := f.waiting.scratch[:0], f.next
	for i, e := range list {
		data, f.next = append(data, e.encoded...), f.next+1
		if i == len(list)-1 || int64(len(data)) >= min(pageBytes, f.capacity/leastPages) {
			f.addPage(lane, page{first: first, end: f.next, newest: e.time, data: slices.Clone(data)})
			data, first = data[:0], f.next
		}
	}
	if f.waiting.scratch = data; f.waiting.lost.has(lane) {
		f.lanes[lane].lostThrough = f.next
		f.next++
	}
}

func (f *Feed) addPage(lane int, p page) {
	l := &f.lanes[lane]
	p.check = p.sum()
	l.pages, l.bytes, f.bytes = append(l.pages, p), l.bytes+p.bytes(), f.bytes+p.bytes()
}

// dropPage takes the oldest of the largest lane.
func (f *Feed) dropPage() (first uint64) {
	l := &f.lanes[0]
	for i := range f.lanes {
		if f.lanes[i].bytes >= l.bytes {
			l = &f.lanes[i]
		}
	}
	p := l.pages[0]
	if l.stale > 0 {
		l.stale--
	} else {
		f.unindex(&p)
	}
	l.pages[0], l.pages = page{}, l.pages[1:]
	l.bytes, f.bytes, l.lostThrough = l.bytes-p.bytes(), f.bytes-p.bytes(), max(l.lostThrough, p.end-1)
	return p.first
}

// find returns the first page that has that number or a later one.
func (l *lane) find(number uint64) int {
	at, _ := slices.BinarySearchFunc(l.pages, number, func(p page, number uint64) int { return cmp.Compare(p.end-1, number) })
	return at
}

func (f *Feed) index(p *page) {
	for number, e := range p.all {
		if e.Kind >= Exhausted {
			// A map takes the new key with the new value, so this holds on to no older page.
			f.latest[e.Kind.topic()][unsafe.String(&e.Key[0], len(e.Key))] = report{number, e.Time, e.Kind, e.Left <= 0}
		}
	}
}

func (f *Feed) unindex(p *page) {
	for number, e := range p.all {
		if e.Kind >= Exhausted && f.latest[e.Kind.topic()][string(e.Key)].number == number {
			delete(f.latest[e.Kind.topic()], unsafe.String(&e.Key[0], len(e.Key)))
		}
	}
}

// Forget empties the feed at a barrier, for a group that has been split off. Its parent goes on showing what has happened so far.
func (f *Feed) Forget(save Saver) {
	for i := range f.lanes {
		for _, p := range f.lanes[i].pages {
			save(pageName(p.first), nil)
		}
	}
	save([]byte{recordHead}, nil)
	*f = *NewFeed(f.leastBytes)
}
