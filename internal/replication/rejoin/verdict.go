package rejoin

// Evidence is what a replica has found out about a folder that it can read, when it
// starts on that folder or passes a change of members. An empty or damaged one needs no judging.
type Evidence struct {
	// BehindMarker means that the log ends before the place that the machine's marker remembers.
	BehindMarker bool
	// ShownOld means that a peer has known more of this replica than its folder does.
	ShownOld bool
	// Unnamed means that the new voters have another folder in this one's place, or none.
	Unnamed bool

	// Current means that the log ends at the marker or one group after it, or was verified before the change.
	Current bool
	// Vouched means that an operator has said that the folder is no old copy.
	Vouched bool
	// NamesProcess means that the change of members names this very process.
	NamesProcess bool

	// Lone means that there is no peer to catch up from, and Strict that no loss is to be accepted then.
	Lone, Strict bool
}

// Verdict is what a replica may do with its folder. The peers can still lower it, by [Replica.CheckStale].
type Verdict int

const (
	// Refused must not be used at all.
	Refused Verdict = iota
	// Distrusted may only learn, until the others have chosen its Join.
	Distrusted
	// Plausible may be an old copy, so a quorum that relies on it needs more than a majority (headcount.go).
	Plausible
	// Verified counts in a bare majority.
	Verified
	// Seeded is a Member at once.
	Seeded
)

// Judge turns the evidence into a Verdict. Signs of age outweigh an operator's word.
func Judge(e Evidence) Verdict {
	switch {
	case e.NamesProcess:
		return Seeded
	case e.Unnamed, e.ShownOld, e.BehindMarker && !e.Lone:
		return Distrusted
	case e.BehindMarker && e.Strict:
		return Refused
	case e.Current, e.Vouched:
		return Verified
	}
	return Plausible
}
