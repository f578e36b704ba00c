package claim

const (
	marginPart = 16
	// leastMarginBytes has room for a key from each proposer, or a small share could not be filled.
	leastMarginBytes = 4 << 10
)

// Ceiling is a share with its margin. Nothing takes a tenant beyond that.
func Ceiling(shareBytes int64) int64 {
	if shareBytes == 0 {
		return 0
	}
	return shareBytes + max(shareBytes/marginPart, leastMarginBytes)
}

// SharesWithin is the most that shares may add up to, if their ceilings are to fit in some room.
func SharesWithin(roomBytes int64) int64 { return roomBytes / (marginPart + 1) * marginPart }

// StandingBytes is the proposers' standing parts together. Commands that arrive together may pass their limit by so much.
func StandingBytes(shareBytes int64) int64 { return (Ceiling(shareBytes) - shareBytes) / 6 }

// HighestLimit is the most that a [Demand]'s limit may be.
func HighestLimit(shareBytes int64) int64 { return Ceiling(shareBytes) - StandingBytes(shareBytes) }

// Demand is what a command may add to one tenant.
type Demand struct {
	// Tenant is an index into the tenants that the Book has last seen.
	Tenant int
	Bytes  int64
	// LimitBytes is how far such a command may take the tenant. Those that arrive together pass it by the standing parts at most.
	LimitBytes int64
}

// account is what one proposer knows of one tenant's share.
type account struct {
	id tenantID
	// index is the tenant's, or tenant.None if it has no share now.
	index int
	// standing is the part of each proposer's window that it need not claim.
	share, standing int64

	// peers has the other proposers' claims, and peersBytes is their sum.
	peers      [MaxProposers]claim
	peersBytes int64

	// unsettled is what this proposer's commands may add, with the needs that have been given room.
	// filling is the part of it that is in the batch being filled.
	unsettled, filling int64
	// needs are those of commands that wait, oldest first. neededBytes is the sum of those that have no room yet.
	needs       []*need
	neededBytes int64
	// peak is the most that those two have come to in this peakSpan, and lastPeak in the one before.
	peak, lastPeak int64

	// asked is the claim that this proposer's last List was to get it, and listed what that says,
	// which may be more. usable is what it may rely on now. So usable <= asked.bytes <= listed.
	asked          claim
	usable, listed int64
	// busy means that it is among the Book's busy accounts.
	busy bool
}

func (a *account) setPeer(proposer int, c claim) {
	a.peersBytes += c.bytes - a.peers[proposer].bytes
	a.peers[proposer] = c
}

// isIdle reports that it would have nothing to claim, nor to give back.
func (a *account) isIdle() bool {
	return a.listed == 0 && len(a.needs) == 0 && max(a.peak, a.lastPeak)*leastHeadroom <= a.standing
}
