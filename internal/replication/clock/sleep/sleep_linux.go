package sleep

import "golang.org/x/sys/unix"

const sinceBoot, awakeSinceBoot = unix.CLOCK_BOOTTIME, unix.CLOCK_MONOTONIC
