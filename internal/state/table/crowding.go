package table

// Weight is what a record counts for in its chunk. That is more than its bytes, so that many small ones crowd it too.
func Weight(nameBytes, valueBytes int) int64 { return int64(nameBytes + valueBytes + 36) }

// crowding counts each chunk's bytes, and the chunks that have too many. The zero value counts nothing.
type crowding struct {
	bytes   []int64
	limit   int64
	crowded int
}

// SetCrowdedBytes sets the size at which a chunk counts as crowded. The first call must find the table empty.
func (t *Table) SetCrowdedBytes(limit int64) {
	c := &t.crowding
	if c.bytes == nil {
		c.bytes = make([]int64, len(t.chunks))
	}
	c.limit, c.crowded = limit, 0
	for _, bytes := range c.bytes {
		if bytes >= limit {
			c.crowded++
		}
	}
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

// AnyCrowded reports whether some chunk is crowded.
func (t *Table) AnyCrowded() bool { return t.crowding.crowded > 0 }

// ChunkBytes is the sum of the Weight of a chunk's records. It is known only after SetCrowdedBytes.
func (t *Table) ChunkBytes(chunk int) int64 { return t.crowding.bytes[chunk] }
