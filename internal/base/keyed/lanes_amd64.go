package keyed

import "golang.org/x/sys/cpu"

// hasLanes leaves out the first processors with AVX-512, which slow the whole core down for it. Those lack VBMI2.
var hasLanes = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI2

// hashLanes fills in the sums. words is how many the longest input has, with the one that ends in its length.
//
//go:noescape
func hashLanes(inputs *Lanes, words uint64)
