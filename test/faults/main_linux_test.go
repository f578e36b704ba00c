package faults

import (
	"flag"
	"testing"

	mounts "github.com/tallyhouse/tallyhouse/internal/lab/volume"
)

// TestMain hides the long rounds' volumes from the rest of the machine. Any program that made a mount
// namespace would get a copy of each, which keeps a file system that lost power from being mounted afresh.
func TestMain(m *testing.M) {
	if flag.Parse(); *long {
		mounts.Main(m)
	} else {
		m.Run()
	}
}
