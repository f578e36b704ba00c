package claim

import (
	"maps"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

// Ledger is what the state machine has counted.
type Ledger interface {
	Tenants() *tenant.Set
	// UsedBytes is at least what a tenant's records take.
	UsedBytes(tenant int) int64
}

// Book is one proposer's accounts of the tenants' shares, for one incarnation.
type Book struct {
	self, proposers int

	// The state as it was last seen. board leaves out the Lists that have ended.
	ledger  Ledger
	tenants *tenant.Set
	board   Board
	now     command.Time

	// byID also has the accounts of tenants that are gone, for as long as something is left in them.
	byID    map[tenantID]*account
	byIndex []*account
	// busy are those that may have something to claim or to give back.
	busy []*account

	// charges are those of the unsettled batches, oldest first, and filling has the accounts of the next one.
	charges []charge
	filling []*account

	lists ownLists
}

// charge is what one batch may add to one tenant.
type charge struct {
	position uint64
	account  *account
	bytes    int64
}

// NewBook is for one among so many proposers.
func NewBook(self, proposers int) *Book {
	return &Book{self: self, proposers: proposers, byID: map[tenantID]*account{}}
}

// Among is for a change of members. The Lists of ids that are gone count until they end, since their lanes may go on under others.
func (b *Book) Among(self, proposers int) {
	for proposer := range b.board {
		b.replaceList(proposer, nil)
	}
	b.self, b.proposers = self, proposers
	b.openAccounts(b.tenants)
}

// See gives the Book the state to go by: a ledger, a board and the agreed clock, all of one moment. The
// ledger must stay as it is while the Book is used. now is the stamp that a batch would get.
func (b *Book) See(ledger Ledger, board *Board, agreed, now command.Time) {
	if b.ledger, b.now = ledger, now; ledger.Tenants() != b.tenants {
		b.openAccounts(ledger.Tenants())
	}
	for proposer, list := range board {
		if list != nil && agreed >= list.Ends {
			list = nil
		}
		if list != b.board[proposer] {
			b.replaceList(proposer, list)
		}
	}
}

func (b *Book) openAccounts(tenants *tenant.Set) {
	for _, a := range b.byIndex {
		a.index, a.share = tenant.None, 0
	}
	maps.DeleteFunc(b.byID, func(_ tenantID, a *account) bool { return !a.busy && a.unsettled == 0 && a.peersBytes == 0 })
	b.tenants, b.byIndex = tenants, nil
	for i, t := range tenants.All() {
		a := b.account(idOf(t))
		if t.ShareBytes > 0 {
			a.index, a.share = i, t.ShareBytes
			a.standing = StandingBytes(a.share) / int64(b.proposers)
		}
		b.byIndex = append(b.byIndex, a)
	}
}

func (b *Book) account(id tenantID) *account {
	a := b.byID[id]
	if a == nil {
		a = &account{id: id, index: tenant.None}
		b.byID[id] = a
	}
	return a
}

func (b *Book) replaceList(proposer int, list *List) {
	if proposer != b.self {
		for id := range b.board[proposer].all() {
			b.account(id).setPeer(proposer, claim{})
		}
		for id, c := range list.all() {
			b.account(id).setPeer(proposer, c)
		}
	}
	b.board[proposer] = list
}

// window is the most that this proposer's unsettled commands may add to an account.
func (b *Book) window(a *account) int64 {
	if b.now > b.lists.usableUntil() {
		return a.standing
	}
	return a.standing + a.usable
}

// fits is the rule that keeps a share. The others' standing parts lie beyond every limit, and are always kept for them.
func (b *Book) fits(a *account, bytes, limitBytes int64) bool {
	own := a.unsettled + bytes
	return own <= b.window(a) && b.ledger.UsedBytes(a.index)+own+a.peersBytes <= limitBytes+a.standing
}

// Fits reports whether a command may be admitted with that demand. It may have a Wait, or nil.
func (b *Book) Fits(d Demand, w *Wait) bool {
	a := b.byIndex[d.Tenant]
	return b.fits(a, d.Bytes-w.keptIn(a), d.LimitBytes)
}

// FitsEasily is Fits for a command that may well add nothing. Such commands get half
// of the window, so that the rest is left for those which are known to need it.
func (b *Book) FitsEasily(d Demand) bool {
	a := b.byIndex[d.Tenant]
	b.noteLoad(a, d.Bytes)
	return 2*(a.unsettled+d.Bytes) <= b.window(a) && b.fits(a, d.Bytes, d.LimitBytes)
}

// Charge counts a demand that fits until its batch is settled. If that needs a claim, it sets the command's Conditions so.
func (b *Book) Charge(d Demand, w *Wait, c *Conditions) {
	a := b.byIndex[d.Tenant]
	if a.filling == 0 {
		b.filling = append(b.filling, a)
	}
	a.unsettled, a.filling = a.unsettled+d.Bytes, a.filling+d.Bytes
	if a.unsettled-w.keptIn(a) > a.standing {
		c.Before = b.lists.settledEnds
	}
}

// Proposed gives the place in this proposer's lane of the batch that was being filled, or of the List that Plan returned.
func (b *Book) Proposed(position uint64) {
	for _, a := range b.filling {
		b.charges, a.filling = append(b.charges, charge{position, a, a.filling}), 0
	}
	b.filling = b.filling[:0]
	b.lists.proposed(position)
}

// Awaits reports whether it would be news that the lane is settled through a position.
func (b *Book) Awaits(position uint64) bool {
	return len(b.charges) > 0 && b.charges[0].position <= position || b.lists.settlesBy(position)
}

// Settled says that the lane is settled through a position, in every state that See is given from now on.
// That a command has been applied is not enough, since a proposer at a higher base may yet lack it.
func (b *Book) Settled(position uint64) {
	for ; len(b.charges) > 0 && b.charges[0].position <= position; b.charges = b.charges[1:] {
		b.charges[0].account.unsettled -= b.charges[0].bytes
	}
	if b.lists.settlesBy(position) {
		b.lists.settle()
		for _, a := range b.busy {
			a.usable = a.asked.bytes
		}
	}
}
