// Package driver runs a replica on real sockets, disks and goroutines.
//
// A Server (server.go) opens one replica.Node after another, and gives each its turns on the loop.
// Connections and workers reach the Node through the mailbox (mailbox.go), and it reaches them
// through its Env (realenv.go). Whatever else asks the Server something looks at the Node between two
// turns: the front ends and operators (service.go), listings (browse.go), and a split (splitting.go, survey.go).
package driver
