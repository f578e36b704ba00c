package quota

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// An open call must not be refused for a key that is missing, or it would be free. Most need no room for one.

// A close frees a budget's draw, with its key and its budgetDrawFootprint. In memory that is more than the key's
// own record, its part of the receipt and a new period in its books take together, for any cost below this.
const mostPrepaidCost = 1 << 35

// prepayBudgets amends the Finding of the checks of a close, whose hold is open.
func prepayBudgets(f Finding, body command.Parts) {
	for op := range body.Ops {
		if !mayCreate(op) {
			continue
		}
		if op.Kind == command.KindDebit && op.N < mostPrepaidCost && spellsKey(op.Key, int(body[0].Count)) {
			f[0].prepaidBytes = min(f[0].prepaidBytes+int32(keyMemoryBytes+len(op.Key)), int32(opGrowth(op).MemoryBytes)-f[0].paidBytes)
		}
		f = f[1:]
	}
}

// payForHeldLimits amends the Finding of a raise or a close, which makes no limit of which it holds enough. The
// command must stand alone, or an earlier part could replace the hold. Its conditions see to it that no other command has.
func (ks *finder) payForHeldLimits(f Finding, p command.Parts, now command.Time) {
	held := decodeRemembered(ks.table.Get(ks.keyOf(&p[0].Op)))
	if ks.format < format.Nine || !ks.findOpenHold(held, p[1].Bytes, now) {
		return
	}
	ops := slices.Collect(p[1].Bytes.Ops())
	var order drawOrder
	var draws [command.MaxChecks]draw
	order.arrange(ks.keyspace, ops)
	order.decode(draws[:], held, ops)
	for i := range ops {
		if !mayCreate(&ops[i]) {
			continue
		}
		f = f[1:] // the first is the name's
		if ops[i].Kind.IsLimit() && ops[i].N <= draws[i].amount {
			f[0].paidBytes = int32(opGrowth(&ops[i]).MemoryBytes)
		}
	}
}
