//go:build !linux

package replica

import "time"

// slept is unknown here, so a suspension looks like a calendar that has jumped.
func slept() time.Duration { return 0 }
