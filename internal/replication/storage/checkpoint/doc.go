// Package checkpoint keeps a replica's state on disk, in one copy, at a cost
// that follows the traffic and not the number of keys.
//
//	commands ──▶ changes ──cut at a barrier──▶ delta ──▶ the log before it is free
//	                                             │
//	            a chunk's image + its deltas ──merge──▶ its new image
//
// At a barrier every replica is in the same state. So the last value that each
// key took between two barriers is the same everywhere, and that is all that
// needs saving. The state machine appends each new value to a buffer. A [Cut]
// takes the buffer, and a worker keeps the last value of each name and writes
// them as a delta (delta.go). That happens every few seconds.
//
// Deltas would pile up, so at rarer cuts, the checkpoints, a merge folds them into
// the images (merge.go). It goes a few chunks at a time, from the disk alone, and
// needs room for only those few. It drops what has ended, and so arrives at the
// same bytes on every replica, whose digest they compare. The deltas' room comes
// free as it goes, so a delta that finds none waits for a few chunks, not for all.
// room.go says why that keeps the bound.
//
// # On disk
//
// The state is a set of entries, each a name and a value: keys, holds, ids and what client
// sessions remember. They are divided into chunks by a hash. The first half of the chunks holds
// owners, such as keys, and the second half their dependents, such as a key's holds. So whoever
// reads the chunks in order meets each owner before what depends on it.
//
// Images and deltas are both segments: for a run of chunks, what changed between two cuts. An
// image is simply what changed since the empty history, so it holds every entry of its chunks.
//
//	chunk    0 ─────────────────────────────▶ 2047
//	newest   [ delta 90..97                       ]
//	         [ delta 81..90                       ]
//	         [ image at 81 ][ delta 70..81        ]   a merge to cut 81
//	oldest                  [ image at 70 ][ at 70 ]   is under way
//
// To read a chunk at a cut, the segments that hold it are laid over each other, and the newest
// entry of each name wins. That is called folding (fold.go). Segments never change, and lie in
// one file whose space is reused, because freeing and allocating files would hold up the log's
// syncs (space.go). A small catalog, replaced atomically, lists them and holds their checksums
// (catalog.go). Nothing that the durable catalog names is ever overwritten. So a crash at any
// point leaves the state of the last commit, and anything lost or altered shows.
//
// # Readers pin nothing
//
// A [View] is the catalog at one moment. Whoever reads from one, for a peer or a
// backup, gets [ErrGone] if the space has been reused meanwhile. Deltas that have
// been merged stay on offer until their room is needed. Then the oldest go, and
// after them the first blocks of those that a merge is still folding.
//
// A backup is the result of one merge. It follows that a few chunks behind, and
// sends each new image as it lies on the disk (backup.go).
//
// A replica that catches up receives bundles, which are segments that a peer
// folded for it. They gather in a second list of the catalog, and become its
// state once all chunks are at one cut (bundle.go).
//
// # Who does what
//
// A [Manager] runs on the replica's loop. It decides what is due, and hands the
// [Store] to a worker for one short step at a time (manager.go). The replicas take turns at those
// (turns.go), and a step that is late uses several threads (run.go). The Manager also goes slowly
// round all chunks, compares the disk with memory, and rewrites from memory what
// has rotted (scrub.go). The package starts no goroutine and reads no clock.
package checkpoint
