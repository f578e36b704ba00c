package thread

// These are shares of one core's time.
const (
	// A thread that runs for less than busyShare needs no core of its own.
	busyShare = 0.04
	// One that waits for less than harmlessWait, or for less than a harmlessPart of what it runs, is well placed.
	harmlessWait, harmlessPart = 0.02, 0.1
	// One that has a core, and waits for more than rivalWait and a rivalPart of what it runs, shares it with another program.
	rivalWait, rivalPart = 0.05, 0.25
	// The common cores are idle for roomyShare after a claim, and get cores back when they are idle for less than fullShare.
	roomyShare, fullShare = 0.1, 0.02
)

// mostChanges is for how many periods in a row a thread may look for a core without a rival, before it does without.
const mostChanges = 5

// restPeriods follow a core that had to be given back, before another is claimed.
const restPeriods = 10

// usage is the shares of a period in which a thread ran, and waited for a core.
type usage struct{ ran, waited float64 }

func (u usage) isQuiet() bool { return u.ran < busyShare }

func (u usage) isCrowded() bool {
	return !u.isQuiet() && u.waited > max(harmlessWait, harmlessPart*u.ran)
}

func (u usage) hasRival() bool { return u.waited > max(rivalWait, rivalPart*u.ran) }

// commonCores are those that no process has claimed, on which all other threads run.
type commonCores struct {
	count, least int
	// idle is the sum of their idle shares.
	idle float64
}

func (c commonCores) areFull() bool { return c.idle < fullShare*float64(c.count) }

// with returns them after a thread has brought its core back, or with sign -1 has taken one.
func (c commonCores) with(sign int, u usage) commonCores {
	return commonCores{c.count + sign, c.least, c.idle + float64(sign)*(1-u.ran)}
}

func (c commonCores) canSpare(u usage) bool {
	left := c.with(-1, u)
	return left.count >= left.least && left.idle >= roomyShare*float64(left.count)
}

type move int

const (
	stay move = iota
	claimCore
	changeCore
	releaseCore
)

// placement decides whether one thread should have a core of its own. It gets one only if it has waited for a core
// while others were idle. So nothing happens on a machine that is full, or whose kernel spreads threads well.
//
// It keeps that when another program visits the core, since the common cores are then worse still (journal/10300).
type placement struct{ changes, resting int }

// review takes the thread's usage in the last period.
func (p *placement) review(hasCore bool, u usage, common commonCores) move {
	if !hasCore {
		p.changes = 0
		p.resting = max(p.resting-1, 0)
		if u.isCrowded() && p.resting == 0 && common.canSpare(u) {
			return claimCore
		}
		return stay
	}
	switch {
	case u.isQuiet():
		return releaseCore
	case common.areFull(), u.hasRival() && p.changes == mostChanges:
		p.resting = restPeriods
		return releaseCore
	case u.hasRival():
		p.changes++
		return changeCore
	}
	p.changes = 0
	return stay
}
