package quota

import (
	"slices"
	"unsafe"

	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// Copier reads one chunk's entries out of a machine in small steps, while commands
// go on. Whatever they change meanwhile may be copied in any state or not at all,
// so the copy is true only with the Changes since its start laid over it.
type Copier struct {
	m        *keyspace
	all      *sessions
	chunk    int
	position table.Position
	walked   bool

	// Any session may have outcomes in the chunk. Still to be searched are some pages of
	// one session, the rest of the sessions of its chunk, and the chunks from sessionChunk on.
	pages        pageCursor
	sessions     []*session
	sessionChunk int
}

// pageCursor goes through the pages that a session had at one moment. Others come and go
// between its calls, so it goes by their indexes and not by their places.
type pageCursor struct {
	session         *session
	index, endIndex uint64
	late            []page // these never move, and their logs are not used again
}

func (s *session) pageCursor() pageCursor {
	c := pageCursor{session: s}
	if last := len(s.pages) - 1; last >= 0 {
		c.endIndex = s.pages[last].index + 1
	}
	if s.late != nil {
		c.late = s.late.pages
	}
	return c
}

// next returns nil after the last page.
func (c *pageCursor) next() (p *page) {
	if len(c.late) > 0 {
		p, c.late = &c.late[0], c.late[1:]
	} else if c.index < c.endIndex {
		if i, _ := c.session.search(c.index * pageNumbers); i < len(c.session.pages) {
			p = &c.session.pages[i]
			c.index = p.index + 1
		}
	}
	return p
}

// Step appends a few hundred entries, and reports whether they were the last.
func (c *Copier) Step(dst []byte) (entries []byte, done bool) {
	m, owners := c.m, c.chunk < c.m.config.Chunks
	switch {
	case !c.walked:
		return c.walk(dst, owners), false
	case owners:
		for _, s := range c.all.byChunk[c.chunk] {
			dst = c.all.appendSessionEntry(dst, s)
		}
		return m.claims.appendChunk(m.appendEventsOfChunk(dst, c.chunk, c.all.era), m.config, c.chunk), true
	}
	const stepPages = 256 // a session or a chunk of them counts as one too
	for range stepPages {
		switch p := c.pages.next(); {
		case p != nil:
			dst = c.appendOutcomes(dst, c.pages.session, p)
		case len(c.sessions) > 0:
			c.pages, c.sessions = c.sessions[0].pageCursor(), c.sessions[1:]
		case c.sessionChunk < m.config.Chunks:
			c.sessions = slices.Clone(c.all.byChunk[c.sessionChunk]) // the sweeper changes that list's order
			c.sessionChunk++
		default:
			return dst, true
		}
	}
	return dst, false
}

func (c *Copier) walk(dst []byte, owners bool) []byte {
	m := c.m
	c.position = m.table.Walk(c.position, func(space table.Space, name, b []byte) {
		switch {
		case (space == spaceHolds) == owners:
		case space == spaceHolds && isPageName(name):
			if m.hasPage(name) {
				written, data := decodePage(b)
				dst = appendPageEntry(dst, name, written, data)
			}
		case space == spaceHolds:
			if h, owner := decodeHold(b), m.owner(name); owner.owns(h, m.clock) || h.isClosed(m.clock) {
				dst = appendHoldEntry(dst, name, h)
			}
		case space == spaceOnce:
			dst = appendOnceEntry(dst, name, decodeRemembered(b))
		default:
			var v value
			v.decode(b)
			dst = m.appendKeyEntry(dst, name, &v)
		}
	})
	c.walked = c.position == 0 || c.position >= table.ChunkStart(c.chunk%m.config.Chunks+1)
	return dst
}

func (c *Copier) appendOutcomes(dst []byte, s *session, p *page) []byte {
	for o := range p.outcomes {
		if o.number > s.floor && c.m.outcomeChunk(&s.id, o.number, o.fingerprint) == c.chunk {
			dst = appendOutcomeEntry(dst, &s.id, o.verified())
		}
	}
	return dst
}

// Agree reports whether a chunk that was copied from memory agrees with the
// saved one. Both have been through a Filter at one moment. The saved chunk may
// still have holds and pages that their keys have dropped, and the two may have forgotten
// different outcomes.
func Agree(copied, saved []byte) bool {
	unmatched := map[string]struct{}{}
	each := func(entries []byte, visit func(space table.Space, entry string)) {
		for len(entries) > 0 {
			name, _, rest := CutEntry(entries)
			if space := table.Space(name[0]); space != spaceOutcomes {
				visit(space, unsafe.String(&entries[0], len(entries)-len(rest))) // neither chunk changes meanwhile
			}
			entries = rest
		}
	}
	agree := true
	each(copied, func(_ table.Space, entry string) { unmatched[entry] = struct{}{} })
	each(saved, func(space table.Space, entry string) {
		_, found := unmatched[entry]
		agree = agree && (found || space == spaceHolds)
		delete(unmatched, entry)
	})
	return agree && len(unmatched) == 0
}

// SavedBytes bounds the size of a canonical state, in each half of its chunks.
type SavedBytes struct{ Owners, Dependents int64 }

// SavedBytes is closer than Footprint, since it goes by the values as they are now.
func (m *Machine) SavedBytes() SavedBytes {
	const longerAsEntry = entryFrameBytes + 4 // a value is up to four bytes longer than in the table
	keys, holds, ids := m.table.Usage(spaceKeys), m.table.Usage(spaceHolds), m.table.Usage(spaceOnce)
	sessions := m.sessions.SnapshotBytes // with their outcomes, so they count in both halves
	return SavedBytes{
		Owners:     keys.NameBytes + keys.ValueBytes + ids.NameBytes + ids.ValueBytes + (keys.Records+ids.Records)*longerAsEntry + sessions + m.claims.SnapshotBytes + m.savedFeedBytes(),
		Dependents: holds.NameBytes + holds.ValueBytes + holds.Records*(holdEntryBytes-holdBytes) + sessions,
	}
}

// newCopier starts at the beginning of a chunk.
func newCopier(ks *keyspace, all *sessions, chunk int) *Copier {
	return &Copier{m: ks, all: all, chunk: chunk, position: table.ChunkStart(chunk % ks.config.Chunks)}
}
