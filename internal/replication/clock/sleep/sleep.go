// Package sleep asks the system how long the machine has been suspended, which Go's steady clock leaves out.
package sleep

import (
	"time"

	"golang.org/x/sys/unix"
)

// Total returns how long the machine has been suspended since it booted.
func Total() time.Duration {
	var all, awake unix.Timespec
	if unix.ClockGettime(sinceBoot, &all) != nil || unix.ClockGettime(awakeSinceBoot, &awake) != nil {
		return 0
	}
	return time.Duration(all.Nano() - awake.Nano())
}
