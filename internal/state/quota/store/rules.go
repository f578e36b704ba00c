package store

import "github.com/tallyhouse/tallyhouse/internal/base/format"

// rules are the differences of meaning between formats. A command in a log must do what it did when it was
// logged, so each field names a behaviour of earlier formats, and the zero value is the newest format.
type rules struct {
	// Before format 8:

	// hasNoFeed means that no events are recorded.
	hasNoFeed bool
	// forgetsSettledHolds means that settling leaves no tombstone, so that the name opens a new hold at once.
	forgetsSettledHolds bool
	// GrantsAnyRepeat means that a reserve under an open hold's name is granted whatever
	// its amount, and that the other checks of its TH.ALL are charged again.
	GrantsAnyRepeat bool
	// IgnoresOpenHolds means that a runner is not told of a counter's open holds, and
	// that its commit does not check them. It drops them if it makes a string of the counter.
	IgnoresOpenHolds bool
	// ThrottleCarriesTime means that CL.THROTTLE stores no rate. When that changes, the bucket is full again at the same time as before.
	ThrottleCarriesTime bool

	// Before format 9:

	// HoldsInBalance means that a hold makes no advance. It takes its whole share from the counter, which may go below zero meanwhile.
	HoldsInBalance bool
	// BooksLeaveKeyAlone means that a change of books is no change of their key, and that they last only for KeptPeriods.
	BooksLeaveKeyAlone bool
	// ChargesPartialRepeats means that a TH.ALL is new if any of its reserves is.
	ChargesPartialRepeats bool
	// HasEventsOfFormat8 means that a refused SPEND shows what all its keys have, that an add which runs as a
	// write exhausts only a budget with funds, and that only the agreed clock finds the lapse of a joint hold.
	HasEventsOfFormat8 bool
	// LeavesUnknownHoldsOpen means that a settle which finds no hold leaves no tombstone.
	LeavesUnknownHoldsOpen bool

	// Before format 10:

	// LosesNamesOfLongKeys means that a raise without the plan does not keep the books that name a long key, so that its
	// lapse may not be reported, and that a key which is too long for a plan has none.
	LosesNamesOfLongKeys bool
	// TakesLateReserveForOnce means that a TH.RESERVE of doubtful arrival is held up by the end of an id that its bytes happen to spell.
	TakesLateReserveForOnce bool
	// WaitLeavesOutForcedCharge means that a forced check of a limit tells how long it would have had to wait, and not how long a repeat must.
	WaitLeavesOutForcedCharge bool
	// DebtsExpire means that a key which a SPEND leaves in debt keeps its expiry.
	DebtsExpire bool
	// RefundsNoSpends means that a SPEND with FlagRefund is not admitted.
	RefundsNoSpends bool
	// PeriodsRunToTheirEnds means that shorter periods wait for the open one to end, and that no lead-in has an allowance of its own.
	PeriodsRunToTheirEnds bool
	// AlertsOnlyOnCrossing means that an alert is skipped if a smaller allowance puts it behind a key.
	AlertsOnlyOnCrossing bool
	// InspectsNoBooks means that TH.INSPECT shows nothing of a key's books and advances.
	InspectsNoBooks bool
	// longTransactionsLeaveNamesOpen means that their settles of unknown holds may leave no tombstones. See format9_settles.go.
	longTransactionsLeaveNamesOpen bool
	// InsistingCutsLives means that a commit which insists may be late, though the lives that it begins cannot be moved.
	InsistingCutsLives bool
	// alertsShareRoom means that refusals and lapses can push alerts out of the feed.
	alertsShareRoom bool

	// Before format 11:

	// RefusesCrossingOutOfTurn means that a chained command whose keys cross slots gets its outcome though its predecessors have not run.
	RefusesCrossingOutOfTurn bool
	// HoldsLiveFromArrival means that a TH.HOLD which is held up loses that time of its life.
	HoldsLiveFromArrival bool
	// PadsNoHolds means that a hold on many long keys does not pay for all that its close may make. See price/closing.go.
	PadsNoHolds bool
	// AlikeLengthsShareAPeriod means that books follow calendars as in books/format10.go.
	AlikeLengthsShareAPeriod bool
	// GivesDebtsGrace means that a debt drops its key's expiry, or puts it off by a day, and that its mark may outlive it. See money/format10.go.
	GivesDebtsGrace bool
	// RefundsAnyCounter means that a refund gives what an expired credit has paid to a later counter of its name.
	RefundsAnyCounter bool
	// feedMissesTopUps means that blind adds raise no event if they empty a key again within a minute.
	feedMissesTopUps bool
	// closesNamesBriefly means that a tombstone lasts for BriefTombstoneLife.
	closesNamesBriefly bool
	// InspectsLapsedAdvances means that TH.INSPECT shows an advance until the agreed clock has passed its end.
	InspectsLapsedAdvances bool
}

func RulesOf(f format.Number) rules {
	return rules{
		hasNoFeed:           f < format.Eight,
		forgetsSettledHolds: f < format.Eight,
		GrantsAnyRepeat:     f < format.Eight,
		IgnoresOpenHolds:    f < format.Eight,
		ThrottleCarriesTime: f < format.Eight,

		HoldsInBalance:         f < format.Nine,
		BooksLeaveKeyAlone:     f < format.Nine,
		ChargesPartialRepeats:  f < format.Nine,
		HasEventsOfFormat8:     f < format.Nine,
		LeavesUnknownHoldsOpen: f < format.Nine,

		LosesNamesOfLongKeys:      f < format.Ten,
		TakesLateReserveForOnce:   f < format.Ten,
		WaitLeavesOutForcedCharge: f < format.Ten,
		DebtsExpire:               f < format.Ten,
		RefundsNoSpends:           f < format.Ten,
		PeriodsRunToTheirEnds:     f < format.Ten,
		AlertsOnlyOnCrossing:      f < format.Ten,
		InspectsNoBooks:           f < format.Ten,

		longTransactionsLeaveNamesOpen: f < format.Ten,
		InsistingCutsLives:             f < format.Ten,
		alertsShareRoom:                f < format.Ten,

		RefusesCrossingOutOfTurn: f < format.Eleven,
		HoldsLiveFromArrival:     f < format.Eleven,
		PadsNoHolds:              f < format.Eleven,
		AlikeLengthsShareAPeriod: f < format.Eleven,
		GivesDebtsGrace:          f < format.Eleven,
		RefundsAnyCounter:        f < format.Eleven,
		feedMissesTopUps:         f < format.Eleven,
		closesNamesBriefly:       f < format.Eleven,
		InspectsLapsedAdvances:   f < format.Eleven,
	}
}

// HasFeed reports whether events are recorded.
func (s *Store) HasFeed() bool { return s.Feed != nil && !s.Rules.hasNoFeed }
