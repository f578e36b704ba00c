package sim

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/events"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// walletCommand keeps a small budget running out, by writes and by blind adds.
func (w *world) walletCommand() spoken {
	return pick(w.rand, add("wallet", 2), add("wallet", -1), debit("wallet", 1), debit("wallet", 2))
}

// readFeeds waits until every replica shows the same events, after a barrier that follows all commands. The judge then checks them.
func (w *world) readFeeds() {
	var after command.Time
	for _, m := range w.machines {
		if m.ready() {
			after = max(after, m.process.node.Stamp())
		}
	}
	for began := w.now; w.err == nil && w.feed == ""; {
		shown := map[string]int{}
		for _, m := range w.machines {
			if m.ready() {
				m.process.readFeed(func(machine *quota.Machine) bool { return machine.Clock() > after }, func(page string) { shown[page]++ })
			}
		}
		w.runFor(100 * ms)
		for page, replicas := range shown {
			if replicas == len(w.machines) {
				w.feed = page
			}
		}
		if w.feed == "" && w.now > began+recoveryLimit {
			w.failf("the replicas do not all show one feed: %v%s", shown, w.describe())
		}
	}
}

func (p *process) readFeed(fresh func(*quota.Machine) bool, show func(page string)) {
	p.do(func() {
		p.node.Browse(func(m *quota.Machine) {
			r := events.Query{Count: events.MaxCount}.Begin(0)
			if fresh(m) && m.Browser.ReadEvents(r) == nil {
				page := r.Page()
				show(respOf(page.Reply()))
			}
		}, func(bool) {})
	})
}
