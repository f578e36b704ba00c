package quota

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/collection"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/events"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// An update brings a machine to a later saved state of its own history. It ends as a load would, but its
// work goes by what has changed. It has three stages, so that the machine never holds both states:
//
//  1. The holds and ids that have changed leave, while their counters are as they were.
//  2. The clock moves on, and sessions and the keys that exist get their new values. What has ended is then swept.
//  3. Everything else comes in, as in a load.
//
// No digest covers what a counter has on hold. So audit.go checks that at the end.

// ChunkSource returns what has changed in a chunk, through a FilterForChanges. The entries need be valid only until its next call.
type ChunkSource func(chunk int) (entries []byte, err error)

type update struct {
	*keyspace
	*loader
	to     Moment
	source ChunkSource
	check  func() error
	// feedEntries are by name. The feed is small, and is loaded anew.
	feedEntries map[string][]byte
}

// change is an entry, or else the removal of a name.
type change struct {
	space table.Space
	name  []byte
	*Entry
}

// update calls check after each chunk. The store's list of changes must be empty.
func (m *loader) update(to Moment, source ChunkSource, check func() error) error {
	u := update{m.keyspace, m, to, source, check, map[string][]byte{}}
	return u.run()
}

func (u *update) run() error {
	u.writes = writeSums{}
	// First, since taking out an id may take the way to a long key with it.
	if err := u.pass(u.config.Chunks, u.releaseJointHold); err != nil {
		return err
	}
	if err := u.pass(u.config.SavedChunks(), u.takeOut); err != nil {
		return err
	}
	u.moveClock()
	if err := u.pass(u.config.Chunks, u.replaceOwner); err != nil {
		return err
	}
	u.sweeper.SweepAll()
	u.gatherEndings()
	if err := u.pass(u.config.SavedChunks(), u.putIn); err != nil {
		return err
	}
	clear(u.outlook.quietUntil)
	for _, name := range slices.Sorted(maps.Keys(u.feedEntries)) {
		if err := ReadEntries(u.feedEntries[name], func(e *Entry) error { return u.loadEvents(u.ChunkOf(e), e) }); err != nil {
			return err
		}
	}
	u.finishLoad()
	u.bareSets = 0
	return u.auditHolds()
}

func (u *update) pass(chunks int, apply func(change)) error {
	var e Entry
	for chunk := range chunks {
		entries, err := u.source(chunk)
		if err != nil {
			return err
		}
		for len(entries) > 0 {
			name, value, rest := CutEntry(entries)
			switch entries = rest; {
			case name != nil && len(value) == 0:
				apply(change{table.Space(name[0]), name[1:], nil})
			case name != nil && e.decode(name, value) && len(e.Data) <= u.config.maxValueBytes():
				apply(change{table.Space(name[0]), name[1:], &e})
			default:
				return fmt.Errorf("chunk %d: %w", chunk, ErrEntry)
			}
		}
		if err := u.check(); err != nil {
			return err
		}
	}
	return nil
}

// record returns a copy of what the table has under a change's name, or nil.
func (u *update) record(key *table.Key, c change) []byte {
	u.table.Hash(key, c.space, c.name)
	return bytes.Clone(u.table.Get(key))
}

func (u *update) releaseJointHold(c change) {
	if c.space != spaceOnce {
		return
	}
	var key table.Key
	old := decodeRemembered(u.record(&key, c))
	for b := range old.heldBudgets {
		u.release(bytes.Clone(u.keyOfDraw(b)), b.hold(old.end()))
	}
}

func (u *update) takeOut(c change) {
	switch {
	case c.space == spaceOnce:
		u.takeOutID(c)
	case c.space == spaceHolds && !isPageName(c.name):
		u.takeOutHold(c)
	case c.space == spaceHolds:
		u.deletePage(c.name[pageNameBytes:], collection.Slot(le.Uint16(c.name[1:])))
	}
}

func (u *update) takeOutID(c change) {
	var key table.Key
	old := decodeRemembered(u.record(&key, c))
	if old.reply == nil {
		return
	}
	u.planSum.Add(-old.planHash(c.name))
	u.discard(spaceOnce, &key)
}

func (u *update) takeOutHold(c change) {
	var key table.Key
	if b := u.record(&key, c); b != nil {
		u.discard(spaceHolds, &key)
		owner, _ := splitHoldName(c.name)
		u.release(owner, decodeHold(b))
	}
}

// release undoes reenter. A set that it empties keeps its generation, since the hold may come back though its counter has not changed.
// So it also gives back the holds that are about to lapse: the sweeper would end a set that had no others.
func (u *update) release(key []byte, h hold) {
	var c cell
	u.table.Hash(&u.partKey, spaceKeys, key)
	u.load(&c, &u.partKey)
	if h.isTombstone() || !c.owns(h, c.now) || h.deadline <= u.to.Clock {
		return
	}
	root, lapsed := u.deadlines.cut(u.deadlines.remove(c.holds.root, h.deadline, h.amount), u.to.Clock)
	u.reroot(&c.holds, root)
	c.balance = c.balance.plus(wide(h.amount)).plus(lapsed)
	u.put(&c)
}

func (u *update) reroot(s *holdSet, root nodeID) {
	s.root, s.soonest, s.latest = root, u.deadlines.earliest(root), u.deadlines.latest(root)
}

// moveClock does for the records that stay what the barriers in between would have.
func (u *update) moveClock() {
	to, filter := u.to, FilterForChunks(u.to)
	for chunk := range u.config.Chunks {
		for entries := u.appendEventsOfChunk(nil, chunk, u.sessions.era); len(entries) > 0; {
			name, value, rest := CutEntry(entries)
			u.feedEntries[string(name[1:])], entries = filter.Append(nil, name, value), rest
		}
	}
	if u.feed != nil {
		u.feed = events.NewFeed(u.config.FeedBytes)
		u.setFormat(u.format)
	}
	u.resume(to)
	u.openHolds.dropThrough(to.Clock)
	u.jointHolds.dropThrough(to.Clock)
	u.claims.endBy(to.Clock)
	u.sessions.freeableBytes = 0
}

func (u *update) replaceOwner(c change) {
	if c.space == spaceKeys && u.has(c) {
		u.putKey(c)
	} else if c.space == spaceSessions && c.Entry != nil {
		u.sessions.putSession(c.Entry)
	}
}

// has leaves the change's name in partKey.
func (u *update) has(c change) bool {
	u.table.Hash(&u.partKey, c.space, c.name)
	return u.table.Get(&u.partKey) != nil
}

// putKey follows has. A counter keeps those holds of its set that have not lapsed.
func (u *update) putKey(next change) {
	var c cell
	u.load(&c, &u.partKey)
	old := c.holds
	if c.value = (value{}); next.Entry != nil {
		c.value = next.keyValue()
	}
	var root nodeID
	if c.holds.generation == old.generation {
		root, _ = u.deadlines.cut(old.root, max(u.clock, c.last))
	} else {
		u.deadlines.free(old.root)
	}
	if c.holds.generation != 0 {
		u.reroot(&c.holds, root)
		c.balance = c.balance.minus(u.deadlines.sum(root))
	}
	u.put(&c)
}

func (u *update) putIn(c change) {
	switch {
	case c.space == spaceEvents:
		u.putEvents(c)
	case c.space == spaceClaims && c.Entry == nil:
		u.claims.drop(int(c.name[0]))
	case c.Entry == nil, c.Kind == EntrySession:
	case c.Kind == EntryClaims:
		u.claims.put(c.claims())
	case c.Kind == EntryOutcome:
		u.sessions.putOutcome(c.Entry)
	case u.has(c): // the second stage has seen to it
	case c.space == spaceKeys:
		u.putKey(c)
	case c.Kind == EntryOnce:
		u.putID(c.Entry)
	case c.Kind == EntryHold:
		u.loadHold(c.Entry)
	case c.Kind == EntryTombstone:
		u.putHold(&u.partKey, c.hold())
	case c.Kind == EntryPage && u.hasPage(c.name):
		u.storePage(&u.partKey, c.Time, c.Data)
	}
}

func (u *update) putEvents(c change) {
	delete(u.feedEntries, string(c.name))
	if c.Entry != nil {
		u.feedEntries[string(c.name)] = c.Append(nil)
	}
}

// putID follows has. It leaves a joint hold to Loaded, since its counters may come later.
func (u *update) putID(e *Entry) {
	record := e.remembered()
	u.planSum.Add(record.planHash(e.Key))
	if record.countBudgets() == 0 {
		u.putRemembered(&u.partKey, record)
		return
	}
	b := u.spaceToEncode(rememberedBytes + len(e.Reply))
	record.encode(b)
	u.table.Put(&u.partKey, b)
	u.countDraws(&u.partKey, record.countBudgets())
	u.jointNames = command.AppendBytes(u.jointNames, e.Key)
}

// putSession builds one anew, with those of its outcomes that are beyond its new floor.
func (all *sessions) putSession(e *Entry) {
	var kept []outcome
	if old := all.find(e.Session); old != nil {
		pages := old.pageCursor()
		for p := pages.next(); p != nil; p = pages.next() {
			for o := range p.outcomes {
				if first := o.verified(); first.number > e.Floor {
					kept = append(kept, outcome{first.number, first.fingerprint, bytes.Clone(first.reply)})
				}
			}
		}
		all.removeSession(old.chunk, slices.Index(all.byChunk[old.chunk], old))
	}
	s := all.loadSession(e)
	for _, o := range kept {
		all.restore(s, o)
	}
}

func (all *sessions) putOutcome(e *Entry) {
	s := all.find(e.Session)
	if s == nil || e.Number <= s.floor {
		return
	}
	for o := range all.page(s, e.Number).outcomes { // find would take the number's withdrawal for this outcome
		if o.number == e.Number && o.fingerprint == e.Fingerprint {
			return
		}
	}
	all.restore(s, outcome{e.Number, e.Fingerprint, e.Reply})
}
