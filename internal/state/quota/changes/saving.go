//go:build !nocleanup

package changes

// Saved is false only under the build tag nocleanup. Such a build saves
// nothing, and loses its data at a restart. It is the baseline against which the
// cost of checkpoints is measured.
//
// So the tag is off, and must be turned on only to measure. With saving, p99 at 300,000 commands a second was 1.03 to 1.43
// times what it was without (journal/59).
const Saved = true
