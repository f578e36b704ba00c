package quota

import "github.com/tallyhouse/tallyhouse/internal/table"

// capture is the machine's part of saving the state at a barrier. The table
// sees to it that each record is encoded before it changes; the same is done
// here for sessions.
type capture struct {
	serial uint64
	clock  Time // at the barrier; later barriers may pass while the capture runs

	chunk        int
	begun        bool // the chunk's first bytes are out
	sessionsLeft int  // of the chunk's, which go from last to first

	// A hold is saved only if it belonged to its key at the barrier. These are
	// the sets of that time that have ended since.
	era            uint64
	lastGeneration uint64
	endedHolds     map[uint64]struct{}

	scratch []byte
}

// BeginCapture starts to save the state as it stands, usually right after a Barrier.
func (m *Machine) BeginCapture() {
	m.table.BeginCapture(m.encodeRecord)
	m.capture = capture{
		serial:         m.capture.serial + 1,
		clock:          m.clock,
		era:            m.sessions.era,
		lastGeneration: m.lastGeneration,
		endedHolds:     make(map[uint64]struct{}),
	}
}

// AbortCapture ends the capture, if there is one.
func (m *Machine) AbortCapture() {
	m.table.AbortCapture()
	m.capture = capture{serial: m.capture.serial}
}

// KeptBytes is the memory that the capture holds for things that have changed.
func (m *Machine) KeptBytes() int64 {
	const mapEntryBytes = 24
	return m.table.KeptBytes() + int64(len(m.capture.endedHolds))*mapEntryBytes
}

// CaptureStep appends a bounded piece of the current chunk. Chunks come in
// order, and the capture ends with the last.
func (m *Machine) CaptureStep(dst []byte) (out []byte, chunkDone bool) {
	c := &m.capture
	if !c.begun {
		c.begun, c.sessionsLeft = true, len(m.sessions.byChunk[c.chunk])
		if dst = append(dst, chunkFormat); c.chunk == 0 {
			dst = appendClockEntry(dst, c.clock)
		}
	}
	if c.sessionsLeft > 0 {
		return m.saveSessions(dst), false
	}
	if dst, chunkDone = m.table.CaptureStep(dst); chunkDone {
		c.chunk, c.begun = c.chunk+1, false
	}
	if !m.table.Capturing() {
		m.AbortCapture()
	}
	return dst, chunkDone
}

// encodeRecord gives a record's canonical form: without what had ended by the
// agreed clock, however much of that this replica has swept.
func (m *Machine) encodeRecord(dst []byte, space table.Space, name, b []byte) []byte {
	clock := m.capture.clock
	switch space {
	case spaceHolds:
		if h := decodeHold(b); h.deadline > clock && m.wasOwned(name, h) {
			return appendHoldEntry(dst, name, h)
		}
	case spaceOnce:
		if first := decodeRemembered(b); first.deadline > clock {
			return appendOnceEntry(dst, name, first)
		}
	default:
		if isPlainCounter(b) {
			return appendPlainCounterEntry(dst, name, b, clock)
		}
		var v value
		if v.decode(b); v.deadline() <= clock {
			break
		}
		if v.last <= clock {
			v.last = 0
		}
		if v.holds.root != 0 {
			v.balance = v.balance.plus(m.deadlines.sumUpTo(v.holds.root, clock))
		}
		return appendKeyEntry(dst, name, &v)
	}
	return dst
}

// wasOwned reports whether a hold belonged to a live key at the barrier. A key
// that was dead by then cannot have come back with the same generation.
func (m *Machine) wasOwned(name []byte, h hold) bool {
	if _, ended := m.capture.endedHolds[h.generation]; ended {
		return true
	}
	owner := m.owner(name)
	return owner.owns(h, m.capture.clock)
}

func (m *Machine) noteEndedHolds(v *value) {
	if c := &m.capture; v.holds.generation <= c.lastGeneration && v.deadline() > c.clock {
		c.endedHolds[v.holds.generation] = struct{}{}
	}
}

// saveSessions goes backwards, so that a removal, which moves the last session
// forward, cannot hide one that is unsaved.
func (m *Machine) saveSessions(dst []byte) []byte {
	const stepSessions, stepBytes = 128, 16 << 10
	c, list := &m.capture, m.sessions.byChunk[m.capture.chunk]
	c.sessionsLeft = min(c.sessionsLeft, len(list))
	for stop, limit := max(c.sessionsLeft-stepSessions, 0), len(dst)+stepBytes; c.sessionsLeft > stop && len(dst) < limit; {
		c.sessionsLeft--
		dst = m.saveSession(dst, list[c.sessionsLeft])
	}
	return dst
}

func (m *Machine) keepSession(s *session) {
	if c := &m.capture; s.saved != c.serial && m.table.Capturing() {
		c.scratch = m.saveSession(c.scratch[:0], s)
		m.table.KeepEncoded(s.chunk, c.scratch)
	}
}

func (m *Machine) saveSession(dst []byte, s *session) []byte {
	saved := s.saved == m.capture.serial
	if s.saved = m.capture.serial; saved || m.sessions.ended(s.lastActive, m.capture.clock) {
		return dst
	}
	floor := s.acked // once a barrier has passed, which is where most captures begin
	if s.era == m.capture.era {
		floor = s.floor
	}
	dst = appendSessionEntry(dst, s, floor)
	first, _ := s.search(floor + 1)
	for _, p := range s.pages[first:] {
		for o := range p.outcomes {
			if o.number > floor {
				dst = appendOutcomeEntry(dst, s, o)
			}
		}
	}
	return dst
}
