//go:build nocleanup

package quota

// SavesChanges is explained in saving.go.
const SavesChanges = false
