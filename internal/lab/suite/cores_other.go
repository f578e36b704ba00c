//go:build !linux

package main

import "runtime"

// Other systems cannot keep a process on some cores, so there they are only counted.

func allowedCores() ([]int, error) { return make([]int, runtime.NumCPU()), nil }

func pinThread([]int) error { return nil }
