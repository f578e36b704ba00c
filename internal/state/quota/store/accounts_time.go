package store

import (
	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
)

func wholeMs(t command.Time) int64 { return int64(t / command.Millisecond) }

func (a *Accounts) service() account.Service {
	if a.store.Format < format.Eleven {
		return account.Service{}
	}
	return account.ServiceAt(wholeMs(a.store.Clock), wholeMs(a.Idle))
}

// MomentAt is when a command with that stamp runs, but for its arrival.
func (a *Accounts) MomentAt(stamp command.Time) account.Moment {
	agreed := a.store.Clock
	return account.Moment{Now: wholeMs(max(stamp, agreed)), Agreed: wholeMs(agreed), Service: a.service()}
}

// LackClock reports that a new cluster has accounts, and no agreed clock yet by which to tell an outage.
func (a *Accounts) LackClock() bool {
	return a.store.Clock == 0 && a.Footprint.MemoryBytes > 0 && a.store.Format >= format.Eleven
}

// EndOf is the agreed clock at which a record becomes garbage, unless the group is idle before that.
func (a *Accounts) EndOf(value []byte) command.Time { return entry.AccountEnd(value).Plus(a.Idle) }

// BeforeBarrier must be told where the agreed clock is about to move.
func (a *Accounts) BeforeBarrier(clock command.Time) {
	a.setIdle(command.Time(a.service().MovedTo(wholeMs(clock)).Idle) * command.Millisecond)
}

// setIdle leaves the receipts to the sweeper's laps, since they now end later than they are listed for.
func (a *Accounts) setIdle(idle command.Time) {
	if idle > a.Idle && a.Footprint.MemoryBytes > 0 {
		a.store.Expiries.allowForDelay(idle-a.Idle, a.store.Clock)
	}
	a.Idle = idle
}
