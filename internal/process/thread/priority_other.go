//go:build !linux

package thread

// Only on Linux has each thread a priority of its own. Elsewhere these do nothing.

func lowerPriority()   {}
func currentID() int64 { return 0 }
func yield()           {}

// Hasten does nothing here either.
func Hasten() {}
