//go:build !nocleanup

package quota

// SavesChanges is false only under the build tag nocleanup. Such a build saves
// nothing, and loses its data at a restart. It is the baseline against which the
// cost of checkpoints is measured.
const SavesChanges = true
