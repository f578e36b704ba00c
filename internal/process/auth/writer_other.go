//go:build !linux

package auth

func hasWriter(string) bool { return false }
