package price

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// An open call must not be refused for a key that is missing, or it would be free. So its hold pays for the keys that its
// close makes. A hold's record does not name its limits, and is smaller than their keys. If it paid for any number of
// bytes, a tenant could hoard holds, and close them into many times its share. So one with many long keys is padded.
// If the largest record is too small for that, the hold is marked as heavy, and pays for draws that it does not have.

// closingFactor is how many times its own memory a hold pays for.
const closingFactor = 3

// ClosingRoom is the memory that a close may take without asking its tenant's share, given the size of its hold.
func ClosingRoom(holdBytes, budgets int) int64 {
	return closingFactor * (OnceMemoryBytes + int64(holdBytes) + int64(budgets)*BudgetDrawMemoryBytes)
}

// LeastHoldBytes is the size of a hold whose ClosingRoom has all the keys and books of its checks. For most it is
// below zero. The largest record pays for 9,300 bytes, and for 420 more with each budget. A hold that needs more is heavy.
func LeastHoldBytes(checks command.Parts) (bytes int, isHeavy bool) {
	var keys int64
	var budgets int
	for i := range checks {
		keys += OpGrowth(&checks[i].Op).MemoryBytes
		if checks[i].Kind == command.KindDebit {
			budgets++
		}
	}
	bytes = int((keys - ClosingRoom(0, budgets) + closingFactor - 1) / closingFactor)
	return min(bytes, record.MostDrawsBytes), bytes > record.MostDrawsBytes
}

// paddingFootprint bounds what that adds to the room for the reply of a TH.HOLD.
func paddingFootprint(body command.Parts) Footprint {
	count := int(body[0].Count)
	bytes, isHeavy := LeastHoldBytes(body[1:][:count])
	padding := Named(0, 0, max(bytes-count*record.LimitDrawBytes, 0))
	if isHeavy {
		return padding.Plus(BudgetDrawFootprint.Times(record.HeavyDraws))
	}
	return padding
}
