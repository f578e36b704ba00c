package money

import (
	"bytes"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// The ways in which a joint hold loses one key while it stays open.

// release gives back what a hold has of one budget, as if it had never drawn on it. It is for TH.PURGE.
func (ck *Checker) release(name *table.Key, op *command.Op) {
	held, b := ck.store.IDs.CopyOfDraw(name, op.Key)
	if b == nil {
		ck.txn.Out = command.AppendInts(ck.txn.Out, record.OneIf(ck.releaseGone(name, op.Key)))
		return
	}
	found := held.End() > max(ck.txn.Stamp, ck.store.Clock)
	if ck.txn.Out = command.AppendInts(ck.txn.Out, record.OneIf(found)); !found {
		return
	}
	c, h := &ck.txn.Alone, b.Hold(held.End())
	ck.txn.OpenForWrite(c, ck.store.Lookahead.KeyOf(op))
	if h.Amount > 0 && c.Owns(h, c.Now) {
		c.Change()
		ck.store.Holds.AdoptOrphan(c, h)
		c.Balance = c.Balance.Plus(h.Amount)
		ck.store.Deadlines.Leave(&c.Holds, h)
		ck.txn.EndDebtIfMadeGood(c)
	}
	ck.store.Save(c)
	b.Set(record.Draw{})
	ck.store.IDs.Put(name, held)
	ck.store.IDs.Changed(name, held)
}

// releaseGone reports whether a key was a stand-in. The draw keeps its amount, which the counter has paid, so a close charges as it would have.
func (ck *Checker) releaseGone(name *table.Key, key []byte) (found bool) {
	held := record.DecodeRemembered(bytes.Clone(ck.store.Get(name)))
	if ck.store.Format < format.Nine || !held.Pins(max(ck.txn.Stamp, ck.store.Clock)) {
		return false
	}
	for b := range held.OpenBudgets {
		if b.SpelledKey() == nil && bytes.HasSuffix(key, ck.store.IDs.AppendProofOfLoss(nil, b)) {
			b.Set(record.Draw{Amount: b.Draw().Amount})
			ck.store.IDs.Put(name, held)
			ck.store.IDs.Changed(name, held)
			return true
		}
	}
	return false
}
