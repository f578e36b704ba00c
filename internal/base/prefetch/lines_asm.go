//go:build amd64 || arm64

package prefetch

// lines asks for the cache lines from one byte to another.
func lines(first, last uintptr)
