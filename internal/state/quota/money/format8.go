package money

import "github.com/tallyhouse/tallyhouse/internal/base/int128"

// roomBeside is what a source can give while its counter holds so much, some of which may be
// allowance. A debt beyond the overdraft leaves the allowance whole, but what is held does not.
func (src *source) roomBeside(held int128.Int) int64 {
	room := int128.Of(src.allowanceLeft()).Sub(held)
	if credit := src.owned.Plus(src.overdraft); credit.Positive() {
		room = room.Add(credit)
	}
	return room.Amount()
}

// adoptOrphans follows a review, and reports whether any budget lacked this hold.
func (j *jointHold) adoptOrphans() (adopted bool) {
	for _, i := range j.order.budgets.all() {
		if h := j.holdOn(i); h.Amount > 0 {
			adopted = j.e.store.Holds.AdoptOrphan(j.checks[i].cell, h) || adopted
		}
	}
	return adopted
}
