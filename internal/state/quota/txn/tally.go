package txn

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// Verdicts are counted as commands run, and only for those that this replica answers. A
// copy that its session or TH.ONCE recognises does not run, so each is counted once in the
// whole cluster, however often it was sent.

// Tallies reports whether the command in hand is counted.
func (t *Txn) Tallies() bool { return t.Usage != nil && t.Answers }

// AsksForQuota leaves out looks, probes and refunds.
func AsksForQuota(op *command.Op) bool {
	probes := op.N == command.Probe && op.Flags == 0 && op.Kind.IsLimit()
	return record.Spent(op) > 0 && !probes || op.Kind == command.KindReserve
}

// Tally counts a check that stands alone.
func (t *Txn) Tally(op *command.Op, granted bool) {
	if AsksForQuota(op) {
		account := t.Usage.Of(op.Key)
		if account.CountVerdict(granted); !granted {
			account.CountRefusedKey(op.Key)
		}
	}
}

// UsualAlerts are for a plan that names none.
var UsualAlerts = []byte{80}
