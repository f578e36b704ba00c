package quota

import (
	"bytes"
	"math/bits"
	"slices"
)

// changeHashBytes go before each of the latest changes. They are zero for a name that seldom changes twice.
const changeHashBytes = 2

// sifter finds the changes that a later one replaces. Busy keys make a third or more of all, and here
// they are still in the cache. It may miss some, since a checkpoint keeps only the last of each name anyway.
type sifter struct {
	places []changePlace
	// latest has one more than an index of places, by hash.
	latest []uint16
}

type changePlace struct {
	start, end uint32
	hash       uint32 // with the chunk
	replaced   bool
}

// sift lists the changes of a changeLog's open, until the next call.
func (s *sifter) sift(open []byte) []changePlace {
	const bytesForSlot = 32
	size := 1 << bits.Len(uint(len(open)/bytesForSlot))
	places, latest := s.places[:0], slices.Grow(s.latest[:0], size)[:size]
	clear(latest)
	for at := 0; at < len(open); {
		hash, start := le.Uint32(open[at:]), at+changeHashBytes
		_, name, _, rest := CutChange(open[start:])
		if at = len(open) - len(rest); uint16(hash) != 0 {
			slot := &latest[int(hash>>1)&(size-1)]
			if *slot != 0 && places[*slot-1].hash == hash {
				earlier := &places[*slot-1]
				_, earlierName, _, _ := CutChange(open[earlier.start:])
				earlier.replaced = bytes.Equal(name, earlierName)
			}
			*slot = uint16(len(places) + 1)
		}
		places = append(places, changePlace{start: uint32(start), end: uint32(at), hash: hash})
	}
	s.places, s.latest = places, latest
	return places
}
