package table

// recordWeight is what a record counts for beyond its own bytes, so that many small ones crowd a chunk too.
const recordWeight = 32

// crowding counts each chunk's bytes, and the chunks that have too many. The zero value counts nothing.
type crowding struct {
	bytes   []int64
	limit   int64
	crowded int
}

func newCrowding(config Config) crowding {
	if config.CrowdedBytes == 0 {
		return crowding{}
	}
	return crowding{bytes: make([]int64, config.Chunks), limit: config.CrowdedBytes}
}

func (c *crowding) reset() {
	clear(c.bytes)
	c.crowded = 0
}

func (c *crowding) add(chunk int, bytes int64) {
	if c.bytes == nil {
		return
	}
	before := c.bytes[chunk]
	c.bytes[chunk] += bytes
	switch after := before + bytes; {
	case before < c.limit && after >= c.limit:
		c.crowded++
	case before >= c.limit && after < c.limit:
		c.crowded--
	}
}

// AnyCrowded reports whether some chunk has reached Config.CrowdedBytes.
func (t *Table) AnyCrowded() bool { return t.crowding.crowded > 0 }

// Crowded reports whether the key's chunk has.
func (t *Table) Crowded(k *Key) bool {
	return t.AnyCrowded() && t.crowding.bytes[k.Chunk()] >= t.crowding.limit
}
