package sim

import (
	"errors"
	"io"
	"math/rand/v2"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
)

// Some seeds of every campaign begin in an earlier format, as a cluster does whose processes have
// just been upgraded. In most of those an operator activates the newest while the faults strike.
// The choices have random numbers of their own, so the other seeds are dealt as if this file did not exist.

const (
	// oldFormatShare of the seeds begin in an earlier format, and neverActivatedShare of those stay in it.
	oldFormatShare      = 0.25
	neverActivatedShare = 0.2
	// The operator comes either just before one of the first mostFaultsBefore faults, or at a time up to latestActivation.
	mostFaultsBefore = 6
	latestActivation = 2 * time.Second
	// activationRetry is the longest that the operator waits between two tries.
	activationRetry = 20 * ms
)

// upgrade is the operator who activates the newest format in a random seed.
type upgrade struct {
	// rand is nil in a world that has no such operator.
	rand *rand.Rand
	// faultsLeft, if positive, counts down to the fault before which the operator comes.
	faultsLeft int
}

// earlierFormat is one of those before the newest in which clients are served. It draws from a stream of its own.
func earlierFormat(seed uint64) format.Number {
	earlier := format.Supported.Newest - format.Supported.Served
	return format.Supported.Served + format.Number(rand.New(rand.NewPCG(seed, 9)).UintN(uint(earlier)))
}

// runSeed is run for a campaign. The seed also decides in which format the cluster begins.
func (w *world) runSeed(seed uint64, acts func()) Result {
	if rng := rand.New(rand.NewPCG(seed, 8)); rng.Float64() < oldFormatShare {
		w.planUpgrade(earlierFormat(seed), rng)
	}
	return w.run(seed, acts)
}

// RunOld is Run for a cluster that always begins in an earlier format. Those share the few such seeds of the other campaigns.
func RunOld(seed uint64, trace io.Writer) Result {
	rng := rand.New(rand.NewPCG(seed, 10))
	w := newWorld(randomShape(rng), rng, trace)
	w.planUpgrade(earlierFormat(seed), rand.New(rand.NewPCG(seed, 8)))
	return w.run(seed, w.weatherStorm)
}

// newTrial returns another cluster for the same seed. It begins in the format in which this one began.
func (w *world) newTrial(s shape) *world {
	trial := newWorld(s, w.rand, w.trace)
	if w.upgrade.rand != nil {
		trial.planUpgrade(w.foundedIn, w.upgrade.rand)
	}
	return trial
}

// planUpgrade must come before any machine starts.
func (w *world) planUpgrade(from format.Number, rng *rand.Rand) {
	w.foundedIn, w.upgrade.rand = from, rng
	switch {
	case rng.Float64() < neverActivatedShare:
	case rng.IntN(2) == 0:
		w.upgrade.faultsLeft = 1 + rng.IntN(mostFaultsBefore)
	default:
		w.after(time.Duration(rng.Int64N(int64(latestActivation>>rng.IntN(4)))), w.keepActivating)
	}
}

// beforeFault is called a few message delays before a fault strikes.
func (w *world) beforeFault() {
	if w.upgrade.faultsLeft--; w.upgrade.faultsLeft == 0 {
		w.keepActivating()
	}
}

// keepActivating asks one replica after another, until one says that the newest format is in force.
func (w *world) keepActivating() {
	rng, activation := w.upgrade.rand, &replica.Activation{Format: format.Supported.Newest}
	var try func()
	try = func() {
		if m := pick(rng, w.machines...); m.advance(activation) != nil {
			w.after(time.Duration(rng.Int64N(int64(activationRetry))), try)
		}
	}
	try()
}

// advance takes an activation a step further at a replica, as an operator's request does.
func (m *machine) advance(a *replica.Activation) (obstacle error) {
	obstacle = errNotRunning
	if p := m.process; p != nil && !p.paused {
		p.do(func() { obstacle = a.Advance(p.node) })
	}
	return obstacle
}

var errNotRunning = errors.New("it is not running")

// A reign is the part of the history in which one format is in force. It lasts until the next.
type reign struct {
	format format.Number
	// It began with the barrier at base, which the first replica passed at the time since.
	base  uint64
	since time.Duration
}

// noteFormat hears of every barrier that any replica passes.
func (o *oracle) noteFormat(base uint64, f format.Number) {
	if len(o.reigns) > 0 && f <= o.formatInForce() {
		if was := o.formatOfEra(base); was != f {
			o.w.failf("barrier %d has format %d, and format %d was in force there", base, f, was)
		}
		return
	}
	if len(o.reigns) > 0 {
		o.w.reach("activated a format")
	} else if f < format.Supported.Newest {
		o.w.reach("began in an old format")
	}
	o.reigns = append(o.reigns, reign{f, base, o.w.now})
}

// formatOfEra returns the format in force after the barrier at a base. A proposal's is formatOfEra(c.era).
func (o *oracle) formatOfEra(base uint64) format.Number {
	return o.lastFormat(func(r reign) bool { return r.base <= base })
}

// formatAt returns the newest format that any replica had entered by some time. A request
// ran under one from formatAt(r.sentAt) to formatAt(r.answeredAt).
func (o *oracle) formatAt(t time.Duration) format.Number {
	return o.lastFormat(func(r reign) bool { return r.since <= t })
}

// formatInForce returns the newest format that any replica has entered.
func (o *oracle) formatInForce() format.Number { return o.formatAt(o.w.now) }

func (o *oracle) lastFormat(begun func(reign) bool) format.Number {
	f := o.w.foundingFormat()
	for i, r := range o.reigns {
		if i == 0 || begun(r) {
			f = r.format
		}
	}
	return f
}
