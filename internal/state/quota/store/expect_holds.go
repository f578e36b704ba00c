package store

import (
	"unsafe"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// ExpectHolds brings in the boxes of the plan's counters, and the nodes that its commands are likely to pass, once their records have been fetched.
func (p *lookahead) ExpectHolds() {
	if p.store.Deadlines.Usage().Boxes == 0 {
		return
	}
	jointEnd := command.Never
	for i := range p.Parts {
		switch op := &p.Parts[i].Op; {
		case op.Kind.IsJoint():
			if jointEnd = command.Never; op.Kind == command.KindClose {
				jointEnd = record.DecodeRemembered(p.store.Table.Get(p.KeyOf(&p.Parts[i-1].Op))).End()
			} else {
				p.expectToNoteEnd(p.KeyOf(&p.Parts[i-1].Op))
			}
		case op.Kind == command.KindDebit && op.Flags.Any(command.FlagHeld|command.FlagActual):
			p.expectTree(op, jointEnd)
		case op.Kind == command.KindDebit:
			p.store.Deadlines.Expect(record.BoxOf(p.store.Table.Get(p.KeyOf(op))), 0)
		case op.Kind == command.KindReserve:
			p.expectTree(op, command.Never)
			p.expectToNoteEnd(p.HoldKeyOf(op))
		case op.Kind == command.KindSettle:
			if b := p.store.Table.Get(p.HoldKeyOf(op)); b != nil {
				p.expectTree(op, record.DecodeHold(b).Deadline)
			}
		}
	}
	p.burst.Fetch()
	p.store.Deadlines.FetchExpected()
}

func (p *lookahead) expectTree(op *command.Op, toward command.Time) {
	key := p.KeyOf(op)
	if box := record.BoxOf(p.store.Table.Get(key)); box != 0 {
		p.store.Deadlines.Expect(box, toward)
	} else {
		p.expectToNoteEnd(key)
	}
}

func (p *lookahead) expectToNoteEnd(key *table.Key) {
	p.burst.Add(uintptr(unsafe.Pointer(p.store.quietUntil(key.Position()))))
}
