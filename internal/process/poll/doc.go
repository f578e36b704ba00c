// Package poll runs a process's request path on one thread: it reads the
// sockets, lets the backend take a turn, writes, and sleeps in one place.
//
//	┌─▶ sleep ──▶ connections read ──▶ the backend's turn ──▶ connections write ──▶ rest ─┐
//	└─────────────────────────────────────────────────────────────────────────────────────┘
//
// Waking a thread costs more than twenty commands do, and on a busy host it can
// take milliseconds. Go's own poller wakes one for each packet, and a channel
// wakes another at each hand-off. A [Loop] wakes none.
//
// A [Conn] is still served by ordinary code that calls Read and waits, TLS
// included. That code runs as a coroutine: where it would block, it returns to
// the loop. Write never blocks.
//
// There is one batching rule. A busy loop goes round once in each pace, on
// average, and takes whatever has gathered. A quiet one never rests, so a lone
// request loses nothing.
//
// When more is ready than one thread should do in a round, the loop leaves it
// to a pool of other threads, and goes on with the backend. There users take
// turns, and replies go before requests.
//
// All this needs Linux and a TCP socket. Any other connection has the same
// methods, and goroutines of its own.
package poll
