//go:build !linux

package auth

import "os"

// hasWriter cannot tell here.
func hasWriter(*os.File) bool { return false }
