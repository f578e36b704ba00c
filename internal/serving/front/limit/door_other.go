//go:build !linux

package limit

import (
	"net"
	"runtime"

	"github.com/tallyhouse/tallyhouse/internal/process/poll"
)

// Door needs Linux, which tells of a port's queue.
func Door(port net.Listener) net.Listener { return port }

// ReadingDoor does too.
func ReadingDoor(port net.Listener) net.Listener { return port }

// Lobby does too.
func Lobby(port net.Listener, _ int, _ *poll.Loop, _ *Strain) net.Listener { return port }

func giveWay(net.Listener) { runtime.Gosched() }
