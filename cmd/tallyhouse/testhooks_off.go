//go:build !testhooks

package main

import (
	"github.com/spf13/pflag"

	"github.com/tallyhouse/tallyhouse/internal/replication/replica/driver"
)

// declareTestHooks does nothing in a release. See testhooks.go.
func declareTestHooks(*pflag.FlagSet, *driver.Config) {}
