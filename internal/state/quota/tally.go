package quota

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant/usage"
)

// Verdicts are counted as commands run, and only for those that this replica answers. A
// copy that its session or TH.ONCE recognises does not run, so each is counted once in the
// whole cluster, however often it was sent.

// tallies reports whether the command in hand is counted.
func (e *txn) tallies() bool { return e.usage != nil && e.answers }

// asksForQuota leaves out looks, probes and refunds.
func asksForQuota(op *command.Op) bool {
	probes := op.N == command.Probe && op.Flags == 0 && op.Kind.IsLimit()
	return spent(op) > 0 && !probes || op.Kind == command.KindReserve
}

// tally counts a check that stands alone.
func (e *txn) tally(op *command.Op, granted bool) {
	if asksForQuota(op) {
		account := e.usage.Of(op.Key)
		if account.CountVerdict(granted); !granted {
			account.CountRefusedKey(op.Key)
		}
	}
}

// tallyAll counts a TH.ALL once for each tenant in it, and blames only the keys that had no room.
func (e *checker) tallyAll(all *checks, granted bool) {
	counted := make([]*usage.Account, 0, command.MaxChecks)
	for i := range all.ops {
		op := &all.ops[i]
		if !asksForQuota(op) {
			continue
		}
		account := e.usage.Of(op.Key)
		if counted = countOnce(counted, account, granted); !all.verdicts[i].room() {
			account.CountRefusedKey(op.Key)
		}
	}
}

// tallyGranted is tallyAll for the short cut.
func (e *txn) tallyGranted(checks command.Parts) {
	counted := make([]*usage.Account, 0, command.MaxChecks)
	for i := range checks {
		counted = countOnce(counted, e.usage.Of(checks[i].Key), true)
	}
}

func countOnce(counted []*usage.Account, account *usage.Account, granted bool) []*usage.Account {
	if slices.Contains(counted, account) {
		return counted
	}
	account.CountVerdict(granted)
	return append(counted, account)
}
