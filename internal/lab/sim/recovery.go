package sim

import (
	"io"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/health"
)

// RunRecovery stops a loaded cluster of format 7, 8 or 9 all at once, and starts this release on its folders. Faults strike
// while it recovers and an operator activates. It must lose nothing, and take no command in the old format.
//
// Until that stop, this source stands in for the release of the time. It lacks the rules by which that
// one admitted what goes by time or needs room, so the clients send only commands that need neither.
func RunRecovery(seed uint64, trace io.Writer) Result {
	rng := rand.New(rand.NewPCG(seed, 11))
	w := newWorld(randomShape(rng), rng, trace)
	w.foundedIn, w.upgrade.rand = pick(rng, format.First, format.Eight, format.Nine), rng
	return w.run(seed, func() {
		w.heal(w.machines)
		w.requireAnswers(w.machines)
		clients := newClients(w)
		clients.command = w.timelessCommand
		stoppedAt := w.now + w.upTo(400*ms)
		w.after(stoppedAt-w.now, func() {
			w.stopForThisRelease()
			w.after(w.upTo(time.Second), w.keepActivating)
		})
		(&storm{world: w, clients: clients}).rage(pick(rng, 500*ms, 800*ms, 1500*ms))
		clients.stopped = true
		w.healMajority()
		w.healAll()
		w.requireNoneRanInOldFormat(stoppedAt)
		w.finish()
	})
}

// timelessCommand makes every write unique by its amount, as randomCommand does.
func (w *world) timelessCommand() spoken {
	key, n := pick(w.rand, plainKeys...), int64(len(w.requests)+1)
	return pick(w.rand, add(key, n), add(key, n), debit(key, n), incrBy(key, n), get(key))
}

// stopForThisRelease leaves in the logs whatever was under way.
func (w *world) stopForThisRelease() {
	for _, z := range w.zombies {
		z.kill()
	}
	w.installThisRelease()
	for _, m := range w.machines {
		if m.kill(); w.chance(0.2) {
			m.crash()
		}
		w.after(w.upTo(100*ms), m.start)
	}
}

// installThisRelease replaces the stand-ins for the releases that served an old format. It takes effect at each machine's next start.
func (w *world) installThisRelease() {
	for _, m := range w.machines {
		m.recoversOnly = true
	}
}

func (w *world) requireNoneRanInOldFormat(since time.Duration) {
	for _, r := range w.requests {
		switch {
		case r.sentAt <= since:
		case r.ran() && w.oracle.formatAt(r.answeredAt) < format.Supported.Served:
			w.failf("%v was answered in format %d", r.args, w.oracle.formatAt(r.answeredAt))
		case strings.Contains(r.reply.String(), string(health.OldFormat)):
			w.reach("refused a command in an old format")
		}
	}
}
