// Package poll runs a process's request path on one thread: it reads the
// sockets, lets the backend take a turn, writes, and sleeps in one place.
//
//	┌─▶ sleep ──▶ connections read ──▶ the backend's turn ──▶ connections write ─┐
//	└────────────────────────────────────────────────────────────────────────────┘
//
// Waking a thread costs more than twenty commands do, and on a busy host it can
// take milliseconds. Go's own poller wakes one for each packet, and a channel
// wakes another at each hand-off. A [Loop] wakes none.
//
// A [Conn] is still served by ordinary code that calls Read and waits, TLS
// included. That code runs as a coroutine: where it would block, it returns to
// the loop. Write never blocks. Between requests it can give its stack up: see [Conn.ReadOrPark].
//
// A busy loop looks at its clients once in each pace, on average, and takes whatever has gathered.
// A quiet one looks at once, so a lone request loses nothing. The backend's links and wake-ups are heard
// meanwhile, so no reply waits for that pace. A replica paces its batches instead: see [Loop.Quicken].
//
// Clients are dealt out to a few sets, each with an epoll of its own. When more is ready than one thread
// should do, whole sets leave for as few extra threads as keep up, and the loop goes on with the backend.
// They come back when it has time. A busy thread with very many connections lets its replies gather too.
// So does an edge's loop, which then keeps a part of the clients.
// Within a set users take turns, and replies go before requests. Connections run in batches, whose reads are made together.
// The backend's own links leave only under heavy traffic.
//
// All this needs Linux and a TCP socket. Any other connection has the same
// methods, and goroutines of its own.
package poll
