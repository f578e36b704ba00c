//go:build !linux

package sleep

import "time"

// Total is unknown here, so a suspension looks like a calendar that has jumped.
func Total() time.Duration { return 0 }
