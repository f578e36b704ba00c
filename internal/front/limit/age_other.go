//go:build !linux

package limit

import (
	"net"
	"time"
)

// age would be how long ago the kernel last got input on a socket, which only Linux tells.
func age(net.Conn) time.Duration { return 0 }
