//go:build !amd64

package table

const hasCRC = false

func fourCRCs(*byte, int) uint32 { panic("table: this processor has no such check") }
