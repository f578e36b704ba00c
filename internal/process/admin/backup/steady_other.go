//go:build !linux

package backup

import "os"

func writeOut(file *os.File) error { return file.Sync() }
