//go:build !linux

package table

func adviseHugePages([]byte) {}

func populate([]byte) bool { return false }
