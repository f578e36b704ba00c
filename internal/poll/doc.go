// Package poll lets one goroutine serve thousands of sockets.
//
// Go's own poller wakes a thread for each packet, which for a lone request
// costs more than reading, running and answering it. A socket that is taken
// from Go with [Detach] wakes nobody while its [Poller] is working or resting,
// so the busier the poller is, the more it finds at each look.
//
// Only Linux has a Poller. Elsewhere [New] fails, and sockets stay with Go.
package poll

// MaxReady is the most sockets that one look finds.
const MaxReady = 128
