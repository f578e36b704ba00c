package courier

import "time"

// demand notices an overload that has outlived its cause.
//
// The tight limit assumes the round trip of calm times. If that has grown, the
// limit refuses load that the cluster has room for, and those refusals are all
// that keeps the overload going.
type demand struct {
	// proven is the best rate since just before the overload. It does not fade.
	proven float64
	// commands had been offered in all at since.
	commands uint64
	since    time.Duration
}

// reconsider ends overload once a whole spell has asked no more of the cluster
// than it has shown that it can do, and has got much less. If the cluster has
// really become slower, overload begins again with a lower proven rate.
func (c *Courier) reconsider(now time.Duration) {
	d := &c.demand
	if !c.overload.on {
		*d = demand{c.limit.bestRate, c.stats.Commands, now}
		return
	}
	d.proven = max(d.proven, c.limit.bestRate)
	if now-d.since < overloadSpell {
		return
	}
	offered := float64(c.stats.Commands-d.commands) / (now - d.since).Seconds()
	d.commands, d.since = c.stats.Commands, now
	if offered <= d.proven && c.limit.rate < d.proven*4/5 {
		c.overload.on, c.overload.dropping = false, false
	}
}
