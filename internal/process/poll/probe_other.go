//go:build !linux

package poll

import "golang.org/x/sys/unix"

// probe finds the sockets that have input, by asking about each.
type probe struct{}

func (probe) add(int32)    {}
func (probe) remove(int32) {}

func (probe) poll(descriptors []unix.PollFd) error { return pollEach(descriptors) }
