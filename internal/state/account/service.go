package account

import "slices"

// Service tells the time in which a group has served. Leases, receipts and the End of every record count in that time,
// so an outage uses up none of them. Nor do clocks that come back ahead after a reboot. The zero value is a group that has always served.
//
// A group that serves moves its agreed clock about once a second. So of each move only longestMoveMs count as service.
type Service struct {
	// Idle is all the time that has not counted.
	Idle int64
	// Until is the latest time that counts before the agreed clock moves again. Zero means any.
	Until int64
}

const longestMoveMs = 2 * second

// ServiceAt is for an agreed clock, which is zero until it has first moved.
func ServiceAt(agreed, idle int64) Service {
	if agreed == 0 {
		return Service{}
	}
	return Service{Idle: idle, Until: agreed + longestMoveMs}
}

// MovedTo returns the Service once the agreed clock has moved. Idle time comes in whole seconds, so the time of service
// can go back by less than one. No lease is shorter, so an end that has lapsed is never given to another call.
func (s Service) MovedTo(agreed int64) Service {
	return ServiceAt(agreed, s.Idle+(s.beyond(agreed)+second-1)/second*second)
}

// beyond is how much of a time does not count yet.
func (s Service) beyond(now int64) int64 {
	if s.Until == 0 {
		return 0
	}
	return max(0, now-s.Until)
}

// at turns the cluster's time into that of service.
func (s Service) at(now int64) int64 { return now - s.beyond(now) - s.Idle }

// doubt is how much of what does not count yet may still come to, since a barrier from before an outage may pass after it.
func (s Service) doubt(now int64) int64 { return min(s.beyond(now), longestMoveMs) }

// InClusterTime returns a record as it would be in a group that had never been idle. It takes one that has passed Check.
func InClusterTime(name, value []byte, idle int64) []byte {
	if idle == 0 {
		return value
	}
	later := func(end int64) int64 {
		if end == 0 || end == never {
			return end
		}
		return end + idle
	}
	value = slices.Clone(value)
	le.PutUint64(value, uint64(later(End(value))))
	if kind := KindOf(name); kind == KindCustomer || kind == KindLevel {
		for i, h := 0, &usageOf(value).holds; i < len(h); i++ {
			h[i].end = later(h[i].end)
		}
	}
	return value
}
