//go:build linux && calm

// A storm's load is a share of a capacity that has just been measured. Beside other tests that would
// be chance, so this needs the tag "calm", and a machine that runs nothing else: make storms-known.

package main

import (
	"errors"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

func TestAStormOfACrowdAtTheReplicasEndsAfterAStall(t *testing.T) {
	*binary = localtest.PlainBinary(t)
	cores, err := ownCores()
	if err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "K20", "service was not normal", func() error {
		for range 3 {
			ended, err := storm{crowd, replicas, stall}.play(cores)
			if err != nil {
				t.Fatal(err)
			}
			if !ended {
				return errors.New("service was not normal from two seconds after the stall")
			}
		}
		return nil
	})
}
