//go:build !linux

package auth

import (
	"os"
	"time"
)

func birthOf(*os.File) time.Time { return time.Time{} }
