package txn

import (
	"bytes"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// DropBorrowedHolds is for a SET. Such holds would give the new balance what it never had.
func (t *Txn) DropBorrowedHolds(c *record.Cell) {
	if expiresMs := c.ExpiresMs; c.Holds.Borrowed && c.Balance.Less(int128.Int{}) {
		t.Clear(c)
		c.ExpiresMs = expiresMs
	}
}

// ForfeitHolds is for a counter that lives on, though the credit from which they were taken has expired.
func (t *Txn) ForfeitHolds(c *record.Cell) { t.dropHolds(c) }

// openedHold points into the command in hand.
type openedHold struct {
	Key, Name []byte
	Joint     bool
}

// AddHold puts a hold in its counter's set.
func (t *Txn) AddHold(c *record.Cell, deadline command.Time, amount int64) record.Hold {
	if !c.Holds.Any() {
		c.Holds.Generation = t.store.Holds.GenerationAt(c.Now)
		t.noteNewSet(c)
	}
	h := record.Hold{Deadline: deadline, Amount: amount, Generation: c.Holds.Generation}
	t.store.Deadlines.Enter(&c.Holds, h)
	if c.Holds.Count == store.FewHolds+1 {
		t.store.Lapses.SetApart(c.Key.Name, &c.Holds)
	}
	return h
}

// NoteOpened must follow AddHold, in case a later part of the command drops the counter.
func (t *Txn) NoteOpened(key, name []byte, joint bool) {
	if !t.IsAlone {
		t.opened = append(t.opened, openedHold{key, name, joint})
	}
}

// dropHolds forgets all holds, and gives nothing back. Their records stay for a while, and
// no later set gets their generation: see RemovalStep. But this very command could open one
// that does, so the holds that it has opened itself, and not settled, are removed at once.
func (t *Txn) dropHolds(c *record.Cell) {
	if !c.Holds.Any() {
		return
	}
	t.noteDrop(c)
	t.store.Holds.Drop(c)
	others := t.opened[:0]
	for _, h := range t.opened {
		if !bytes.Equal(h.Key, c.Key.Name) {
			others = append(others, h)
			continue
		}
		if h.Joint {
			t.disown(h)
			continue
		}
		key := t.store.Holds.Key(h.Key, h.Name)
		if b := t.store.Get(&key); b != nil && !record.DecodeHold(b).IsTombstone() {
			t.store.Remove(record.SpaceHolds, &key)
		}
	}
	t.opened = others
}

// disown is for a counter that is dropped by the very command that drew on it: see dropHolds.
// A command may drop many, so it lists the record among the changes only at its end.
func (t *Txn) disown(h openedHold) {
	var name table.Key
	t.store.Hash(&name, record.SpaceOnce, h.Name)
	held, b := t.store.IDs.CopyOfDraw(&name, h.Key)
	if b == nil {
		return
	}
	b.Set(record.Draw{Amount: b.Draw().Amount, Advanced: b.Advanced()})
	t.putDisowned(&name, held)
}

func (t *Txn) putDisowned(name *table.Key, record record.Remembered) {
	t.store.IDs.Put(name, record)
	if !slices.ContainsFunc(t.disowned, func(other []byte) bool { return bytes.Equal(other, name.Name) }) {
		t.disowned = append(t.disowned, name.Name)
	}
}

// DrawnLimit is a draw that the command in hand has saved, and how far from the end of its record that begins.
type DrawnLimit struct {
	Key, Name []byte
	FromEnd   int
}

// ForgetDrawn is for a joint hold whose record is being written anew.
func (t *Txn) ForgetDrawn(name []byte) {
	t.Drawn = slices.DeleteFunc(t.Drawn, func(d DrawnLimit) bool { return bytes.Equal(d.Name, name) })
}

// dropDraws is disown for a limit. One that is made again at this very time would pass for the same.
func (t *Txn) dropDraws(c *record.Cell) {
	for _, d := range t.Drawn {
		if !bytes.Equal(d.Key, c.Key.Name) {
			continue
		}
		var name table.Key
		t.store.Hash(&name, record.SpaceOnce, d.Name)
		if held := record.DecodeRemembered(bytes.Clone(t.store.Get(&name))); held.IsOpenHold() {
			record.LimitDraw(held.Reply[len(held.Reply)-d.FromEnd:]).GiveUpRefund()
			t.putDisowned(&name, held)
		}
	}
}

// EndHolds follows a whole command.
func (t *Txn) EndHolds() {
	for _, id := range t.disowned {
		t.store.Hash(&t.store.PartKey, record.SpaceOnce, id)
		if b := t.store.Get(&t.store.PartKey); b != nil {
			t.store.IDs.Changed(&t.store.PartKey, record.DecodeRemembered(b))
		}
	}
	t.opened, t.Drawn, t.disowned = t.opened[:0], t.Drawn[:0], t.disowned[:0]
}
