//go:build amd64 || arm64

package table

import "unsafe"

// prefetch asks for the cache lines from one byte to another, and does not wait for them.
//
//go:noescape
func prefetch(first, last unsafe.Pointer)

// prefetchEach asks for the cache line at each address, of which there must be at least one.
//
//go:noescape
func prefetchEach(addresses []uintptr)
