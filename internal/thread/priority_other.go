//go:build !linux

package thread

// LowerPriority does nothing, since only on Linux has each thread a nice value.
func LowerPriority() {}
