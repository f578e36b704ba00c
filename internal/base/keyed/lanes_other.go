//go:build !amd64

package keyed

var hasWideLanes, hasNarrowLanes bool

const noLanes = "keyed: this processor has no lanes"

func hashLanes(*Lanes, uint64) { panic(noLanes) }

func hashFour(*Lanes, int, uint64, uint64) { panic(noLanes) }
