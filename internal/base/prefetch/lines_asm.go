//go:build amd64 || arm64

package prefetch

// lines asks for the cache lines from one byte to another.
func lines(first, last uintptr)

// each asks for the cache line at each address, of which there must be at least one.
//
//go:noescape
func each(addresses []uintptr)
