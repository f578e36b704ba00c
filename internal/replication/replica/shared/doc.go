// Package shared has the little that all parts of one replica.Node share, and knows none of those parts.
//
//	State       state.go       the time of the turn, background work, and the end
//	Settings    settings.go    what a Node is opened with
//	Env         env.go         the world around it: clocks, links and workers
//	Standing    standing.go    what it holds
//	Membership  membership.go  who the voters are, and whether it is one
//	Handover    handover.go    what it leaves for the next Node of the process; so are the Totals
package shared
