package usage

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
)

const (
	// trackedKeys of a tenant are followed at a time. Any key that has more than one in
	// trackedKeys+1 of the tenant's refusals is among them.
	trackedKeys = 32
	// Of a longer key, only its two ends are kept.
	shownKeyBytes = 128
)

// refusedKeys finds a tenant's most refused keys in a fixed space, by the algorithm of Misra
// and Gries (1982). The zero value is ready for use, and takes no memory until there is a refusal.
type refusedKeys struct {
	now *candidates
	// before has the leaders of the last period, so that a new one does not start from nothing.
	before []RefusedKey
}

// candidates keeps each field apart, so that a search reads only the first two.
type candidates struct {
	hashes [trackedKeys]uint64
	// A key that finds no place lowers every weight. One of no weight gives up its place.
	weights [trackedKeys]uint32
	// times counts a key's refusals since it took its place, so it never overstates.
	times [trackedKeys]uint64
	// The keys lie in the table itself, so that its size is the same whatever they are.
	lengths [trackedKeys]uint8
	keys    [trackedKeys][shownKeyBytes]byte
}

func (r *refusedKeys) add(key []byte) {
	if r.now == nil {
		r.now = new(candidates)
	}
	c, hash := r.now, keyed.Local(key)
	i := slices.Index(c.hashes[:], hash)
	if i < 0 {
		if i = slices.Index(c.weights[:], 0); i < 0 {
			for i := range c.weights {
				c.weights[i]--
			}
			return
		}
		c.hashes[i], c.times[i], c.lengths[i] = hash, 0, uint8(len(appendShortened(c.keys[i][:0], key)))
	}
	c.weights[i]++
	c.times[i]++
}

func appendShortened(dst, key []byte) []byte {
	if len(key) <= shownKeyBytes {
		return append(dst, key...)
	}
	const gap = "..."
	const end = (shownKeyBytes - len(gap)) / 2
	return append(append(append(dst, key[:end]...), gap...), key[len(key)-end:]...)
}

func (r *refusedKeys) ofThisPeriod(tenant string) (keys []RefusedKey) {
	for i := 0; r.now != nil && i < trackedKeys; i++ {
		if times := r.now.times[i]; times > 0 {
			keys = append(keys, RefusedKey{tenant, string(r.now.keys[i][:r.now.lengths[i]]), times})
		}
	}
	return keys
}

func (r *refusedKeys) endPeriod(tenant string) {
	r.before, r.now = slices.Clone(MostRefused(ShownKeys, r.ofThisPeriod(tenant))), nil
}
