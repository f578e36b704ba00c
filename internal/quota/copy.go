package quota

import "github.com/tallyhouse/tallyhouse/internal/table"

// Copier reads one chunk's entries out of a machine in small steps, while commands
// go on. Whatever they change meanwhile may be copied in any state or not at all,
// so the copy is true only with the Changes since its start laid over it.
type Copier struct {
	m        *Machine
	chunk    int
	position table.Position
	walked   bool
	// sessionChunk is the next whose sessions are to be searched for outcomes.
	sessionChunk int
}

// Copy starts to read a chunk of the saved state.
func (m *Machine) Copy(chunk int) *Copier {
	return &Copier{m: m, chunk: chunk, position: table.ChunkStart(chunk % m.config.Chunks)}
}

// Step appends a few hundred entries, and reports whether they were the last.
func (c *Copier) Step(dst []byte) (entries []byte, done bool) {
	m, owners := c.m, c.chunk < c.m.config.Chunks
	switch {
	case !c.walked:
		return c.walk(dst, owners), false
	case owners:
		for _, s := range m.sessions.byChunk[c.chunk] {
			dst = m.appendSessionEntry(dst, s)
		}
		return dst, true
	}
	const stepPages = 256
	for pages := 0; pages < stepPages && c.sessionChunk < m.config.Chunks; c.sessionChunk++ {
		for _, s := range m.sessions.byChunk[c.sessionChunk] {
			dst, pages = c.appendOutcomes(dst, s, s.pages), pages+1+len(s.pages)
			if s.late != nil {
				dst, pages = c.appendOutcomes(dst, s, s.late.pages), pages+len(s.late.pages)
			}
		}
	}
	return dst, c.sessionChunk == m.config.Chunks
}

func (c *Copier) walk(dst []byte, owners bool) []byte {
	m := c.m
	c.position = m.table.Walk(c.position, func(space table.Space, name, b []byte) {
		switch {
		case (space == spaceHolds) == owners:
		case space == spaceHolds:
			if h, owner := decodeHold(b), m.owner(name); owner.owns(h, m.clock) {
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

func (c *Copier) appendOutcomes(dst []byte, s *session, pages []page) []byte {
	for _, p := range pages {
		for o := range p.outcomes {
			if o.number > s.floor && c.m.outcomeChunk(&s.id, o.number, o.fingerprint) == c.chunk {
				dst = appendOutcomeEntry(dst, &s.id, o)
			}
		}
	}
	return dst
}

// Agree reports whether a chunk that was copied from memory agrees with the
// saved one. Both have been through a Sieve at one moment. The saved chunk may
// still have holds that their keys have dropped, and the two may have forgotten
// different outcomes.
func Agree(copied, saved []byte) bool {
	unmatched := map[uint64]struct{}{}
	each := func(entries []byte, visit func(space table.Space, hash uint64)) {
		for len(entries) > 0 {
			name, _, rest := CutEntry(entries)
			if space := table.Space(name[0]); space != spaceOutcomes {
				visit(space, Digest(entries[:len(entries)-len(rest)]))
			}
			entries = rest
		}
	}
	agree := true
	each(copied, func(_ table.Space, hash uint64) { unmatched[hash] = struct{}{} })
	each(saved, func(space table.Space, hash uint64) {
		_, found := unmatched[hash]
		agree = agree && (found || space == spaceHolds)
		delete(unmatched, hash)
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
		Owners:     keys.NameBytes + keys.ValueBytes + ids.NameBytes + ids.ValueBytes + (keys.Records+ids.Records)*longerAsEntry + sessions,
		Dependents: holds.NameBytes + holds.Records*holdEntryBytes + sessions,
	}
}
