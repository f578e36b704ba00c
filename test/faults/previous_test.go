package faults

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

// previousBinary is an earlier release, with the same hooks as binary has.
func previousBinary(t *testing.T, r localtest.Release) string {
	return r.Source(t).Build(t, "./cmd/tallyhouse", "-tags=testhooks")
}
