//go:build !linux

package auth

func hasWriter(string, digest) bool { return false }
