package books

import (
	"encoding/binary"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Books of format 8 have so many periods aside at most, and a zero after fewer. They have no shape, but a time in its place.
const asideInFormat8 = 2

func (s asidePeriods) appendInFormat8(dst []byte) []byte {
	for _, p := range s {
		dst = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(dst, uint64(p.until)), uint64(p.end)), uint64(p.drawn))
	}
	if len(s) < asideInFormat8 {
		dst = append(dst, 0)
	}
	return dst
}

// decodeInFormat8 is given the first number.
func (s *asidePeriods) decodeInFormat8(r *command.Reader, until uint64) {
	for ; until != 0; until = r.Uvarint() {
		*s = append(*s, asidePeriod{until: int64(until), end: int64(r.Uvarint()), drawn: int64(r.Uvarint())})
		if len(*s) == asideInFormat8 {
			return
		}
	}
}
