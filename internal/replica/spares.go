package replica

import "github.com/tallyhouse/tallyhouse/internal/call"

// portKeptBytes is the largest buffer that an idle port keeps. There may be
// thousands of ports, and each may once have had a burst.
const portKeptBytes = 2 * kib

// spares holds the larger buffers between uses, so that a busy port does not
// allocate them again.
type spares struct {
	packs []call.Pack
	bytes int
}

// empty returns what a port keeps of a buffer that it has finished with.
func (s *spares) empty(p call.Pack, maxBytes int) call.Pack {
	if cap(p) <= portKeptBytes {
		return p[:0]
	}
	if s.bytes+cap(p) <= maxBytes {
		s.packs, s.bytes = append(s.packs, p[:0]), s.bytes+cap(p)
	}
	return nil
}

// borrow returns nil if there is none.
func (s *spares) borrow() (p call.Pack) {
	if last := len(s.packs) - 1; last >= 0 {
		p, s.packs[last] = s.packs[last], nil
		s.packs, s.bytes = s.packs[:last], s.bytes-cap(p)
	}
	return p
}
