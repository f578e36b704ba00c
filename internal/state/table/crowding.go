package table

// Weight is what a record counts for in its chunk. That is more than its bytes, so that many small ones crowd it too.
func Weight(nameBytes, valueBytes int) int64 { return int64(nameBytes + valueBytes + 36) }

// crowding counts the chunks whose weight has reached a limit. A branch has none of its own.
type crowding struct {
	weights []int64
	limit   int64
	crowded int
}

// SetCrowdedBytes sets the size at which a chunk counts as crowded.
func (t *Table) SetCrowdedBytes(limit int64) {
	c := &t.crowding
	c.limit, c.crowded = limit, 0
	for _, weight := range c.weights {
		if weight >= limit {
			c.crowded++
		}
	}
}

func (c *crowding) add(chunk int, weight int64) {
	before := c.weights[chunk]
	after := before + weight
	c.weights[chunk] = after
	switch {
	case before < c.limit && after >= c.limit:
		c.crowded++
	case before >= c.limit && after < c.limit:
		c.crowded--
	}
}

// AnyCrowded reports whether some chunk is crowded.
func (t *Table) AnyCrowded() bool { return t.crowding.crowded > 0 }

// ChunkBytes is the sum of the Weight of a chunk's records.
func (t *Table) ChunkBytes(chunk int) int64 { return t.crowding.weights[chunk] }
