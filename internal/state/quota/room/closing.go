package room

import (
	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/meter"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/money"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// An open call must not be refused for a key that is missing, or it would be free. Most need no room for one.

// A close frees a budget's draw, with its key and its BudgetDrawFootprint. In memory that is more than the key's
// own record, its part of the receipt and a new period in its books take together, for any cost below this.
const MostPrepaidCost = 1 << 35

// prepayBudgets amends the Finding of the checks of a close, whose hold is open.
func prepayBudgets(f Finding, body command.Parts) {
	for op := range body.Ops {
		if !price.MayCreate(op) {
			continue
		}
		if op.Kind == command.KindDebit && op.N < MostPrepaidCost && record.SpellsKey(op.Key, int(body[0].Count)) {
			f[0].PrepaidBytes = min(f[0].PrepaidBytes+int32(price.KeyMemoryBytes+len(op.Key)), int32(price.OpGrowth(op).MemoryBytes)-f[0].PaidBytes)
		}
		f = f[1:]
	}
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
