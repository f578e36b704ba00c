//go:build amd64 || arm64

package table

import "unsafe"

// prefetch asks for the cache lines from one byte to another, and does not wait for them.
//
//go:noescape
func prefetch(first, last unsafe.Pointer)
