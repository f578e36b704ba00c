package table

// Weight is what a record counts for in its chunk. That is more than its bytes, so that many small ones crowd it too.
func Weight(nameBytes, valueBytes int) int64 { return int64(nameBytes + valueBytes + 36) }

// crowding counts the chunks whose weight has reached a limit. The zero value has none.
type crowding struct {
	limit   int64
	crowded int
}

// SetCrowdedBytes sets the size at which a chunk counts as crowded.
func (t *Table) SetCrowdedBytes(limit int64) {
	t.crowding = crowding{limit: limit}
	for i := range t.index.chunks {
		if t.index.chunks[i].weight >= limit {
			t.crowding.crowded++
		}
	}
}

func (t *Table) addWeight(chunk int, weight int64) {
	c, d := &t.crowding, &t.index.chunks[chunk]
	before := d.weight
	switch d.weight += weight; {
	case before < c.limit && d.weight >= c.limit:
		c.crowded++
	case before >= c.limit && d.weight < c.limit:
		c.crowded--
	}
}

// AnyCrowded reports whether some chunk is crowded.
func (t *Table) AnyCrowded() bool { return t.crowding.crowded > 0 }

// ChunkBytes is the sum of the Weight of a chunk's records.
func (t *Table) ChunkBytes(chunk int) int64 { return t.index.chunks[chunk].weight }
