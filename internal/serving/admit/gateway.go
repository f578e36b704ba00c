package admit

import "time"

const (
	// smallWrite is half of the least that a program's buffered output writes at a time.
	smallWrite = 2 << 10
	// veryLongCommand is so long that a gateway's writes of one each are no smaller than a loader's.
	veryLongCommand = deepBytes / 4
	// loaderGap is the mean time between the commands of a program that does nothing but write them out.
	loaderGap = 10 * time.Microsecond
	// So many small writes, or so many large ones, each slower than a loader's and sent
	// without waiting for the last one's replies, show a gateway.
	smallWrites, largeWrites = 8, 128
	// warmUp is the least time over which they must come, since any program's first few writes are slow.
	warmUp = 5 * time.Millisecond
	// A gateway is beyond doubt once it has been answered within promptReply for keptUpWith. Until
	// then quick writes can undo its evidence, which therefore stops at mostEvidence.
	promptReply, keptUpWith, mostEvidence = 2 * usualTrip, 500 * time.Millisecond, 2
	// suddenFactor is more than a gateway's retries multiply its rate by.
	suddenFactor = 8
	// rateFade is the weight of each new measure in a connection's usual rate.
	rateFade = 1.0 / 8
)

// input is all that was read from a connection until its socket was empty.
type input struct {
	commands, bytes int
	// owed is how many replies were due when it began.
	owed int
	// after is when the previous input's last byte arrived.
	after time.Duration
	// prompt means that none of those had waited longer than promptReply.
	prompt bool
	// filled means that some read had no room for all that the socket held.
	filled bool
}

func (in *input) small() bool { return in.bytes < smallWrite }

func (in *input) hasOnlyVeryLong() bool {
	return in.commands > 0 && in.bytes >= in.commands*veryLongCommand
}

// piledUp means that TCP may have held some of it back, so that its dates say little.
func (in *input) piledUp() bool { return in.filled && !in.small() }

// pacing tells a gateway from a loader. A loader writes as fast as it is let, and a gateway as
// its own callers come. Once either is far behind, all that shows is a full socket. So it must
// be known beforehand, from what the connection did while it was read in time.
type pacing struct {
	// evidence makes it a gateway when it reaches 1.
	evidence float64
	// promptFor is how long it has been a gateway that is answered promptly.
	promptFor time.Duration
	// rate is its usual commands a second.
	rate float64
	// mostOwed is the longest backlog since the connection became deep.
	mostOwed int
	// retriesUntil is a second after it was last far behind. Until then what comes at once
	// may be its retries, or what TCP has held back.
	retriesUntil time.Duration
	burst        burst
}

// burst is what has come since a connection was last seen at its usual rate.
type burst struct {
	since           time.Duration
	commands, bytes int
	// gradual means that it is no pipeline, however suddenly TCP delivers the rest of it.
	gradual bool
}

func (p *pacing) isGateway() bool { return p.evidence >= 1 }

func (p *pacing) wasKeptUpWith() bool { return p.promptFor >= keptUpWith }

// begin takes an input that began to arrive at some time, behind what is still owed.
func (p *pacing) begin(first time.Duration, owed Backlog) {
	if p.burst.bytes == 0 {
		p.burst.gradual = first < p.retriesUntil || owed.halfLong()
	}
}

// add takes a read whose last byte arrived at some time.
func (p *pacing) add(last time.Duration, commands, bytes int) {
	b := &p.burst
	b.commands, b.bytes = b.commands+commands, b.bytes+bytes
	slow := float64(b.commands) < max(suddenFactor*p.rate, 1/batchGap.Seconds())*(last-b.since).Seconds()
	b.gradual = b.gradual || b.bytes >= smallWrite && slow
}

// sudden reports whether a gateway seems to have begun a pipeline.
func (p *pacing) sudden() bool { return p.burst.bytes >= smallWrite && !p.burst.gradual }

// learn takes a whole input, whose last byte arrived at some time.
func (p *pacing) learn(in *input, last time.Duration, deep bool) {
	if !p.isGateway() || in.prompt && !p.wasKeptUpWith() {
		p.evidence = min(max(p.evidence+p.weigh(in, last, deep), 0), mostEvidence)
	}
	if !p.isGateway() {
		p.promptFor = 0
	} else if in.prompt {
		p.promptFor += min(last-in.after, promptReply)
	}
	if p.mostOwed = max(p.mostOwed, in.owed+in.commands); !deep {
		p.mostOwed = 0
	}
	if p.isGateway() && !in.small() && p.sudden() {
		return // the burst may go on
	}
	if took := last - p.burst.since; took > 0 && !in.piledUp() {
		p.rate += (float64(p.burst.commands)/took.Seconds() - p.rate) * rateFade
	}
	p.burst = burst{since: last}
}

// weigh says how far an input speaks for a gateway.
func (p *pacing) weigh(in *input, last time.Duration, deep bool) float64 {
	switch quick := last-in.after < cost(in.commands, in.bytes)*loaderGap; {
	case quick && in.small():
		return -1.0 / smallWrites
	case quick || in.piledUp():
		return -2.0 / largeWrites // a busy host bunches some of any gateway's writes
	case deep && in.small():
		// A caller that keeps a fixed number unanswered also writes little at a time, but its backlog does not grow.
		return float64(max(in.owed+in.commands-max(p.mostOwed, in.owed), 0)) / DeepPipeline
	case in.hasOnlyVeryLong() && in.owed > 0 && last-in.after > cost(in.commands, in.bytes)*batchGap && (!deep || in.owed+in.commands > p.mostOwed):
		// A few such commands are deep by themselves, and fill a socket long before largeWrites. But no pipeline grows so slowly.
		return 1.0 / smallWrites
	case deep || in.owed == 0:
		return 0
	case in.small():
		return min(1.0/smallWrites, (last-in.after).Seconds()/warmUp.Seconds())
	}
	return 1.0 / largeWrites
}

// judgeLoneLoader reports whether a source that may be a loader is taken for one. Gateways that begin in a
// storm send just what a slow program sends to a slower cluster. But they come in numbers, and it seldom does.
func (u *user) judgeLoneLoader(now time.Duration, s *Source) bool {
	if !s.mayBeLoader {
		return false
	}
	if other := u.loneLoader; other != nil && other != s && other.mayBeLoader && other.owed > 0 {
		u.crowdedUntil = now + overloadLasts
	}
	u.loneLoader = s
	return now >= u.crowdedUntil && !u.demand.overloaded
}
