//go:build !race

package sim

import (
	"fmt"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
)

// fromFormat8 runs a test in that format and each later one. A newer format may guard twice what an older guards once.
func fromFormat8(t *testing.T, test func(*testing.T, format.Number)) {
	for f := format.Eight; f <= format.Supported.Newest; f++ {
		t.Run(fmt.Sprintf("format %d", f), func(t *testing.T) { test(t, f) })
	}
}
