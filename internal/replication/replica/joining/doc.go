// Package joining has what a voter settles with its peers outside the protocol, above all at a start.
//
//	IdentityCheck  identity.go, formats.go  which peers are of its own cluster, history and format
//	Rerouter       detour.go, relay.go      how it reaches those to whom its link is broken
//	Timekeeper     time.go                  what it knew of the time before it started
package joining
