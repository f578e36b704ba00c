package faults

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

// previousBinary is the release before this one, with the same hooks as binary has.
func previousBinary(t *testing.T) string {
	return localtest.PreviousSource(t).Build(t, "./cmd/tallyhouse", "-tags=testhooks")
}
