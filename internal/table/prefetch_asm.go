//go:build amd64 || arm64

package table

import "unsafe"

// prefetch asks for two cache lines and does not wait for them.
//
//go:noescape
func prefetch(a, b unsafe.Pointer)
