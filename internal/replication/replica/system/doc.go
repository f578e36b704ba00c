// Package system has what a replica takes from the real machine, whether it serves or is only salvaged:
// default settings with fresh secrets, and the clocks and cores. The simulator has its own of each.
package system
