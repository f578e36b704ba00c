// Package members changes a cluster's voters.
//
// A Change (change.go) is an operator's request, or a healing (heal.go). Its Preparation (prepare.go) invites
// the next voters, each of which answers as a candidate (candidate.go). Then it proposes the Stop. A Changer
// (changer.go) is one replica's part in all of that. Package replica enters the next epoch.
//
// Fences (fences.go) are the clusters that this one has replaced, by a promotion or in a split (split.go).
package members
