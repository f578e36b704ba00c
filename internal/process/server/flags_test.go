package server_test

import (
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

func TestAnElectionTimeoutThatNobodyCanKeepIsRefused(t *testing.T) {
	replica := localtest.New(t, local.Config{Replicas: 1}).Replicas[0]
	for timeout, want := range map[string]string{"-1s": `"--election-timeout" flag: must not be negative`, "1ns": "--election-timeout must be"} {
		replica.Flags = []string{"--election-timeout", timeout}
		if err := replica.Start(); err != nil {
			t.Fatal(err)
		}
		eventually(t, "the replica exits", func() bool { return !replica.Running() })
		if last := replica.LogTail(1); !strings.Contains(last, want) {
			t.Errorf("with %s it ended with %q", timeout, last)
		}
	}
}
