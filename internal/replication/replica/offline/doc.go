// Package offline works on the folder of a replica that is not running. It founds one, empty or from a
// backup (found.go), promotes a follower's (promote.go), and salvages what a damaged one holds (salvage.go).
package offline
