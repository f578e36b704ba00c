package keyed

import "golang.org/x/sys/cpu"

// hasWideLanes leaves out the first processors with AVX-512, which slow the whole core down for it. Those lack VBMI2.
var hasWideLanes = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI2

var hasNarrowLanes = cpu.X86.HasAVX2

// hashLanes fills in the sums. words is how many the longest input has, with the one that ends in its length.
//
//go:noescape
func hashLanes(inputs *Lanes, words uint64)

// hashFour is the same for four lanes, from the first on. Each input has at least so many whole words, and at least one.
//
//go:noescape
func hashFour(inputs *Lanes, first int, whole, words uint64)
