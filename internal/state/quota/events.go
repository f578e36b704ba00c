package quota

import (
	"errors"
	"math"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/events"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// This file says what is an event, and saves the feed with the rest of the state. lapses.go does the same for holds.
//
// A budget has run out when it would have nothing even if all its holds came back. So an estimate raises no alarm.

// noteRefusal is for a check that had no room.
func (e *txn) noteRefusal(op *command.Op, now command.Time, balance Int128, otherKeys ...[]byte) {
	if !e.hasFeed() || op.N == 0 || !asksForQuota(op) {
		return
	}
	event := events.Event{Kind: events.Refused, Time: now, Key: op.Key, Amount: op.N, Left: balance.clamped()}
	if needs[op.Kind] != EntryCounter {
		event.Kind, event.Limit, event.PeriodMs = events.Limited, op.Limit, op.PeriodMs
	}
	e.feed.Note(&event, otherKeys...)
}

// noteRefusals blames only the keys that had no room.
func (e *checker) noteRefusals(all *checks) {
	for i := range all.ops {
		switch op, c := &all.ops[i], &all.cells[all.cellOf[i]]; {
		case all.verdicts[i].room():
		case !op.IsSource():
			e.noteRefusal(op, c.now, c.balance)
		case op.Flags.Any(command.FlagSpend):
			all.spending.noteRefusal(i)
		}
	}
}

// noteRefusal tells of the SPEND that begins at an index under its first key. It shows only
// what that key has left, since a reader of the event may have no right to the others.
func (s *spending) noteRefusal(first int) {
	whole, left := s.all.ops[first], s.sources[first].room(s.cell(first))
	otherKeys := make([][]byte, 0, command.MaxSources)
	for i := first + 1; i < s.sources[first].end; i++ {
		if s.e.rules.hasEventsOfFormat8 {
			left = sumOrMost(left, s.sources[i].room(s.cell(i)))
		} else {
			otherKeys = append(otherKeys, s.all.ops[i].Key)
		}
	}
	whole.N = s.sources[first].asked
	s.e.noteRefusal(&whole, s.cell(first).now, wide(left), otherKeys...)
}

func (src *source) hasFunds(owned Int128) bool {
	return src.allowanceLeft() > 0 || owned.Plus(src.overdraft).positive()
}

// hasMoreThanItsCounter reports a source whose counter alone does not say whether it has run out.
func (s *spending) hasMoreThanItsCounter(i int) bool {
	op := &s.all.ops[i]
	return op.UsesBooks() || op.IsSource() && s.sources[i].overdraft > 0 && !s.e.rules.hasEventsOfFormat8
}

// noteFunds takes over from the cells of those.
func (s *spending) noteFunds() {
	for i := range s.all.ops {
		if src := &s.sources[i]; s.hasMoreThanItsCounter(i) {
			src.hadFunds, s.cell(i).hadFunds = src.hasFunds(src.owned), false
		}
	}
}

// usualAlerts are for a plan that names none.
var usualAlerts = []byte{80}

// noteUse follows the entries in the books.
func (s *spending) noteUse() {
	for i := range s.all.ops {
		src, c := &s.sources[i], s.cell(i)
		if !s.hasMoreThanItsCounter(i) || !s.e.hasFeed() {
			continue
		}
		if s.all.ops[i].UsesBooks() {
			s.noteThresholds(src.account, c)
		}
		owned := src.owned
		if s.draws == nil { // other checks may have the same key
			owned = s.e.balanceWithHolds(&c.value)
		}
		if src.hadFunds && !src.hasFunds(owned) {
			s.e.noteExhaustion(c.key.Name, c.now, owned)
		}
	}
}

func (s *spending) noteThresholds(a *account, c *cell) {
	alerts := a.alerts
	if len(alerts) == 0 {
		alerts = usualAlerts
	}
	for _, percent := range alerts {
		s.noteThreshold(a, c, percent)
	}
	s.noteThreshold(a, c, 100)
}

// noteThreshold tells of one that the command has passed, or that a smaller allowance has put behind the key.
func (s *spending) noteThreshold(a *account, c *cell, percent byte) {
	mark := product(a.allowance, int64(percent))
	isNew := product(a.drawnBefore, 100).less(mark) || a.changed && a.allowance > 0 && a.alerted < int64(percent)
	if isNew && !product(a.drawn(), 100).less(mark) {
		s.e.feed.Note(&events.Event{Kind: events.Threshold, Percent: percent, Time: c.now, Key: c.key.Name, Limit: a.allowance, Left: max(a.allowance-a.drawn(), 0)})
	}
}

func (ks *keyspace) hasFunds(c *cell) bool {
	return c.balance.positive() || c.holds.root != 0 && ks.balanceWithHolds(&c.value).positive()
}

// noteExhaustion is for a write that has found a budget with something, and left it with nothing.
func (ks *keyspace) noteExhaustion(key []byte, now command.Time, left Int128) {
	if ks.hasFeed() {
		ks.feed.Note(&events.Event{Kind: events.Exhausted, Time: now, Key: key, Left: left.clamped()})
	}
}

// noteBlindAdd takes the key's time, and its balance with its holds.
func (ks *keyspace) noteBlindAdd(op *command.Op, last command.Time, left int64) {
	if ks.hasFeed() {
		ks.feed.Added(op.Key, op.N, left, max(last, ks.clock))
	}
}

// notePlainAdd is for the short cut, which also takes an add that runs as a write.
func (e *txn) notePlainAdd(op *command.Op, mode command.Mode, last command.Time, left int64) {
	if mode == command.ModeAdd {
		e.noteBlindAdd(op, last, left)
	} else if left <= 0 && left-op.N > 0 {
		e.noteExhaustion(op.Key, max(e.stamp, e.clock, last), wide(left))
	} else {
		e.noteAddWithoutFunds(op, max(e.stamp, e.clock, last), left)
	}
}

// noteAddWithoutFunds gives an add that runs as a write the event that a blind one would have.
func (ks *keyspace) noteAddWithoutFunds(op *command.Op, now command.Time, left int64) {
	if op.N < 0 && left <= 0 && ks.hasFeed() && !ks.rules.hasEventsOfFormat8 {
		ks.feed.Overdrawn(op.Key, left, now)
	}
}

func (n Int128) clamped() int64 {
	if small, fits := n.Int64(); fits {
		return small
	} else if n.positive() {
		return math.MaxInt64
	}
	return math.MinInt64
}

// closeEvents is for a barrier that is about to move the agreed clock to that time.
func (m *Machine) closeEvents(clock command.Time) {
	if m.hasFeed() {
		m.noteLapsesThrough(clock)
		m.feed.Barrier(clock, m.changedEvents)
	}
	m.openHolds.dropThrough(clock)
	m.jointHolds.dropThrough(clock)
}

// ForgetEvents empties the feed just after a barrier, in a group that has been split off there.
func (m *Machine) ForgetEvents() {
	if m.feed != nil {
		m.feed.Forget(m.changedEvents)
	}
}

var errNoFeed = errors.New("this store keeps no events")

// ReadEvents does a short step of a reading.
func (m *Machine) ReadEvents(r *events.Reading) error {
	if !m.hasFeed() {
		return errNoFeed
	}
	err := m.feed.Read(r)
	if errors.Is(err, events.ErrDamaged) {
		panic(table.Damage(err.Error()))
	}
	return err
}

func (c Config) eventsChunk(name []byte) int { return int(events.Spread(name) % uint32(c.Chunks)) }

// appendEventsEntry puts the era before a value that ends with it.
func appendEventsEntry(dst, name, value []byte, era uint64) []byte {
	if events.Passing(name) && value != nil {
		value = append(le.AppendUint64(nil, era), value...)
	}
	return command.AppendBytes(appendName(dst, spaceEvents, name), value)
}

func (m *Machine) changedEvents(name, value []byte) {
	if SavesChanges {
		m.changes.open = appendEventsEntry(m.changes.begin(m.config.eventsChunk(name), len(name)+len(value)+events.AroundBytes), name, value, m.sessions.era)
	}
}

func (m *keyspace) appendEventsOfChunk(dst []byte, chunk int, era uint64) []byte {
	if m.feed == nil {
		return dst
	}
	if sound := m.feed.Copy(uint32(chunk), uint32(m.config.Chunks), func(name, value []byte) { dst = appendEventsEntry(dst, name, value, era) }); !sound {
		panic(table.Damage(events.ErrDamaged.Error()))
	}
	return dst
}

func (m *loader) loadEvents(chunk int, e *Entry) error {
	if m.ChunkOf(e) != chunk {
		return errMisplaced(e)
	}
	m.Lock()
	defer m.Unlock()
	if m.feed != nil {
		m.feed.Load(e.Key, e.Data)
	}
	return nil
}

// The feed begins with Config.FeedBytes, since its size must be the same on every replica and their bounds need not be.
// Once it is half full, the coordinator proposes one part in feedPart of the room that all have. That counts among the records.
const feedPart, mostFeedBytes = 128, 64 << 20

// grownFeed is what the feed may take beyond Config.FeedBytes.
func (ks *keyspace) grownFeed() Footprint {
	bytes := max(ks.feedSize().Bytes-ks.config.FeedBytes, 0)
	return Footprint{bytes, bytes}
}

// resizeFeed drives no sweeping. The room comes in one leap, for which commands would have to wait, and it never becomes garbage.
func (m *Machine) resizeFeed(bytes int64) {
	before := m.grownFeed()
	m.feed.Resize(min(bytes, mostFeedBytes))
	m.sweeper.waive(m.grownFeed().minus(before))
}

func (ks *keyspace) feedSize() (size events.Size) {
	if ks.feed != nil {
		size = ks.feed.Size()
	}
	return size
}

func (ks *keyspace) savedFeedBytes() int64 {
	if !ks.hasFeed() {
		return 0
	}
	return ks.feed.SavedBytes()
}

// ResizeFeed returns the command that gives the feed the size that it should have, or nil.
func (a *Admission) ResizeFeed(s *Summary) command.Command {
	limit := a.limits.records
	bytes := max(min(limit.MemoryBytes/feedPart, limit.SnapshotBytes/feedPart, mostFeedBytes), a.config.FeedBytes)
	growth := bytes - s.Feed.Bytes
	if growth < 0 || growth > 0 && 2*s.Feed.UsedBytes > s.Feed.Bytes && s.records.plus(a.keptForTenants(s)).plus(Footprint{growth, growth}.times(4)).below(limit) {
		return command.ResizeFeed(bytes)
	}
	return nil
}
