//go:build !linux

package replica

// lowerPriority does nothing, since only on Linux has each thread a nice value.
func lowerPriority() {}
