//go:build !linux

package poll

func newSystem(*Loop) system { return newPortable() }
