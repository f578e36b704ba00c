package envoy

import "github.com/tallyhouse/tallyhouse/internal/state/tenant/usage"

// A sum that cannot be sent must hold up no other, and take no other's room. So sums are kept apart by all that can stop them.

// A track has a sender of its own.
type track struct {
	domain string
	group  int
	// isRefused is for the sums that a cluster which answers has no room or no right for. They may wait for ever.
	isRefused bool
}

// An owner has its own part of the backlog's room, and its own turns on its track.
type owner struct {
	track
	user   string
	tenant *usage.Account // only as a name
	// isOfFreeCalls is for ends that have a price and no hits. Those free a hold, unlike most releases of an outage.
	isOfFreeCalls bool
}

// ownerOf can change while a sum waits, as when the edge hears of its group.
func (r *reports) ownerOf(s *sum) owner {
	look := s.look()
	tenant := r.config.Usage.Sheet().For(look)
	group := r.config.GroupOf(asSent(r.config.Backend, look))
	return owner{track: track{s.Domain, group, s.isRefused}, user: s.ID.User, tenant: tenant, isOfFreeCalls: s.isRelease() && s.End.HasPrice}
}

// turns is the queue of a track. It takes the owners in turn, and each one's sums in order.
type turns struct {
	order   []owner
	waiting map[owner][]*sum
}

func (t *turns) push(s *sum) {
	if t.waiting[s.owner] == nil {
		t.order = append(t.order, s.owner)
	}
	t.waiting[s.owner] = append(t.waiting[s.owner], s)
}

func (t *turns) isEmpty() bool { return t == nil || len(t.order) == 0 }

func (t *turns) pop() *sum {
	next := t.order[0]
	t.order = t.order[1:]
	queue := t.waiting[next]
	s := queue[0]
	queue[0] = nil
	if len(queue) == 1 {
		delete(t.waiting, next)
	} else {
		t.waiting[next] = queue[1:]
		t.order = append(t.order, next)
	}
	return s
}
