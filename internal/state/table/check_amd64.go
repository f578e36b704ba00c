package table

import "golang.org/x/sys/cpu"

var hasCRC = cpu.X86.HasSSE42

// fourCRCs takes at least crcStepBytes. It deals their words out to four sums, which the processor works on side by side.
//
//go:noescape
func fourCRCs(first *byte, bytes int) uint32
