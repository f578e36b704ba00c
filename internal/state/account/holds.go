package account

// call is the record of a path and an id: an open call, or the receipt of one that was charged.
type call struct {
	end     int64
	receipt bool
	// held is for an open call. It counts the call as one request.
	held Amounts
}

// holds are a level's open calls. A customer's calls have only two ends among them, so two sums are
// enough for them all, and a lapse needs no timer and no visit to any call's record.
type holds [2]struct {
	end int64 // zero if it has no calls
	sum Amounts
}

func (h *holds) lapse(now int64) {
	if h[0].end != 0 && h[0].end <= now {
		h[0].end, h[0].sum = 0, Amounts{}
	}
	if h[1].end != 0 && h[1].end <= now {
		h[1].end, h[1].sum = 0, Amounts{}
	}
}

// follow is lapse for a lower level, which keeps only the ends that its customer still has.
func (h *holds) follow(customer *holds) {
	if customer.lacks(h[0].end) {
		h[0].end, h[0].sum = 0, Amounts{}
	}
	if customer.lacks(h[1].end) {
		h[1].end, h[1].sum = 0, Amounts{}
	}
}

func (h *holds) lacks(end int64) bool { return end != 0 && end != h[0].end && end != h[1].end }

// has reports whether one of the sums can be said to include a call.
func (h *holds) has(k *call) bool {
	s := &h[0]
	if s.end != k.end {
		s = &h[1]
	}
	return s.end == k.end && s.sum.covers(&k.held)
}

func (h *holds) calls() int64 { return h[0].sum[Requests] + h[1].sum[Requests] }

// of is what is held of a meter. A call's request has been charged, and is not held.
func (h *holds) of(m Meter) int64 {
	if m == Requests {
		return 0
	}
	return h[0].sum[m] + h[1].sum[m]
}

func (h *holds) lastEnd() int64 { return max(h[0].end, h[1].end) }

// endFor is for a customer's holds. It returns the end of a call that is granted now.
//
// It keeps the two ends at least a lease apart. So when both sums are in use, the later end is over a lease away.
// In the cluster's time they are multiples of the lease, unless a change of lease, an outage or a restore has left one that is not.
func (h *holds) endFor(now, lease, idle int64) int64 {
	multiple := ((now+idle)/lease+2)*lease - idle
	first, last := min(h[0].end, h[1].end), h.lastEnd()
	switch {
	case first > now+lease:
		return first
	case first != 0: // both sums are in use
		return last
	case last == 0, max(multiple-last, last-multiple) >= lease:
		return multiple
	case last > now+lease:
		return last
	}
	return last + lease
}

// sumFor finds the sum with that end, or else a free one. A level has only ends that its customer has.
func (h *holds) sumFor(end int64) int {
	switch {
	case h[0].end == end:
		return 0
	case h[1].end == end:
		return 1
	case h[0].end == 0:
		return 0
	case h[1].end == 0:
		return 1
	}
	return -1
}

func (h *holds) add(k *call) {
	s := &h[h.sumFor(k.end)]
	s.end = k.end
	s.sum.add(&k.held)
}

func (h *holds) release(k *call) {
	s := &h[h.sumFor(k.end)]
	if s.sum.subtract(&k.held); s.sum[Requests] == 0 {
		s.end, s.sum = 0, Amounts{}
	}
}
