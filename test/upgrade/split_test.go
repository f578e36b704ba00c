package upgrade

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
)

// splitInAnUpgrade requires that a voter which does not look for open holds is not taken to have found none.
func splitInAnUpgrade(t *testing.T, previous, this release) {
	c := startCluster(t, previous, local.Config{Replicas: 1})
	check := c.tool("split", "--check", "--watch=100ms")
	mustFail(t, "upgrade the voters", check...)
	mustRun(t, append(check, "--abandon-holds")...)
}
