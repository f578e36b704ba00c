package accountcheck

import (
	"cmp"
	"slices"
	"sort"
)

const (
	// servedWithin is how soon after one write was sent the next must be answered, for the time between them to count as served.
	servedWithin = second
	// unseenOutages is how long a call can be postponed without a sign. Writes that meet no others are answered during an election.
	unseenOutages = 5 * second
)

// service is when a customer's group has surely served. It goes by that customer's commands alone, since others may have another group.
type service struct {
	stretches []stretch // in order, and apart
	// firstBegun is when each call was first asked for.
	firstBegun map[key]int64
}

// A stretch is in milliseconds. before is the length of all earlier ones.
type stretch struct{ from, to, before int64 }

func serviceOf(history []Op) service {
	s := service{firstBegun: map[key]int64{}}
	var lastSent, troubleUntil int64
	for _, op := range slices.SortedFunc(slices.Values(history), func(a, b Op) int { return cmp.Compare(a.Call, b.Call) }) {
		o, wellFormed := parse(op.Words)
		if !wellFormed || op.Copy != nil || SetsTier(op.Words) {
			continue
		}
		sent, answered := op.Call/1e6, op.Return/1e6
		if id := (key{o.path, o.id}); o.verb == "BEGIN" && s.firstBegun[id] == 0 {
			s.firstBegun[id] = sent
		}
		switch {
		case op.Reply == Lost || DidNotRun(op.Reply) || answered-sent > servedWithin:
			troubleUntil = max(troubleUntil, sent, answered)
		case op.Reply != Err && !o.onlyReads():
			if lastSent > troubleUntil && answered-lastSent <= servedWithin {
				s.add(lastSent, sent)
			}
			lastSent = sent
		}
	}
	return s
}

func (s *service) add(from, to int64) {
	if n := len(s.stretches); n > 0 && s.stretches[n-1].to == from {
		s.stretches[n-1].to = to
		return
	}
	s.stretches = append(s.stretches, stretch{from, to, s.servedBy(from)})
}

func (s *service) servedBy(now int64) int64 {
	begun := sort.Search(len(s.stretches), func(i int) bool { return s.stretches[i].from > now })
	if begun == 0 {
		return 0
	}
	last := s.stretches[begun-1]
	return last.before + min(now, last.to) - last.from
}

// mayPostpone says whether each call that has a near end has met enough outages to end that much later still.
// An outage just before a call began can have moved its end too, by less than a lease.
func (s *service) mayPostpone(c *customer, by int64) bool {
	lease := c.term("lease", minute)
	for id, open := range c.calls {
		from, to := s.firstBegun[id]-lease, open.end+by
		unserved := to - from - (s.servedBy(to) - s.servedBy(from))
		if open.end < c.now+farEnd && open.late+by > unserved+unseenOutages {
			return false
		}
	}
	return true
}
