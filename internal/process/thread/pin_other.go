//go:build !linux

package thread

// Pin does nothing here, since only Linux tells how long a thread waits for a core.
type Pin struct{}

// NewPin returns one.
func NewPin() *Pin { return nil }

// Follow does nothing.
func (*Pin) Follow() {}

// Remove does nothing.
func (*Pin) Remove() {}

// Spread returns at once.
func Spread() {}
