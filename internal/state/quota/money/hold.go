package money

import (
	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/meter"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/txn"
)

func (ck *Checker) JudgeReserve(op *command.Op, c *record.Cell) meter.Verdict {
	key := ck.store.Lookahead.HoldKeyOf(op)
	switch h, open := ck.store.Holds.Find(key, c); {
	case open:
		v := ck.judgeRepeat(op, h.Amount)
		v.Repeat = v.Room()
		return v
	case h.IsClosed(ck.store.Clock):
		return meter.Verdict{Wait: command.Never, Closed: true}
	case c.Balance.Less(int128.Of(op.N)):
		return meter.Verdict{Wait: command.Never}
	}
	return meter.Verdict{}
}

// judgeRepeat judges a reserve under a name that holds so much already. It never changes the hold.
func (ck *Checker) judgeRepeat(op *command.Op, held int64) meter.Verdict {
	if op.N > held && !ck.store.Rules.GrantsAnyRepeat {
		return meter.Verdict{Wait: command.Never}
	}
	return meter.Verdict{Free: true}
}

// openHold remembers an amount that has just been debited.
func (ck *Checker) openHold(op *command.Op, c *record.Cell) {
	key, h := ck.store.Lookahead.HoldKeyOf(op), ck.addHold(c, c.Now.PlusMs(op.TTLMs), op.N)
	ck.txn.NoteOpened(op.Key, op.Hold, false)
	ck.store.Holds.Write(key, h, c.Holds.Count)
	ck.store.NoteEnd(key.Position(), min(h.Deadline, c.Deadline()))
}

func (ck *Checker) Settle(op *command.Op, c *record.Cell) {
	key := ck.store.Lookahead.HoldKeyOf(op)
	h, open := ck.store.Holds.Find(key, c)
	balance := c.Balance
	if open {
		ck.store.Holds.AdoptOrphan(c, h)
		balance = c.Balance.Add(int128.Of(h.Amount - op.N))
	}
	if !balance.Fits() {
		ck.txn.Out = txn.AppendOverflow(ck.txn.Out)
		return
	}
	if open {
		ck.store.Holds.Close(key, c.Now)
		c.Change()
		c.Balance = balance
		ck.store.Deadlines.Leave(&c.Holds, h)
		ck.keepDebt(c)
		balance = c.Balance // the key may have gone with its debt
	} else if !h.IsClosed(ck.store.Clock) && !ck.txn.SparesTombstones && !ck.store.Rules.LeavesUnknownHoldsOpen {
		ck.store.Holds.Close(key, c.Now)
	}
	ck.txn.Out = command.AppendVerdict(ck.txn.Out, 2, open, int64(balance.Lo))
}
