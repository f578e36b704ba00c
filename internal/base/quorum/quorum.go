// Package quorum says how many replicas make a majority.
//
// That is enough for clocks, names, digests and reports. Whatever relies on what disks
// remember must also allow for old ones, and gathers its majority in a rejoin.Headcount.
package quorum

// Majority returns the least number of so many replicas of which any two sets overlap.
func Majority(replicas int) int { return replicas/2 + 1 }

// Others returns how many a replica needs besides itself.
func Others(replicas int) int { return Majority(replicas) - 1 }
