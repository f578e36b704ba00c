package faults

import (
	"slices"
	"time"
)

func (r *round) oneIn(n int) bool { return r.random.IntN(n) == 0 }

func (r *round) upTo(most time.Duration) time.Duration {
	return time.Duration(r.random.Int64N(int64(most) + 1))
}

// cast is the replicas in a random order. Half of the time the coordinator is
// moved to the front, where scenarios take their first victim.
func (r *round) cast() []int {
	order := r.random.Perm(replicas)
	if r.oneIn(2) {
		r.coordinatorFirst(order)
	}
	return order
}

// coordinatorFirst reports whether any of them says that it is the coordinator.
func (r *round) coordinatorFirst(order []int) bool {
	i := slices.IndexFunc(order, func(id int) bool {
		return !r.now.paused.has(id) && r.admin.info(r.ctx, r.processes[id].Addr)["coordinator"] == "1"
	})
	if i >= 0 {
		order[0], order[i] = order[i], order[0]
	}
	return i >= 0
}

// some draws between one and most replicas.
func (r *round) some(most int) set { return setOf(r.cast()[:1+r.random.IntN(most)]...) }
