package sim

import "slices"

// tryYoungCluster follows a run with another cluster, whose voters are changed once and whose logs still hold the first epoch.
// In the run itself, checkpoints soon hide that epoch, and log files are too small for a write of one sync. It reports as this world.
func (w *world) tryYoungCluster() {
	s := plainShape(pick(w.rand, 1, 3, 5))
	s.jitter, s.diskTime, s.barrierEvery = w.jitter, w.diskTime, w.barrierEvery
	c := newChanges(s, w.rand, w.trace)
	c.clients, c.reached = &clients{}, w.reached
	c.tracef("a young cluster: %+v", c.shape)
	if c.settle(); c.err == nil {
		c.resizeAndHarm(pick(w.rand, slices.DeleteFunc([]int{1, 3, 5}, func(size int) bool { return size == s.replicas })...))
	}
	if c.conclude(); c.err != nil {
		w.failf("in the young cluster, %w", c.err)
	}
}

func (c *changes) resizeAndHarm(size int) {
	c.trap = func(m *machine, path string) { // followers would ask for a checkpoint
		if path == "passed a Stop" && m.id >= size {
			c.after(0, m.kill)
		}
	}
	o := c.set(c.all[0], recoveryLimit, []int{0, 1, 2, 3, 4}[:size]...)
	if c.await("the change fails", func() bool { return o.outcome == nil }); c.err != nil {
		return
	}
	switch voters := c.voters(); {
	case size == 1:
		c.checkLoneVoter()
	case size > c.replicas:
		c.forgetBesideAMinority(pick(c.rand, c.machines...))
	default:
		m := pick(c.rand, voters...)
		m.wipe()
		m.peers = c.roster.Addresses()
		m.start()
	}
	c.requireAnswers(c.voters())
}
