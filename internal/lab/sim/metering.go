package sim

import (
	"fmt"
	"math/bits"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// meteringTrialShare of the seeds end with another cluster, whose clients meter calls with TH.HOLD and TH.CLOSE in a storm.
const meteringTrialShare = 0.1

// tryMetering runs such a cluster, and reports as this one.
func (w *world) tryMetering() {
	trial := w.newMeteredWorld()
	if (&metering{world: trial}).run(); trial.err != nil {
		w.failf("in the cluster of metered calls, %w", trial.err)
	}
}

func (w *world) newMeteredWorld() *world { return w.newMeteredWorldIn(0) }

// newMeteredWorldIn takes zero for the newest format.
func (w *world) newMeteredWorldIn(f format.Number) *world {
	s := randomShape(w.rand)
	s.foundedIn = f
	// The usual bounds are made for commands on a key or two, and would refuse one on five as too large.
	s.keysBytes, s.stateBytes, s.changesBytes = 8*32<<10, 8*52<<10, max(s.changesBytes, 16<<10)
	s.feedBytes *= 8
	s.cleanupPace *= 8 // so that a merge of the whole state takes as long as usual
	trial := newWorld(s, w.rand, w.trace)
	trial.reached, trial.scripted = w.reached, w.chance(0.3)
	trial.tracef("a new cluster, in which calls will be metered: %+v", trial.shape)
	return trial
}

// metering sends the commands of a few calls at a time, in any order and any number of times, as retries and
// stranded tries would arrive. Each call draws on two budgets, a bucket and a window of each kind, and counts its usage in another window.
type metering struct {
	*world
	// calls counts those that have begun. Each costs as much as its number.
	calls   int64
	current [2]int64
}

const (
	meteredBudget = 1_000_000
	dayMs         = 86_400_000
)

func (m *metering) run() {
	m.healAll()
	for _, key := range []string{"org", "team"} {
		m.insist(m.machines[0], func() spoken { return set(key, meteredBudget) })
	}
	m.meterInAStorm(m.nextCommand, m.audit)
	m.reach("metered calls in a storm")
}

func (w *world) meterInAStorm(nextCommand func() spoken, audit func()) {
	clients := newClients(w)
	clients.command = nextCommand
	(&storm{world: w, clients: clients}).rage(pick(w.rand, 200*ms, 500*ms, 1200*ms))
	clients.stopped = true
	w.healMajority()
	w.healAll()
	audit()
	w.readFeeds()
	w.allowForSlowClocks() // unlike the other storms' replies, a window's show the time
	w.finish()
}

func (m *metering) nextCommand() spoken {
	if m.chance(0.05) {
		return m.walletCommand()
	}
	call := &m.current[m.rand.IntN(len(m.current))]
	if *call == 0 || m.chance(0.2) {
		m.calls++
		*call = m.calls
	}
	var s spoken
	switch draw := m.rand.IntN(10); {
	case draw < 6:
		s = m.holdCall(*call)
	case draw < 9:
		s = closeCall(*call)
	default:
		return get(pick(m.rand, "org", "team"))
	}
	if m.scripted && m.chance(0.3) {
		s = inScript(s)
	}
	return s
}

// holdCall lets only a few calls lapse, and makes amounts differ. The judge
// must find out from the balances which holds have lapsed, and tries every set of them.
func (m *metering) holdCall(call int64) spoken {
	amount, lifeMs := 1+m.rand.Int64N(3000), int64(dayMs)
	if m.chance(0.15) {
		amount += meteredBudget
	}
	if bits.OnesCount64(uint64(call)) == 1 {
		lifeMs = pick[int64](m.rand, 5, 60)
	}
	return meter(command.KindHold, call, amount, lifeMs)
}

func closeCall(call int64) spoken { return meter(command.KindClose, call, call, dayMs) }

func usageWindow(n int64) spoken { return window("usage", n, meteredBudget, command.MaxPeriodMs) }

func window(key string, n, limit, periodMs int64) spoken {
	return say(command.Op{Kind: command.KindWindow, Key: []byte(key), N: n, Limit: limit, PeriodMs: periodMs}, "TH.WINDOW", key, n, limit, periodMs)
}

// meter is a call's TH.HOLD or TH.CLOSE.
func meter(kind command.Kind, call, amount, lifeMs int64) spoken {
	name, used := fmt.Sprint("call", call), int64(0)
	j, args := command.Joint{Kind: kind, Name: []byte(name), LifeMs: lifeMs}, []string{"TH.HOLD", name, fmt.Sprint(lifeMs)}
	if kind == command.KindClose {
		args, used = []string{"TH.CLOSE", name, "KEEP", fmt.Sprint(lifeMs)}, amount
	}
	const limit, periodMs = 50_000, 60_000
	take := say(command.Op{Kind: command.KindTake, Key: []byte("bucket"), N: amount, Limit: limit, PeriodMs: periodMs}, "TH.TAKE", "bucket", amount, limit, periodMs)
	const slidingMs = 320 // so that steps end within a storm
	slide := say(command.Op{Kind: command.KindSlide, Key: []byte("sliding"), N: amount, Limit: limit, PeriodMs: slidingMs}, "TH.SLIDE", "sliding", amount, limit, slidingMs)
	checks := []spoken{debit("org", amount), debit("team", amount), take, slide, window("window", amount, limit, periodMs), usageWindow(used)}
	s := spoken{append(args, all(checks...).args[1:]...), j.AppendHead(nil, len(checks))}
	for _, check := range checks {
		op, _ := check.command.Op()
		s.command = j.AppendCheck(s.command, op)
	}
	return s
}

// audit closes every call, whether or not it has been closed, and requires that each was charged exactly once.
func (m *metering) audit() {
	calls := m.calls // stopped clients may still draw commands, but send none
	for call := range calls {
		m.insist(pick(m.rand, m.machines...), func() spoken { return closeCall(call + 1) })
	}
	m.wantLeft(meteredBudget-calls*(calls+1)/2, debit("org", 0), debit("team", 0), usageWindow(0))
}

func (w *world) wantLeft(left int64, looks ...spoken) {
	w.runFor(100 * ms)
	for _, look := range looks {
		w.insist(pick(w.rand, w.machines...), func() spoken { return look })
		if got := w.requests[len(w.requests)-1].reply.String(); w.err == nil && !strings.HasPrefix(got, fmt.Sprint("[1 ", left)) {
			w.failf("after all calls, %v gets %s, but %d should be left", look.args, got, left)
		}
	}
}
