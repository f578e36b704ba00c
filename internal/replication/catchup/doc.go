// Package catchup gets a replica what it has missed.
//
// If some peer's log reaches back far enough, the replica reads that ([HistoryReader]). Otherwise it
// first fetches a newer saved state ([Transfer]), in bundles that its peers make for it. A peer
// that serves either is called a [Donor].
//
// The saved state is divided into chunks, by the hash of the key, and a cut is a point in the
// history at which it was saved. A bundle holds a run of chunks at one cut, or their changes
// between two cuts; package checkpoint makes and stores them. Live traffic is the batches,
// votes and extensions that peers send as they happen.
//
// # Streams
//
// Both come as streams of pieces (stream.go). A [Request] says where one begins, and
// how much room the replica has. The donor then sends for as long as there is room and
// its link takes more, so a long round trip costs only memory. Each [Piece] says where
// it begins and ends, and after a gap the replica asks again from there.
//
//	bundles  ████████████▶ ████▶ ██▶           rounds of changes, each shorter
//	history                      ███████████████▶ ─ ─ ▶
//	live                             ▲ install    ███████████▶
//
// A replica cannot use live traffic until it has the history before it. It would have to keep
// that traffic in memory meanwhile, or drop it and fetch it again. So peers send none until the
// stream has almost reached the end of the log. The stream follows the log for one round trip
// more, and ends.
//
// # Fetching a state
//
// A donor keeps nothing for the sake of a peer, or a slow peer could push it past its bound. It
// goes on throwing history away. So nothing that has been fetched may depend on what a donor
// still has:
//
//   - Each chunk is fetched at whatever cut is the newest then, and is durable at once.
//   - A chunk at one cut is brought to a later one by its changes alone, from any
//     donor. That is done in time, before donors drop those changes.
//   - When no chunk is missing, all are brought to one cut, and to newer ones while that takes less and
//     less time. The last is installed once the history after it has begun to come, which goes on while it is loaded.
//   - If a donor that was ahead dies, the others are asked to cut, so that its chunks stay of use.
//   - Donors cut more often meanwhile, so that little history follows the cut that is installed.
//   - A piece that comes late is still used.
//
// The changes over some time are smaller than the commands that made them, and
// peers send no commands to a replica that is fetching. So it catches up over any
// link that is somewhat quicker than the one that it needs to keep up.
//
// The package does no I/O of its own, and reads no clock.
package catchup
