package admit

import "time"

const (
	// Loaders make way once over one in slowShare of the other users' requests takes longer than promptWait,
	// which is half of a gateway's 20 ms. A far cluster is allowed two round trips instead.
	slowShare, promptWait = 16, 10 * time.Millisecond
	// They keep a loadersPart of their rate, whatever happens to the others, so that nobody can stop them by being slow.
	loadersPart = 3
	// In an interval, the window loses a windowCut'th, or gains a windowGrowth'th. It so doubles in seven seconds.
	windowCut, windowGrowth = 3, 512
)

// courtesy holds loaders below what the cluster can do, for as long as that keeps other users' answers prompt.
//
// The credit keeps the cluster full, and what is in flight cannot be overtaken. Where cores are short, each step
// of another user's request then waits for a core as well. Only deep pipelines that name no deadline are held back,
// since they are never refused for waiting.
type courtesy struct {
	// window is the cost that each loader may have in flight, or zero for any.
	window float64
	heldAt time.Duration
	// rate is the loaders' of late, and freeRate what it was without a window.
	rate, freeRate float64
	tally
}

// tally is of one interval.
type tally struct {
	// loaded is the loaders' cost, and deepest the most that one had in flight.
	loaded, deepest int
	// answered counts other users' requests, and slow those that were not prompt.
	answered, slow int
}

// isLoading leaves out a source that is marked deep only in case.
func (s *Source) isLoading(cost int) bool { return s.mayPass() && s.owed*cost >= DeepPipeline/2 }

// flying guesses a source's cost in flight from that of its next command.
func (s *Source) flying(cost int) int { return (s.owed - s.queued) * cost }

// holds reports whether a source's next command must wait for a reply to one before it.
func (c *courtesy) holds(now time.Duration, s *Source, cost int) bool {
	if c.window == 0 || !s.isLoading(cost) || float64(s.flying(cost)) < c.window {
		return false
	}
	c.heldAt = now
	return true
}

func (c *courtesy) sent(now time.Duration, s *Source, cost int) {
	if s.isLoading(cost) {
		s.user.loadsUntil = now + memory
		c.loaded, c.deepest = c.loaded+cost, max(c.deepest, s.flying(cost)+cost)
	}
}

// timed takes the first reply to a source that was owed nothing before.
func (c *courtesy) timed(now time.Duration, s *Source, baseline time.Duration) {
	if now < s.user.loadsUntil {
		return
	}
	if c.answered++; now-s.openedAt > max(promptWait, 2*baseline) {
		c.slow++
	}
}

// follow takes an interval that has ended.
func (c *courtesy) follow(w *interval) {
	latest := float64(c.loaded) / w.seconds()
	c.rate += (latest - c.rate) / steadyIntervals
	switch othersAreSlow := c.slow*slowShare > c.answered; {
	case c.window == 0 && othersAreSlow:
		// A stall is one long interval, whose length says nothing of what the loaders can do.
		c.window, c.freeRate, c.heldAt = float64(c.deepest)/2, max(c.rate, float64(c.loaded)/intervalLength.Seconds()), w.ended
	case w.ended-c.heldAt > memory:
		c.window = 0
	case c.rate < c.freeRate/loadersPart:
		c.window += c.window / creditGrowth
	case othersAreSlow:
		c.window = max(1, c.window-c.window/windowCut)
	default:
		c.window += c.window / windowGrowth
	}
	c.tally = tally{}
}
