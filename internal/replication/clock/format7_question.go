package clock

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/quorum"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// In format 7, votes say nothing of the time. A machine can be frozen with all its clocks. Nothing on it shows that afterwards: its readings of the peers
// look fresh, and its stamps go on from the old time. What it made then would end early. No message that
// it has already got can rule that out, so a command that goes by the time waits for a question to the peers.
// Once the stamp has reached what a majority answered, it is not before the time at which the command came.

// answer is the most that a peer vouched for when it got the question that was sent at askedAt.
type answer struct {
	askedAt time.Duration
	time    command.Time
}

// answers are one peer's.
type answers struct {
	// awaited is kept until the stamp has reached it. A peer that stays a little ahead would never confirm anything by its newest.
	awaited, newest answer
	// confirmed is when the last question was sent whose answer the stamp has reached.
	confirmed time.Duration
}

func (a *answers) confirm(reached command.Time) {
	if a.awaited.time <= reached {
		a.confirmed = max(a.confirmed, a.awaited.askedAt)
	}
	if a.awaited.time <= reached || a.newest.time < a.awaited.time {
		a.awaited = a.newest
	}
	if a.newest.time <= reached {
		a.confirmed = max(a.confirmed, a.newest.askedAt)
	}
}

// Answered takes a peer's Own time, in answer to the question that this replica sent at askedAt.
func (c *Clock) Answered(from int, vouched command.Time, askedAt, now time.Duration) {
	// A machine that is resumed from a snapshot may get answers to what it has not asked yet.
	if a := &c.peers[from].answers; askedAt <= now && askedAt > a.newest.askedAt {
		a.newest = answer{askedAt, vouched}
	}
}

// Confirmed returns a moment on the steady clock. Whatever came before it
// may be given that stamp, even if this machine or any minority was frozen.
func (c *Clock) Confirmed(stamp command.Time, now time.Duration) time.Duration {
	// The replica's own entry stays zero, and this one stands for it.
	moments := append(make([]time.Duration, 0, mostReplicas), now+1)
	for id := range c.peers {
		a := &c.peers[id].answers
		a.confirm(stamp.Plus(mostJump))
		moments = append(moments, a.confirmed)
	}
	slices.Sort(moments)
	return moments[len(c.peers)-quorum.Others(len(c.peers))]
}

// JumpedAt returns when the calendar was last seen to jump forward, or zero. It may have been set, or the machine may have slept.
func (t *Keeper) JumpedAt() time.Duration { return t.jumpedAt }
