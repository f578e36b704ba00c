//go:build nocleanup

package changes

// Saved is explained in saving.go.
const Saved = false
