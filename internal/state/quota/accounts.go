package quota

import (
	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// runAccount runs a command on an account, unless it has an id and has been held up beyond its grace.
func (a *Applier) runAccount(j *job) {
	t, op := a.txn, &j.Parts[0].Op
	now := max(t.Stamp, a.store.Clock)
	at := a.store.Accounts.MomentAt(t.Stamp)
	if op.N&command.AccountHasID != 0 {
		earliest, latest := t.ArrivalOf(j.Body())
		if !record.IdKept(earliest, now) {
			t.Out = append(t.Out, command.HeldUp...)
			return
		}
		if t.Late.DatedHere {
			latest += t.Late.By // its proposer may have been frozen, and have dated it by the old time
		}
		at.Earliest, at.Latest = int64(earliest/command.Millisecond), int64(latest/command.Millisecond)
	}
	var outcome account.Outcome
	if t.Out, outcome = a.accounts.Run(t.Out, op, at); outcome != account.NoVerdict && t.Tallies() {
		var name [command.TenantNameBytes]byte
		tenant := t.Usage.Of(op.TenantName(name[:]))
		if tenant.CountVerdict(outcome == account.Granted); outcome == account.Refused {
			tenant.CountRefusedKey(op.Key)
		}
	}
}
