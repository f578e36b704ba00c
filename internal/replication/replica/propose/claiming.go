package propose

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
)

// planningPace is how often a replica asks whether its claims on the tenants' shares should change.
const planningPace = 500 * time.Microsecond

// claiming connects the admission's claim.Book to the log.
type claiming struct {
	plannedAt time.Duration
	// settling is the last position of the lane that the Book has been told is settled, or is about to be.
	settling uint64
}

// proposeClaims proposes this replica's list of claims, in a batch of its own, if that is due. It returns when to ask again.
func (in *intake) proposeClaims(obstacle health.Reason) (next time.Duration) {
	machine := in.executor.Summary()
	if obstacle != health.None || !in.admission.MayClaim(machine) || !in.mayPropose() {
		return never
	}
	if due := in.claiming.plannedAt + planningPace; in.host.TurnTime() < due {
		return due
	}
	in.claiming.plannedAt = in.host.TurnTime()
	stamp := in.stamp()
	if list := in.admission.Book(machine, stamp).Plan(in.paxos.Distance()); list != nil {
		in.trace.Print("proposed its claims")
		cmd := list.Command()
		in.builder.Add(cmd)
		in.unsettled.fillingBytes += price.ClaimsBytes(cmd)
		in.noteProposed(in.paxos.Propose(&in.builder, int64(stamp)))
	}
	return never
}

// settleClaims tells the Book how far the lane is settled, but only once the executor's summary has that base in it.
func (in *intake) settleClaims(through uint64) {
	if book := in.admission.Accounts(); through > in.claiming.settling && book.Awaits(through) {
		in.claiming.settling = through
		in.executor.Do(func(*quota.Machine) {}, func() { book.Settled(through) })
	}
}
