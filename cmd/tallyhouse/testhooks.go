//go:build testhooks

package main

import (
	"io"
	"math/rand/v2"

	"github.com/spf13/pflag"

	"github.com/tallyhouse/tallyhouse/internal/lab/freeze"
	"github.com/tallyhouse/tallyhouse/internal/lab/wrongclock"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/driver"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
)

// declareTestHooks gives serve the flags that only the fault tests need.
// They exist only in a binary that was built with -tags testhooks.
//
// The tag is off so that no flag can bend a clock or freeze a disk in a release. Turn it on only for the fault tests, with
// "make build-hooks". There is no gain to measure (journal/112).
func declareTestHooks(flags *pflag.FlagSet, config *driver.Config) {
	flags.BoolFunc("any-lanes", "draw --apply-threads at random, and use them even in thin traffic, for fault tests", func(string) error {
		config.ApplyThreads = 1 + rand.IntN(3)
		config.System.Divide = func(threads int, machine capacity.Config) driver.Division {
			return driver.Division{Lanes: max(driver.OS.Divide(threads, machine).Lanes, threads+1), LeastCommands: 1}
		}
		return nil
	})
	flags.Func("clock-offset-file", "`file` with an offset for the clock, for fault tests", func(path string) error {
		config.System.WallClock = wrongclock.Follow(path)
		return nil
	})
	flags.Func("freeze-file", "`file` that names the disk operation after which to freeze, for fault tests", func(path string) error {
		config.System.OpenFolder = func(dir string, onlyCopy func() bool) (disk.Folder, io.Closer, error) {
			folder, lock, err := driver.OS.OpenFolder(dir, onlyCopy)
			if err != nil {
				return nil, nil, err
			}
			return freeze.Folder(folder, path), lock, nil
		}
		return nil
	})
	flags.MarkHidden("any-lanes")
	flags.MarkHidden("freeze-file")
	flags.MarkHidden("clock-offset-file")
}
