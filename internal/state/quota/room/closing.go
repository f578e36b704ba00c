package room

import (
	"math"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/meter"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/money"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// prepayClose amends the Finding of the checks of a close, whose hold is open. See price/closing.go.
// It must come last, so that no room goes to what is paid for in another way. Budgets come before
// limits, which may lie in another share.
func (fd *Finder) prepayClose(f Finding, once command.Parts) {
	held := record.DecodeRemembered(fd.store.Get(fd.store.Lookahead.KeyOf(&once[0].Op)))
	left := int64(math.MaxInt64) // the hold has paid, or else it is from before format 11, and no more such can be opened
	if fd.store.Rules.PadsNoHolds {
		budgets, _ := held.Draws()
		left = price.ClosingRoom(len(held.Reply), budgets)
	}
	left = prepayChecks(f, once[1:], false, left)
	prepayChecks(f, once[1:], true, left)
}

// prepayChecks hands room out to the limits or to the budgets, and returns what is left of it.
func prepayChecks(f Finding, body command.Parts, limits bool, left int64) int64 {
	for op := range body.Ops {
		if !price.MayCreate(op) {
			continue
		}
		if op.Kind.IsLimit() == limits {
			unpaid := price.OpGrowth(op).MemoryBytes - int64(f[0].PaidBytes+f[0].PrepaidBytes)
			prepaid := max(min(unpaid, left), 0)
			f[0].PrepaidBytes += int32(prepaid)
			left -= prepaid
		}
		f = f[1:]
	}
	return left
}

// payForHeldLimits amends the Finding of a raise or a close, which makes no limit of which it holds enough. The
// command must stand alone, or an earlier part could replace the hold. Its conditions see to it that no other command has.
func (fd *Finder) payForHeldLimits(f Finding, p command.Parts, now command.Time) {
	held := record.DecodeRemembered(fd.store.Get(fd.store.Lookahead.KeyOf(&p[0].Op)))
	if fd.store.Format < format.Nine || !fd.FindOpenHold(held, p[1].Bytes, now) {
		return
	}
	ops := p[2:]
	var order money.DrawOrder
	var draws [command.MaxChecks]meter.Draw
	order.Arrange(fd.store, ops)
	order.Read(draws[:], held, ops)
	for i := range ops {
		if !price.MayCreate(&ops[i].Op) {
			continue
		}
		f = f[1:] // the first is the name's
		if ops[i].Kind.IsLimit() && ops[i].N <= draws[i].Amount {
			f[0].PaidBytes = int32(price.OpGrowth(&ops[i].Op).MemoryBytes)
		}
	}
}
