//go:build !amd64

package keyed

const hasLanes = false

func hashLanes(*Lanes, uint64) { panic("keyed: this processor has no lanes") }
