package quota

import (
	"bytes"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// The ways in which a joint hold loses one key while it stays open.

// release gives back what a hold has of one budget, as if it had never drawn on it. It is for TH.PURGE.
func (e *checker) release(name *table.Key, op *command.Op) {
	record, b := e.copyOfDraw(name, op.Key)
	if b == nil {
		e.out = command.AppendInts(e.out, oneIf(e.releaseGone(name, op.Key)))
		return
	}
	found := record.end() > max(e.stamp, e.clock)
	if e.out = command.AppendInts(e.out, oneIf(found)); !found {
		return
	}
	c, h := &e.alone, b.hold(record.end())
	e.openForWrite(c, e.keyOf(op))
	if h.amount > 0 && c.owns(h, c.now) {
		c.change()
		e.adoptStray(c, h)
		c.balance = c.balance.Plus(h.amount)
		e.deadlines.leave(&c.holds, h)
	}
	e.store(c)
	b.set(draw{})
	e.putRemembered(name, record)
	e.changedOnce(name, record)
}

// disown is for a counter that is dropped by the very command that drew on it: see dropHolds.
// A command may drop many, so it lists the record among the changes only at its end.
func (e *txn) disown(h openedHold) {
	var name table.Key
	e.table.Hash(&name, spaceOnce, h.name)
	record, b := e.copyOfDraw(&name, h.key)
	if b == nil {
		return
	}
	b.set(draw{amount: b.draw().amount, advanced: b.advanced()})
	e.putDisowned(&name, record)
}

func (e *txn) putDisowned(name *table.Key, record remembered) {
	e.putRemembered(name, record)
	if !slices.ContainsFunc(e.disowned, func(other []byte) bool { return bytes.Equal(other, name.Name) }) {
		e.disowned = append(e.disowned, name.Name)
	}
}

// drawnLimit is a draw that the command in hand has saved, and how far from the end of its record that begins.
type drawnLimit struct {
	key, name []byte
	fromEnd   int
}

// dropDraws is disown for a limit. One that is made again at this very time would pass for the same.
func (e *txn) dropDraws(c *cell) {
	for _, d := range e.drawn {
		if !bytes.Equal(d.key, c.key.Name) {
			continue
		}
		var name table.Key
		e.table.Hash(&name, spaceOnce, d.name)
		if record := decodeRemembered(bytes.Clone(e.table.Get(&name))); record.isOpenHold() {
			limitDraw(record.reply[len(record.reply)-d.fromEnd:]).giveUpRefund()
			e.putDisowned(&name, record)
		}
	}
}

func (l limitDraw) giveUpRefund() { le.PutUint64(l[8:], 0) }

// endHolds follows a whole command.
func (e *txn) endHolds() {
	for _, id := range e.disowned {
		e.table.Hash(&e.partKey, spaceOnce, id)
		if b := e.table.Get(&e.partKey); b != nil {
			e.changedOnce(&e.partKey, decodeRemembered(b))
		}
	}
	e.opened, e.drawn, e.disowned = e.opened[:0], e.drawn[:0], e.disowned[:0]
}

// rewrittenHoldsBytes bounds what release and endHolds list. A release names one key, but writes a record that may have many.
func rewrittenHoldsBytes(p command.Parts) (bytes int) {
	mayDisown := p[0].Kind == command.KindMulti || p[0].Kind == command.KindCommit
	for i := range p {
		if p[i].Kind == command.KindHold {
			bytes += keptNamesBytes(p.At(i))
		}
		if p[i].Kind == command.KindHold && mayDisown {
			bytes += chunkBytes + int(onceGrowth(p.At(i-1)).SnapshotBytes)
		} else if p[i].Releases() {
			bytes += maxOpenHoldBytes
		}
	}
	return bytes
}
