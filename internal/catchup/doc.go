// Package catchup gets a replica what it has missed.
//
// If some peer's log reaches back far enough, the replica reads that, piece by
// piece ([History]). Otherwise it first fetches a newer saved state ([Transfer]),
// in parcels that donors fold for it ([Donor]).
//
// Donors pin nothing, and go on throwing history away. So nothing that has been
// fetched may depend on what a donor still has:
//
//   - Each chunk is fetched at whatever cut is the newest then, and is durable at once.
//   - A chunk at one cut is brought to a later one by its changes alone, from any
//     donor. That is done in time, before donors drop those changes.
//   - When no chunk is missing, all are brought to one cut, and the log takes over.
//   - If a donor that was ahead dies, the others are asked to cut, so that its chunks stay of use.
//   - A piece that comes late is still used.
//
// The changes over some time are smaller than the commands that made them, and
// peers send no commands to a replica that is fetching. So it catches up over any
// link that is somewhat quicker than the one that it needs to keep up.
//
// The package does no I/O of its own, and reads no clock.
package catchup
