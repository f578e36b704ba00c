// Package datadir formats a replica's folder, and keeps the small files that lie there beside the
// label, the log and the saved state: the notes that stop a start (notes.go), a follower's record of
// its cluster (standby.go), and the clusters that this one has replaced (fences.go).
package datadir
