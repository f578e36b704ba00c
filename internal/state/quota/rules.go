package quota

import "github.com/tallyhouse/tallyhouse/internal/base/format"

// rules are the differences of meaning between formats. A command in a log must do what it did when it was
// logged, so each field names a behaviour of earlier formats, and the zero value is the newest format.
type rules struct {
	// Before format 8:

	// hasNoFeed means that no events are recorded.
	hasNoFeed bool
	// forgetsSettledHolds means that settling leaves no tombstone, so that the name opens a new hold at once.
	forgetsSettledHolds bool
	// grantsAnyRepeat means that a reserve under an open hold's name is granted whatever
	// its amount, and that the other checks of its TH.ALL are charged again.
	grantsAnyRepeat bool
	// ignoresOpenHolds means that a runner is not told of a counter's open holds, and
	// that its commit does not check them. It drops them if it makes a string of the counter.
	ignoresOpenHolds bool
	// throttleCarriesTime means that CL.THROTTLE stores no rate. When that changes, the bucket is full again at the same time as before.
	throttleCarriesTime bool

	// Before format 9:

	// holdsInBalance means that a hold makes no advance. It takes its whole share from the counter, which may go below zero meanwhile.
	holdsInBalance bool
	// booksLeaveKeyAlone means that a change of books is no change of their key, and that they last only for keptPeriods.
	booksLeaveKeyAlone bool
	// chargesPartialRepeats means that a TH.ALL is new if any of its reserves is.
	chargesPartialRepeats bool
	// hasEventsOfFormat8 means that a refused SPEND shows what all its keys have, that an add which runs as a
	// write exhausts only a budget with funds, and that only the agreed clock finds the lapse of a joint hold.
	hasEventsOfFormat8 bool
	// leavesUnknownHoldsOpen means that a settle which finds no hold leaves no tombstone.
	leavesUnknownHoldsOpen bool

	// Before format 10:

	// losesNamesOfLongKeys means that a raise without the plan does not keep the books that name a long key, so that its
	// lapse may not be reported, and that a key which is too long for a plan has none.
	losesNamesOfLongKeys bool
	// takesLateReserveForOnce means that a TH.RESERVE of doubtful arrival is held up by the end of an id that its bytes happen to spell.
	takesLateReserveForOnce bool
	// waitLeavesOutForcedCharge means that a forced check of a limit tells how long it would have had to wait, and not how long a repeat must.
	waitLeavesOutForcedCharge bool
	// debtsExpire means that a key which a SPEND leaves in debt keeps its expiry.
	debtsExpire bool
	// periodsRunToTheirEnds means that shorter periods wait for the open one to end, and that no lead-in has an allowance of its own.
	periodsRunToTheirEnds bool
	// alertsOnlyOnCrossing means that an alert is skipped if a smaller allowance puts it behind a key.
	alertsOnlyOnCrossing bool
	// inspectsNoBooks means that TH.INSPECT shows nothing of a key's books and advances.
	inspectsNoBooks bool
	// longTransactionsLeaveNamesOpen means that their settles of unknown holds may leave no tombstones. See format9_settles.go.
	longTransactionsLeaveNamesOpen bool
	// insistingCutsLives means that a commit which insists may be late, though the lives that it begins cannot be moved.
	insistingCutsLives bool
	// alertsShareRoom means that refusals and lapses can push alerts out of the feed.
	alertsShareRoom bool
}

func rulesOf(f format.Number) rules {
	return rules{
		hasNoFeed:           f < format.Eight,
		forgetsSettledHolds: f < format.Eight,
		grantsAnyRepeat:     f < format.Eight,
		ignoresOpenHolds:    f < format.Eight,
		throttleCarriesTime: f < format.Eight,

		holdsInBalance:         f < format.Nine,
		booksLeaveKeyAlone:     f < format.Nine,
		chargesPartialRepeats:  f < format.Nine,
		hasEventsOfFormat8:     f < format.Nine,
		leavesUnknownHoldsOpen: f < format.Nine,

		losesNamesOfLongKeys:      f < format.Ten,
		takesLateReserveForOnce:   f < format.Ten,
		waitLeavesOutForcedCharge: f < format.Ten,
		debtsExpire:               f < format.Ten,
		periodsRunToTheirEnds:     f < format.Ten,
		alertsOnlyOnCrossing:      f < format.Ten,
		inspectsNoBooks:           f < format.Ten,

		longTransactionsLeaveNamesOpen: f < format.Ten,
		insistingCutsLives:             f < format.Ten,
		alertsShareRoom:                f < format.Ten,
	}
}

// hasFeed reports whether events are recorded.
func (ks *keyspace) hasFeed() bool { return ks.feed != nil && !ks.rules.hasNoFeed }
