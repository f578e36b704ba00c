package txn

import (
	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/collection"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// Fetch is load for the command in hand.
func (t *Txn) Fetch(c *record.Cell, key *table.Key) {
	t.store.Load(c, key)
	if (c.Owes || c.HadLongHold) && !t.store.Rules.GivesDebtsGrace {
		c.HadDebt, c.HadLongHold = c.Owes, false
		t.store.PassDebt(&c.Value, c.Now)
	}
	c.Now = max(t.Stamp, c.Now)
}

// Look fetches a value for a read or an add, as it stands at the key's own
// time. It reports false if the value ends between then and the command's
// time: acting on that would need a write, to make every later command agree.
func (t *Txn) Look(c *record.Cell, key *table.Key) (steady bool) {
	t.Fetch(c, key)
	if deadline := c.Deadline(); deadline <= t.store.Clock {
		c.Value = record.Value{}
	} else if deadline <= c.Now && c.Exists() || c.Owes && t.store.EndsDebt(&c.Value, c.Now) {
		return false
	}
	return true
}

// Open fetches a value that is about to be stored. What ended by the agreed
// clock is forgotten altogether, as if it had been swept.
func (t *Txn) Open(c *record.Cell, key *table.Key) {
	t.Fetch(c, key)
	t.store.ForgetIfEnded(c)
}

// OpenForWrite also brings the value up to the command's time.
func (t *Txn) OpenForWrite(c *record.Cell, key *table.Key) {
	if t.Fetch(c, key); c.KnownEnd <= c.Now || c.Marked || c.HadDebt || !c.Exists() {
		t.passEnds(c)
		return
	}
	c.HadFunds, c.Last = c.HasFunds(), c.Now
}

// passEnds is the rest of that for a key that is watched or missing, or of which something may have ended.
func (t *Txn) passEnds(c *record.Cell) {
	if t.store.ForgetIfEnded(c); !c.Exists() && c.Last == 0 {
		return // a write that leaves a missing key missing must not take room
	}
	if c.Holds.Any() && c.Holds.Soonest <= c.Now && t.store.HasFeed() {
		t.store.Lapses.NoteOf(c.Key.Name, c.Value, c.Now)
	}
	c.HadFunds = c.Deadline() > c.Now && c.HasFunds()
	if !c.Marked || !t.store.KeepsMark(c) {
		c.Change()
	} else if c.Kind == record.KindBucket {
		c.Last = c.Now // its version is kept apart
	}
	if c.Deadline() <= c.Now {
		t.Clear(c)
	} else if c.Holds.Any() {
		t.store.Holds.Lapse(c, c.Now)
		t.EndDebtIfMadeGood(c)
	}
}

// EndDebtIfMadeGood is for a counter that a write has opened. It goes if its expiry has passed meanwhile.
func (t *Txn) EndDebtIfMadeGood(c *record.Cell) {
	if c.Owes && t.store.EndsDebt(&c.Value, c.Now) {
		t.endDebt(c)
	}
}

func (t *Txn) endDebt(c *record.Cell) {
	c.Change()
	c.Unpark()
	if c.Deadline() <= c.Now {
		c.HadFunds = false
		t.Clear(c)
	}
}

// Clear removes the value and its holds, and keeps the key's time.
func (t *Txn) Clear(c *record.Cell) {
	if c.Exists() {
		t.dropHolds(c)
		t.dropDraws(c)
		c.Value = record.Value{Last: c.Now}
	}
}

// Peek fetches a value as a write would find it, but changes nothing outside the cell.
func (t *Txn) Peek(c *record.Cell, key *table.Key) {
	t.Fetch(c, key)
	t.store.PassDebt(&c.Value, c.Now)
	if c.Deadline() <= c.Now {
		c.Value = record.Value{Last: c.Last}
	}
	c.Balance = c.Balance.Add(t.store.Deadlines.SumUpTo(c.Holds.Tree, c.Now))
}

// Contents is an opaque value's bytes, which a draft keeps outside its table.
func (t *Txn) Contents(v *record.Value) []byte {
	if t.DraftValues != nil {
		return t.DraftValues.ContentsOf(v)
	}
	return v.Data
}

// ShownKind is what a client is told that a key holds.
func (t *Txn) ShownKind(c *record.Cell) record.Kind {
	switch {
	case c.Kind != record.KindPaged:
		return c.Kind
	case t.DraftValues != nil:
		return record.Kind(t.DraftValues.HeadOf(&c.Value).Type())
	}
	t.store.CheckWhole(c.Key)
	return record.Kind(collection.Head(c.Data).Type())
}

// ShownBytes is the size of an opaque value. Pages count as full.
func (t *Txn) ShownBytes(c *record.Cell) int {
	if c.Kind == record.KindPaged && t.store.Format >= format.Nine {
		t.store.CheckWhole(c.Key)
		return collection.Head(t.Contents(&c.Value)).Records() * collection.PageBytes
	} else if c.Kind == record.KindPaged {
		return collection.Head(c.Data).Len() * collection.PageBytes
	}
	return len(c.Data)
}
