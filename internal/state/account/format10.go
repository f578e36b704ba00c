package account

// What only format 10 needs. Its other differences go by customerRecord.inFormat10, where they arise.

// endInFormat10 is endFor as it was. It could open an end close to the other, and later calls then got the last end, however near.
func (h *holds) endInFormat10(now, lease int64) int64 {
	end := (now/lease + 2) * lease
	if h.sumFor(end) < 0 {
		return h.lastEnd()
	}
	return end
}
