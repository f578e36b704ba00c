package room

import (
	"github.com/tallyhouse/tallyhouse/internal/state/collection"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/books"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/money"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// findSource completes what a Finding says of a source, given that of its counter and hold.
//
// A full store must go on serving its customers, though their promotions have expired and their allowances need no
// counter. So a missing key is small growth: only a debt or a hold makes it, or for a moment the start of a period.
func (fd *Finder) findSource(op *command.Op, key *table.Key, f Found, most store.Need) Found {
	if op.N == 0 && !op.UsesBooks() { // it makes its key only to record the lapse of an advance
		f = Found{need: f.need, PrepaidBytes: f.PaidBytes, Unnumbered: true}
		if fd.store.Advances.On(op.Key).Count == 0 {
			f.need, f.PrepaidBytes = store.NeedNothing, int32(price.OpGrowth(op).MemoryBytes)
		}
	}
	if !op.Flags.Any(command.FlagHeld) {
		f.need = min(f.need, store.NeedSmallGrowth)
	}
	if f.need = fd.needAmongCrowds(op, key, min(most, f.need)); !op.UsesBooks() {
		return f
	}
	held, ofBooks := fd.store.Lookahead.BooksKeyOf(op), store.NeedNew
	f.PaidBytes = max(f.PaidBytes-int32(price.BooksFootprint(op).MemoryBytes), 0)
	paidForKey := f.PaidBytes
	if b := fd.store.Get(held); record.DecodeRemembered(b).Deadline > fd.store.Clock {
		ofBooks = store.NeedSmallGrowth
		f.PaidBytes += int32(price.RecordFootprint(record.SpaceOnce, len(held.Name), len(b)).MemoryBytes)
		if most == store.NeedForHold { // a raise adds nothing to them, and a close one period, for which its draw has paid
			f.PrepaidBytes += int32(price.BooksFootprint(op).Minus(price.RecordFootprint(record.SpaceOnce, len(held.Name), len(b))).MemoryBytes)
		}
	}
	if op.N == 0 && !op.Flags.Any(command.FlagHeld) { // a look writes no books
		f.PrepaidBytes = int32(price.BooksFootprint(op).MemoryBytes) - (f.PaidBytes - paidForKey)
		return f
	}
	f.need = max(f.need, fd.store.Census.OrCrowded(min(most, ofBooks), held, op.Key, record.RememberedBytes+books.MaxBooksBytes))
	return f
}

// findSettle is for a Finding. A tombstone without a hold needs room, and leaves the margin for small growth to others.
// Where there is none the settle is refused, since its reply would say that the name is closed.
func (fd *Finder) findSettle(op *command.Op, most store.Need) Found {
	held := fd.store.Lookahead.HoldKeyOf(op)
	if b := fd.store.Get(held); fd.store.Rules.LeavesUnknownHoldsOpen || b != nil && fd.takesRoom(op.Key, record.DecodeHold(b)) {
		return Found{PrepaidBytes: int32(price.OpGrowth(op).MemoryBytes), Unnumbered: true}
	}
	return Found{need: fd.store.Census.OrCrowded(min(most, store.NeedLargeGrowth), held, op.Key, record.HoldBytes), Unnumbered: true}
}

// takesRoom reports that no replica can have swept a hold's record.
func (fd *Finder) takesRoom(key []byte, h record.Hold) bool {
	owner := fd.store.ValueOf(key)
	return h.IsClosed(fd.store.Clock) || owner.Owns(h, fd.store.Clock)
}

func (fd *Finder) needAmongCrowds(op *command.Op, key *table.Key, n store.Need) store.Need {
	if op.Kind == command.KindReserve && fd.store.AnyCrowded() {
		holdKey := fd.store.Lookahead.HoldKeyOf(op)
		if n = fd.store.Census.OrCrowded(n, holdKey, op.Key, record.HoldBytes); fd.store.Get(key) != nil {
			return n
		}
	}
	return fd.store.Census.OrCrowded(n, key, op.Key, record.MaxValueBytes+len(op.Hold)+price.SlidingChangeBytes(op))
}

// FindOpenHold is for a Finding. It reports that a joint command's name has an open or lapsed hold on the
// same keys. Its record cannot grow, so a full store still takes a raise or a close.
func (fd *Finder) FindOpenHold(held record.Remembered, body command.Command, now command.Time) (found bool) {
	if !body.Kind().IsJoint() || !held.IsOpenHold() || held.Deadline <= now {
		return false
	}
	checks := body.Decoded().Parts[1:]
	var order money.DrawOrder
	order.Arrange(fd.store, checks)
	return order.Read(nil, held, checks)
}

// findPage is a Finding's element for a KindPut of a page.
func (fd *Finder) findPage(op *command.Op, key *table.Key) Found {
	page, n := fd.store.Pages.Key(op.Key, record.SlotOf(op)), store.NeedLargeGrowth
	switch {
	case fd.store.Get(key) == nil:
		n = store.NeedNew
	case fd.store.Pages.Lists(key, record.SlotOf(op)) && len(op.Hold) <= max(collection.PageBytes, len(fd.store.Get(&page))-record.HoldBytes):
		return Found{PaidBytes: int32(price.OpGrowth(op).MemoryBytes)}
	}
	return Found{need: fd.store.Census.OrCrowded(n, &page, op.Key, record.HoldBytes+len(op.Hold))}
}

// findPlan is for a Finding. A full store still lets its plans be changed, and a full group takes those that group 0 has admitted.
func (fd *Finder) findPlan(set *command.Op) Found {
	need := store.NeedNew
	switch found := len(fd.store.IDs.EncodedPlan(set.Key)) > 0; {
	case set.CopiesPlan() && set.IsOnTier(): // every account depends on the tiers, and their number has a limit
		need = store.NeedRenewal
	case found || set.CopiesPlan():
		need = store.NeedSmallGrowth
	}
	return Found{need: fd.store.Census.OrCrowded(need, &fd.store.IDs.PlanKey.Key, set.Key, record.RememberedBytes+record.MarkedHeadBytes+len(set.Facts))}
}

// mayDateBucket reports that a check of an open hold meets a bucket that was made since, and has not paid for that.
func (fd *Finder) mayDateBucket(op *command.Op, key *table.Key) bool {
	b := fd.store.Get(key)
	return op.Kind == command.KindTake && !op.Flags.Any(command.FlagActual) && !fd.store.Rules.HoldsInBalance && b != nil && !record.IsDatedBucket(b)
}
