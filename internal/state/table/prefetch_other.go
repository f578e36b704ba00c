//go:build !amd64 && !arm64

package table

import "unsafe"

func prefetch(_, _ unsafe.Pointer) {}

func prefetchEach([]uintptr) {}
