package replica

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/latency"
)

// coreProbe measures how long work waits for the replica's thread, by how late the chores are now and then.
// That needs no help from the kernel, and sees every cause: other programs, a container's limit on CPU,
// a crowded hypervisor, swap, and turns that are long because there is too much to do.
type coreProbe struct{ dueAt time.Duration }

// probeEvery is long beside a turn, so that a pause is not outnumbered by the quick turns around it.
const probeEvery = 25 * time.Millisecond

// look is called when the chores that were due at choresAt begin.
func (p *coreProbe) look(now, choresAt time.Duration, waits *latency.Histogram) {
	if now < p.dueAt {
		return
	}
	if p.dueAt != 0 {
		waits.Observe(now - max(p.dueAt, choresAt))
	}
	p.dueAt = now + probeEvery
}
