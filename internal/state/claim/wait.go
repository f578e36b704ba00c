package claim

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

// Wait is the place of a command that does not fit yet. The Book claims room for it.
type Wait struct{ needs []need }

// need is what a waiting command wants of one account.
type need struct {
	account           *account
	bytes, limitBytes int64
	since             command.Time
	state             needState
}

type needState uint8

const (
	wanting needState = iota
	// kept means that it counts as unsettled, so that no other command takes its room.
	kept
	withdrawn
)

// Wait returns a place for a command with those demands, which must be withdrawn in the end. It
// returns nil if a share would be full by the time that the commands which wait already have run.
func (b *Book) Wait(demands []Demand) *Wait {
	w := &Wait{make([]need, len(demands))}
	for i, d := range demands {
		a := b.byIndex[d.Tenant]
		if b.ledger.UsedBytes(d.Tenant)+a.neededBytes+d.Bytes > d.LimitBytes {
			return nil
		}
		w.needs[i] = need{account: a, bytes: d.Bytes, limitBytes: d.LimitBytes, since: b.now}
	}
	for i := range w.needs {
		n, a := &w.needs[i], w.needs[i].account
		a.needs, a.neededBytes = append(a.needs, n), a.neededBytes+n.bytes
		b.noteLoad(a, 0)
		b.markBusy(a)
	}
	return w
}

// IsOver reports that a command has nothing more to wait for. Either it fits, and
// its room is kept until the Wait is withdrawn, or one of its shares is full.
func (b *Book) IsOver(w *Wait) bool {
	if w.needs[0].state == kept || slices.ContainsFunc(w.needs, b.isHopeless) {
		return true
	}
	if slices.ContainsFunc(w.needs, func(n need) bool { return !b.fits(n.account, n.bytes, n.limitBytes) }) {
		return false
	}
	for i := range w.needs {
		n, a := &w.needs[i], w.needs[i].account
		n.state, a.neededBytes, a.unsettled = kept, a.neededBytes-n.bytes, a.unsettled+n.bytes
	}
	return true
}

func (b *Book) isHopeless(n need) bool {
	return n.account.index == tenant.None || b.ledger.UsedBytes(n.account.index)+n.bytes > n.limitBytes
}

// Withdraw ends a Wait, whatever has become of its command. It takes nil for none.
func (w *Wait) Withdraw() {
	if w == nil {
		return
	}
	for i := range w.needs {
		n := &w.needs[i]
		switch n.state {
		case wanting:
			n.account.neededBytes -= n.bytes
		case kept:
			n.account.unsettled -= n.bytes
		}
		n.state = withdrawn
	}
}

// keptIn is the room that is kept for it in an account. The Wait may be nil.
func (w *Wait) keptIn(a *account) int64 {
	if w != nil {
		for _, n := range w.needs {
			if n.account == a && n.state == kept {
				return n.bytes
			}
		}
	}
	return 0
}
