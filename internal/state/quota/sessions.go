package quota

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/prefetch"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// sessions is every client session.
type sessions struct {
	Footprint // of all of them
	byOwner   map[command.Owner]*Footprint
	// freeableBytes have been acknowledged since the last barrier.
	freeableBytes int64
	// overfullPages counts the pages with more outcomes than numbers. Only a faulty client makes one.
	overfullPages int

	horizon command.Time
	era     uint64 // counts the barriers
	byID    map[command.SessionID]*session
	byChunk [][]*session
	recent  *session // commands come in runs from one client
	streak  streak

	places  places
	changes *changeLog
	// unlisted have changed, and are listed among the changes later, all at once. By then most of their
	// new outcomes are acknowledged, and need not be saved. unlistedBytes is the most that this can take.
	unlisted      []*session
	unlistedBytes int64

	spareLogs    [][]byte
	maxSpareLogs int
}

// What a session takes without pages, and the most that a page takes without outcomes.
var (
	emptySession = Footprint{sessionMemoryBytes, sessionEntryBytes}
	emptyPage    = Footprint{MemoryBytes: pageBytes + pageLogBytes}
)

// places says in which chunks sessions and their outcomes are saved.
type places interface {
	sessionChunk(id command.SessionID) int
	outcomeChunk(id *command.SessionID, number, fingerprint uint64) int
}

// newSessions returns none. They will list their changes in that log.
func newSessions(config Config, in places, log *changeLog) *sessions {
	const mostSpareLogs = 1 << 17 // two million numbers between barriers
	return &sessions{
		places:       in,
		changes:      log,
		byOwner:      make(map[command.Owner]*Footprint),
		horizon:      command.Time(config.SessionHorizon),
		byID:         make(map[command.SessionID]*session),
		byChunk:      make([][]*session, config.Chunks),
		maxSpareLogs: int(min(mostSpareLogs, config.limits().spareLogsBytes/pageLogBytes)),
	}
}

// grow counts a change in what a session takes, which may be negative.
func (all *sessions) grow(s *session, by Footprint) {
	all.Footprint, *s.owner = all.plus(by), s.owner.plus(by)
}

const (
	textSessionEnded = "the client session has ended; the command will not run now, but may have before"
	textSessionEarly = "the client session's birth is in the future; set the client's clock"
	textAcknowledged = "the command's number was already acknowledged"
)

// runNumbered runs a command unless its session has done so before.
func (m *Machine) runNumbered(j *job) {
	s, refusal := m.sessions.sessionFor(&j.Numbering, m.stamp, m.clock)
	if s == nil {
		m.out = command.AppendError(m.out, command.CodeSessionExpired, refusal)
		return
	}
	// An acknowledgement alone comes from an owner beyond its share, and prolongs nothing.
	doesNothing := string(j.Body()) == command.DoNothing
	onlyAcknowledges := doesNothing && !j.Numbering.Chained
	if now := max(m.stamp, m.clock); !onlyAcknowledges && now > s.lastActive {
		s.lastActive = now
		s.seal()
	}
	switch {
	case onlyAcknowledges:
		m.change(j)
	case doesNothing:
		m.withdraw(s, j.Numbering.Number)
	default:
		m.runOnce(s, j)
	}
}

func (m *Machine) runOnce(s *session, j *job) {
	number, fingerprint := j.Numbering.Number, m.identityUnder(&j.Numbering, j.Body())
	if first := m.sessions.pageFor(s, number).find(number, fingerprint); first != nil {
		m.out = append(m.out, first...)
		return
	}
	switch {
	case m.place.judges && m.place.refusal != nil:
		if m.out = append(m.out, m.place.refusal...); m.out.IsWrongGroup() {
			return
		}
	case !m.sessions.streak.hasRunAll(number, j.Predecessors):
		m.out = append(m.out, command.ChainBroken...)
		return
	case j.Mode == command.ModeRead:
		m.runRead(j)
	default:
		m.change(j)
	}
	if m.out.NeedsRunner() && j.Numbering.Chained {
		m.out = append(m.out[:0], command.ChainBroken...)
	} else if !m.out.NeedsRunner() && !m.out.IsAgain() {
		m.sessions.streak.add(outcome{number, fingerprint, m.out})
	}
}

// openSession returns the session, ready to be changed, or why the number is refused.
func (all *sessions) openSession(n *command.Numbering, stamp, clock command.Time) (s *session, refusal string) {
	birth := n.Session.Birth()
	if birth > max(stamp, clock).Plus(all.horizon) {
		// It would never grow idle. Known sessions are not spared, because
		// whether one is known depends on the order of its commands.
		return nil, textSessionEarly
	}
	s = all.findSurely(n.Session)
	switch {
	case s == nil && all.ended(birth, clock), s != nil && all.ended(s.lastActive, clock):
		// A session is never less recent than its birth, so once it has ended it
		// is refused the same way before and after it is swept.
		return nil, textSessionEnded
	case s == nil:
		s = all.newSession(n.Session)
	}
	if s.era != all.era {
		all.refreshSession(s)
	}
	if n.Number <= s.floor {
		return nil, textAcknowledged
	}
	return s, ""
}

func (all *sessions) ended(lastActive, clock command.Time) bool {
	return lastActive.Plus(all.horizon) <= clock
}

func (all *sessions) find(id command.SessionID) *session {
	if all.recent == nil || all.recent.id != id {
		all.recent = all.byID[id]
	}
	if all.recent != nil {
		all.recent.verify()
	}
	return all.recent
}

// findSurely takes a second way before it says that there is no such session. Go's maps have
// no checks, and one that had lost a session would let its commands run again.
func (all *sessions) findSurely(id command.SessionID) *session {
	s := all.find(id)
	if s != nil && s.id == id {
		return s
	}
	if s != nil || slices.ContainsFunc(all.byChunk[all.places.sessionChunk(id)], func(s *session) bool { return s.id == id }) {
		panic(table.Damage("the way to a client session"))
	}
	return nil
}

func (m *keyspace) sessionChunk(id command.SessionID) int {
	var key table.Key
	m.table.Hash(&key, spaceSessions, id[:])
	return key.Chunk()
}

func (all *sessions) newSession(id command.SessionID) *session {
	s := &session{id: id, lastActive: id.Birth(), era: all.era, chunk: all.places.sessionChunk(id)}
	s.seal()
	all.byID[id], all.byChunk[s.chunk] = s, append(all.byChunk[s.chunk], s)
	if s.owner = all.byOwner[id.Owner()]; s.owner == nil {
		s.owner = new(Footprint)
		all.byOwner[id.Owner()] = s.owner
	}
	all.grow(s, emptySession)
	return s
}

// refreshSession must precede any change. It does what the barriers since the
// last change have left undone.
func (all *sessions) refreshSession(s *session) {
	s.verify()
	if s.era != all.era {
		s.era, s.floor = all.era, s.acked
		all.dropPages(s, len(s.pages)-len(s.unacked()))
		all.dropLatePages(s)
		all.trimFirstPage(s)
		all.grow(s, Footprint{SnapshotBytes: -s.ackedBytes})
		s.ackedBytes = 0
		s.seal()
	}
}

// trimFirstPage frees the replies that the floor has passed in a page that stays.
// Most sessions are idle or slow, and keep only their last reply.
func (all *sessions) trimFirstPage(s *session) {
	if len(s.pages) == 0 || s.ackedBytes == 0 {
		return
	}
	all.listOutcomes(s, &s.pages[0], s.floor)
	old := s.pages[0]
	// An outcome is shorter in a log than in a chunk, so this is large enough.
	kept := newPage(old.index, make([]byte, 0, min(int(old.liveBytes), cap(old.log))))
	a := addition{log: kept.log}
	a.begin(s, &kept)
	for o := range old.outcomes {
		if o.number > s.floor {
			a.add(o.verified())
		}
	}
	a.moveToPage()
	s.pages[0] = kept
	all.overfullPages += kept.overfull() - old.overfull()
	all.grow(s, Footprint{MemoryBytes: int64(cap(kept.log) - cap(old.log))})
}

// acknowledge frees nothing yet: until a barrier, a copy must still find its reply.
func (all *sessions) acknowledge(s *session, acked uint64) {
	if acked > s.acked {
		bytes := s.acknowledge(acked)
		s.ackedBytes += bytes
		all.freeableBytes += bytes
	}
}

// removeSession forgets the i-th session of a chunk, and puts the last in its place.
func (all *sessions) removeSession(chunk, i int) {
	list := all.byChunk[chunk]
	s, last := list[i], len(list)-1
	all.dropPages(s, len(s.pages))
	all.dropLatePages(s)
	s.seal() // it may yet be listed among the changes
	all.grow(s, emptySession.plus(Footprint{SnapshotBytes: s.liveBytes + s.ackedBytes}).times(-1))
	if *s.owner == (Footprint{}) {
		delete(all.byOwner, s.id.Owner())
	}
	delete(all.byID, s.id)
	list[i], list[last] = list[last], nil
	all.byChunk[chunk], all.recent = list[:last], nil
}

// page returns the number's page, making it if need be.
func (all *sessions) page(s *session, number uint64) *page {
	if p := s.pageOf(number); p != nil {
		return p
	}
	index := number / pageNumbers
	if index >= s.acked/pageNumbers { // so MaxUnacked limits the pages that must move
		p := newPage(index, nil)
		if len(s.pages) > 1 { // it has filled a page since the last barrier, so may well fill this
			p.log = all.newLog()
		}
		all.grow(s, Footprint{MemoryBytes: pageBytes + int64(cap(p.log))})
		i, _ := s.search(number)
		s.pages, s.recentPage = slices.Insert(s.pages, i, p), i
		s.seal()
		return &s.pages[i]
	}
	// A late page starts without a log. What is counted for that pays for the maps.
	all.grow(s, emptyPage)
	if s.late == nil {
		s.late = &latePages{byIndex: map[uint64]int{}, again: map[uint64]int{}}
	}
	i := len(s.late.pages)
	s.late.pages = append(s.late.pages, newPage(index, nil))
	s.late.byIndex[index], s.late.again[index] = i, i
	s.seal()
	return &s.late.pages[i]
}

func (all *sessions) dropLatePages(s *session) {
	if s.late == nil {
		return
	}
	for _, p := range s.late.pages {
		all.grow(s, Footprint{MemoryBytes: -emptyPage.MemoryBytes - int64(cap(p.log))})
		all.overfullPages -= p.overfull()
	}
	s.late = nil
}

// pageBytes is a page in a slice that may be half empty.
const pageBytes = 2 * 56

func (all *sessions) newLog() []byte {
	last := len(all.spareLogs) - 1
	if last < 0 {
		return make([]byte, 0, pageLogBytes)
	}
	log := all.spareLogs[last]
	all.spareLogs = all.spareLogs[:last]
	return log
}

// expectLogs asks for those that so many commands are likely to begin.
func (all *sessions) expectLogs(b *prefetch.Burst, commands int) {
	for _, log := range all.spareLogs[max(len(all.spareLogs)-1-commands/pageNumbers, 0):] {
		b.AddBytes(log[:pageLogBytes])
		b.AddBytes(log[pageLogBytes/3 : pageLogBytes])
	}
}

// record gives a page what has been gathered for it.
func (all *sessions) record(a *addition) {
	s, p := a.session, a.page
	before, overfull := cap(p.log), p.overfull()
	a.moveToPage()
	all.overfullPages += p.overfull() - overfull
	all.grow(s, Footprint{int64(cap(p.log) - before), int64(a.chunkBytes)})
	acked := int64(a.chunkBytes - a.liveBytes)
	s.liveBytes, s.ackedBytes, all.freeableBytes = s.liveBytes+int64(a.liveBytes), s.ackedBytes+acked, all.freeableBytes+acked
}

// restore adds an outcome of a saved state.
func (all *sessions) restore(s *session, o outcome) {
	var a addition
	a.begin(s, all.page(s, o.number))
	a.add(o)
	all.record(&a)
}

// dropPages frees a session's first n pages.
func (all *sessions) dropPages(s *session, n int) {
	for _, p := range s.pages[:n] {
		all.grow(s, Footprint{MemoryBytes: -pageBytes - int64(cap(p.log))})
		all.overfullPages -= p.overfull()
		if cap(p.log) == pageLogBytes && len(all.spareLogs) < all.maxSpareLogs {
			all.spareLogs = append(all.spareLogs, p.log[:0])
		}
	}
	wasBusy := len(s.pages) >= cap(s.pages)/8
	if s.pages = slices.Delete(s.pages, 0, n); !wasBusy {
		s.pages = append([]page(nil), s.pages...)
	}
}
