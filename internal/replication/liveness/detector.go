// Package liveness guesses which replicas are alive.
//
// There are two guesses, because they cost differently when wrong. Much follows from
// taking a peer for dead, so that needs a long silence ([Detector.Alive]). But an
// election costs two round trips and stops no fast vote, while a silent coordinator
// holds up every conflicting command. So a coordinator is given up as soon as its
// silence is evidence: commands are waiting for it, this replica has been listening,
// and coordinators are seldom so quiet ([Detector.Silent]).
//
// The package reads no clock. Its times are measured from any fixed moment.
package liveness

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// With each heartbeat, the remembered gaps shrink by one part in so many. At 100
// heartbeats a second they halve in a few seconds.
const peerGapDecay, coordinatorGapDecay = 512, 256

// Detector is one replica's failure detector.
type Detector struct {
	waits timeouts.Protocol
	peers []peer
	now   time.Duration

	// listened is a clock that leaves out this replica's own stalls, after which
	// the peers' frames are still on their way in.
	listened, tickedAt time.Duration
	// idleAt, by that clock, is when no command was last waiting.
	idleAt time.Duration
	// coordinatorGap is the longest recent silence from which a coordinator came back.
	coordinatorGap time.Duration
}

type peer struct {
	// heard is false until the first frame, and again once its connections have closed.
	heard bool
	// heardAt is by the ordinary clock, and listenedAt by Detector.listened.
	heardAt, listenedAt time.Duration
	// worstGap is the longest recent silence that turned out to be harmless.
	worstGap time.Duration
}

// NewDetector returns a Detector that has heard nobody.
func NewDetector(replicas int, waits timeouts.Protocol) *Detector {
	return &Detector{waits: waits, peers: make([]peer, replicas)}
}

// Tick sets the time, and says whether any command is waiting to be settled.
func (d *Detector) Tick(now time.Duration, commandsWait bool) {
	d.listened += min(now-d.tickedAt, d.waits.OwnStall())
	d.now, d.tickedAt = now, now
	if !commandsWait {
		d.idleAt = d.listened
	}
}

// Listened is how long this replica has run, without its own stalls.
func (d *Detector) Listened() time.Duration { return d.listened }

// Heard notes a frame from a peer, and learns from the silence that it ends, unless that was a real outage.
func (d *Detector) Heard(now time.Duration, id int, coordinator bool) {
	p := &d.peers[id]
	if gap := now - p.heardAt; p.heard && gap < d.waits.Outage() {
		p.worstGap = max(p.worstGap, gap)
	}
	if gap := d.listened - p.listenedAt; coordinator && gap < d.waits.Dead {
		d.coordinatorGap = max(d.coordinatorGap, gap)
	}
	d.now, p.heard, p.heardAt, p.listenedAt = now, true, now, d.listened
}

// Lost says that a peer's connections have closed. It is dead until it is heard again.
func (d *Detector) Lost(id int) { d.peers[id].heard = false }

// ExpectSilence excuses a coordinator's, as if one had just come back from as much.
func (d *Detector) ExpectSilence(gap time.Duration) { d.coordinatorGap = gap }

// Decay forgets a little of the noise seen so far. Call it once for each heartbeat.
func (d *Detector) Decay() {
	for id := range d.peers {
		d.peers[id].worstGap -= d.peers[id].worstGap / peerGapDecay
	}
	d.coordinatorGap -= d.coordinatorGap / coordinatorGapDecay
}

// Punctual reports a live peer whose present silence is nothing unusual for it.
func (d *Detector) Punctual(id int) bool {
	p := &d.peers[id]
	return d.Alive(id) && d.now-p.heardAt <= p.usualSilence()
}

// Alive reports whether a peer has been heard lately. A noisy link gets more time.
func (d *Detector) Alive(id int) bool {
	p := &d.peers[id]
	return p.heard && d.now-p.heardAt < min(max(d.waits.Dead, p.usualSilence()), d.waits.DeadWhenNoisy())
}

func (p *peer) usualSilence() time.Duration { return 2 * p.worstGap }

// Silent reports that a peer has been quiet for too long to coordinate. That is never less than the
// round trip to a majority: what the others last said is that old, and an election would take longer.
func (d *Detector) Silent(id int, distance time.Duration) bool {
	quiet := d.listened - max(d.peers[id].listenedAt, d.idleAt)
	return quiet >= d.Excused(distance)
}

// Excused is how long a coordinator may keep commands waiting.
func (d *Detector) Excused(distance time.Duration) time.Duration {
	return max(d.waits.CoordinatorSilent, d.coordinatorGap*3/2, distance)
}
