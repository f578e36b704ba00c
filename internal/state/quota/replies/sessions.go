package replies

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/changes"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// Sessions is every client session.
type Sessions struct {
	price.Footprint // of all of them
	ByOwner         map[command.Owner]*price.Footprint
	// FreeableBytes have been acknowledged since the last barrier.
	FreeableBytes int64
	// OverfullPages counts the pages with more outcomes than numbers. Only a faulty client makes one.
	OverfullPages int

	Horizon  command.Time
	Era      uint64 // counts the barriers
	ByID     map[command.SessionID]*Session
	ByChunk  [][]*Session
	Recent   *Session // commands come in runs from one client
	Sequence sequence

	places  places
	changes *changes.Log
	// unlisted have changed, and are listed among the changes later, all at once. By then most of their
	// new outcomes are acknowledged, and need not be saved. UnlistedBytes is the most that this can take.
	unlisted      []*Session
	UnlistedBytes int64

	spare spareLogs
}

// places says in which chunks sessions and their outcomes are saved.
type places interface {
	SessionChunk(id command.SessionID) int
	OutcomeChunk(id *command.SessionID, number, fingerprint uint64) int
}

// New returns none. They will list their changes in that log.
func New(config capacity.Config, in places, log *changes.Log) *Sessions {
	const mostSpareBytes = 1 << 17 * price.PageLogBytes // two million numbers between barriers
	return &Sessions{
		places:  in,
		changes: log,
		ByOwner: make(map[command.Owner]*price.Footprint),
		Horizon: command.Time(config.SessionHorizon),
		ByID:    make(map[command.SessionID]*Session),
		ByChunk: make([][]*Session, config.Chunks),
		spare:   spareLogs{mostBytes: min(mostSpareBytes, config.Limits().SpareLogsBytes)},
	}
}

// grow counts a change in what a session takes, which may be negative.
func (all *Sessions) grow(s *Session, by price.Footprint) {
	all.Footprint, *s.owner = all.Plus(by), s.owner.Plus(by)
}

const (
	TextSessionEnded = "the client session has ended; the command will not run now, but may have before"
	textSessionEarly = "the client session's birth is in the future; set the client's clock"
	TextAcknowledged = "the command's number was already acknowledged"
)

// openSession returns the session, ready to be changed, or why the number is refused.
func (all *Sessions) openSession(n *command.Numbering, stamp, clock command.Time) (s *Session, refusal string) {
	birth := n.Session.Birth()
	if all.isEarly(birth, stamp, clock) {
		// It would never grow idle. Known sessions are not spared, because
		// whether one is known depends on the order of its commands.
		return nil, textSessionEarly
	}
	s = all.FindSurely(n.Session)
	switch {
	case s == nil && all.Ended(birth, clock), s != nil && all.Ended(s.LastActive, clock):
		// A session is never less recent than its birth, so once it has ended it
		// is refused the same way before and after it is swept.
		return nil, TextSessionEnded
	case s == nil:
		s = all.newSession(n.Session)
	}
	if s.Era != all.Era {
		all.RefreshSession(s)
	}
	if n.Number <= s.Floor {
		return nil, TextAcknowledged
	}
	return s, ""
}

func (all *Sessions) isEarly(birth, stamp, clock command.Time) bool {
	return birth > max(stamp, clock).Plus(all.Horizon)
}

func (all *Sessions) Ended(lastActive, clock command.Time) bool {
	return lastActive.Plus(all.Horizon) <= clock
}

func (all *Sessions) Find(id command.SessionID) *Session {
	if all.Recent == nil || all.Recent.ID != id {
		all.Recent = all.ByID[id]
	}
	if all.Recent != nil {
		all.Recent.verify()
	}
	return all.Recent
}

// FindSurely takes a second way before it says that there is no such session. Go's maps have
// no checks, and one that had lost a session would let its commands run again.
func (all *Sessions) FindSurely(id command.SessionID) *Session {
	s := all.Find(id)
	if s != nil && s.ID == id {
		return s
	}
	if s != nil || slices.ContainsFunc(all.ByChunk[all.places.SessionChunk(id)], func(s *Session) bool { return s.ID == id }) {
		panic(table.Damage("the way to a client session"))
	}
	return nil
}

func (all *Sessions) newSession(id command.SessionID) *Session {
	s := &Session{ID: id, LastActive: id.Birth(), Era: all.Era, Chunk: all.places.SessionChunk(id)}
	s.Seal()
	all.ByID[id], all.ByChunk[s.Chunk] = s, append(all.ByChunk[s.Chunk], s)
	if s.owner = all.ByOwner[id.Owner()]; s.owner == nil {
		s.owner = new(price.Footprint)
		all.ByOwner[id.Owner()] = s.owner
	}
	all.grow(s, price.EmptySession)
	return s
}

// RefreshSession must precede any change. It does what the barriers since the
// last change have left undone.
func (all *Sessions) RefreshSession(s *Session) {
	s.verify()
	if s.Era != all.Era {
		s.Era, s.Floor = all.Era, s.Acked
		all.dropPages(s, len(s.Pages)-len(s.unacked()))
		all.dropLatePages(s)
		all.trimFirstPage(s)
		all.grow(s, price.Footprint{SnapshotBytes: -s.AckedBytes})
		s.AckedBytes = 0
		s.Seal()
	}
}

// trimFirstPage frees the replies that the floor has passed in a page that stays.
// Most sessions are idle or slow, and keep only their last reply.
func (all *Sessions) trimFirstPage(s *Session) {
	if len(s.Pages) == 0 || s.AckedBytes == 0 && !s.Pages[0].hasUpTo(s.Floor) {
		return
	}
	all.listOutcomes(s, &s.Pages[0], s.Floor)
	old := s.Pages[0]
	// An outcome is shorter in a log than in a chunk, so this is large enough.
	kept := newPage(old.Index, make([]byte, 0, min(int(old.liveBytes), cap(old.Log))))
	a := addition{log: kept.Log}
	a.begin(s, &kept)
	for o := range old.Outcomes {
		if o.Number > s.Floor {
			a.Add(o.Number, o.Fingerprint, o.Verified().Reply)
		}
	}
	a.moveToPage()
	s.Pages[0] = kept
	all.OverfullPages += kept.overfull() - old.overfull()
	late := int64(old.liveBytes - kept.liveBytes) // see acknowledge
	s.LiveBytes -= late
	all.grow(s, price.Footprint{MemoryBytes: int64(cap(kept.Log) - cap(old.Log)), SnapshotBytes: -late})
}

// acknowledge frees nothing yet: until a barrier, a copy must still find its reply.
func (all *Sessions) acknowledge(s *Session, acked uint64) {
	if acked > s.Acked {
		bytes := s.acknowledge(acked)
		s.AckedBytes += bytes
		all.FreeableBytes += bytes
	}
}

// removeSession forgets the i-th session of a chunk, and puts the last in its place.
func (all *Sessions) removeSession(chunk, i int) {
	list := all.ByChunk[chunk]
	s, last := list[i], len(list)-1
	all.dropPages(s, len(s.Pages))
	all.dropLatePages(s)
	s.Seal() // it may yet be listed among the changes
	all.grow(s, price.EmptySession.Plus(price.Footprint{SnapshotBytes: s.LiveBytes + s.AckedBytes}).Times(-1))
	if *s.owner == (price.Footprint{}) {
		delete(all.ByOwner, s.ID.Owner())
	}
	delete(all.ByID, s.ID)
	list[i], list[last] = list[last], nil
	all.ByChunk[chunk], all.Recent = list[:last], nil
}

// page returns the number's page, making it if need be.
func (all *Sessions) page(s *Session, number uint64) *Page {
	index := number / price.PageNumbers
	i, found := s.search(number)
	switch {
	case found:
		s.recentPage = i
		return &s.Pages[i]
	case index >= s.Acked/price.PageNumbers: // so MaxUnacked limits the pages that must move
		return all.insertPage(s, i, index)
	case s.late != nil:
		if p := s.late.find(index); p != nil {
			return p
		}
	}
	return all.addLatePage(s, index)
}

func (all *Sessions) insertPage(s *Session, i int, index uint64) *Page {
	var log []byte
	if len(s.Pages) > 1 { // it has filled a page since the last barrier, so may well fill this
		log = all.spare.take(0)
	}
	all.grow(s, price.Footprint{MemoryBytes: price.PageBytes + int64(cap(log))})
	if s.Pages, s.recentPage = append(s.Pages, Page{}), i; i < len(s.Pages)-1 {
		copy(s.Pages[i+1:], s.Pages[i:])
	}
	s.Pages[i] = newPage(index, log)
	s.Seal()
	return &s.Pages[i]
}

func (all *Sessions) addLatePage(s *Session, index uint64) *Page {
	// A late page starts without a log. What is counted for that pays for the maps.
	all.grow(s, price.EmptyPage)
	if s.late == nil {
		s.late = &latePages{byIndex: map[uint64]int{}, again: map[uint64]int{}}
	}
	i := len(s.late.pages)
	s.late.pages = append(s.late.pages, newPage(index, nil))
	s.late.byIndex[index], s.late.again[index] = i, i
	s.Seal()
	return &s.late.pages[i]
}

func (all *Sessions) dropLatePages(s *Session) {
	if s.late == nil {
		return
	}
	for _, p := range s.late.pages {
		all.grow(s, price.Footprint{MemoryBytes: -price.EmptyPage.MemoryBytes - int64(cap(p.Log))})
		all.OverfullPages -= p.overfull()
	}
	s.late = nil
}

// record gives a page what has been gathered for it.
func (all *Sessions) record(a *addition) {
	s, p := a.session, a.page
	before, overfull := cap(p.Log), p.overfull()
	if len(p.Log)+len(a.log) > cap(p.Log) {
		p.Log = all.spare.grown(p.Log, len(a.log), p.Index < s.Acked/price.PageNumbers)
	} else if cap(p.Log) == price.PageLogBytes && p.Count+a.count == price.PageNumbers {
		all.spare.recent = 0
	}
	a.moveToPage()
	all.OverfullPages += p.overfull() - overfull
	all.grow(s, price.Footprint{MemoryBytes: int64(cap(p.Log) - before), SnapshotBytes: int64(a.chunkBytes)})
	acked := int64(a.chunkBytes - a.liveBytes)
	s.LiveBytes, s.AckedBytes, all.FreeableBytes = s.LiveBytes+int64(a.liveBytes), s.AckedBytes+acked, all.FreeableBytes+acked
}

// Restore adds an outcome of a saved state.
func (all *Sessions) Restore(s *Session, o entry.Outcome) {
	var a addition
	a.begin(s, all.page(s, o.Number))
	a.Add(o.Number, o.Fingerprint, o.Reply)
	all.record(&a)
}

// dropPages frees a session's first n pages.
func (all *Sessions) dropPages(s *Session, n int) {
	freed := int64(n) * price.PageBytes
	for i := range s.Pages[:n] {
		p := &s.Pages[i]
		freed, all.OverfullPages = freed+int64(cap(p.Log)), all.OverfullPages-p.overfull()
		all.spare.keep(p.Log)
	}
	all.grow(s, price.Footprint{MemoryBytes: -freed})
	wasBusy := len(s.Pages) >= cap(s.Pages)/8
	if s.Pages = slices.Delete(s.Pages, 0, n); !wasBusy {
		s.Pages = append([]Page(nil), s.Pages...)
	}
}
