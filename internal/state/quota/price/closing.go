package price

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// An open call must not be refused for a key that is missing, or it would be free. So its hold pays for the keys that its
// close makes. A hold's record does not name its limits, and is smaller than their keys. If it paid for any number of
// bytes, a tenant could hoard holds, and close them into many times its share. So one with many long keys is padded.

// closingFactor is how many times its own memory a hold pays for.
const closingFactor = 3

// ClosingRoom is the memory that a close may take without asking its tenant's share, given the size of its hold.
func ClosingRoom(holdBytes, budgets int) int64 {
	return closingFactor * (OnceMemoryBytes + int64(holdBytes) + int64(budgets)*BudgetDrawMemoryBytes)
}

// LeastHoldBytes is the size of a hold whose ClosingRoom has all the keys and books of its checks. For most it is
// below zero. The largest record pays for 9,300 bytes, and for 420 more with each budget.
func LeastHoldBytes(checks command.Parts) int {
	var keys int64
	var budgets int
	for i := range checks {
		keys += OpGrowth(&checks[i].Op).MemoryBytes
		if checks[i].Kind == command.KindDebit {
			budgets++
		}
	}
	return min(int((keys-ClosingRoom(0, budgets)+closingFactor-1)/closingFactor), record.MostDrawsBytes)
}

// paddingBytes bounds what that adds to the room for the reply of a TH.HOLD.
func paddingBytes(body command.Parts) int {
	count := int(body[0].Count)
	return max(LeastHoldBytes(body[1:][:count])-count*record.LimitDrawBytes, 0)
}
