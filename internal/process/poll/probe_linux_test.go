package poll

import (
	"testing"

	"golang.org/x/sys/unix"
)

// At first the descriptors ask for no event, so only the kernel's list can tell of their input.
func TestInputIsFoundWithoutAskingAboutEachSocket(t *testing.T) {
	var p probe
	var descriptors []unix.PollFd
	for i := range polledAtOnce + 10 {
		pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			t.Fatal(err)
		}
		defer unix.Close(pair[0])
		defer unix.Close(pair[1])
		if i%2 == 0 {
			unix.Write(pair[1], []byte("a"))
		}
		p.add(int32(pair[0]))
		descriptors = append(descriptors, unix.PollFd{Fd: int32(pair[0])})
	}
	defer unix.Close(p.fd)
	check := func(when string, first int) {
		if err := p.poll(descriptors); err != nil {
			t.Fatal(err)
		}
		for i, d := range descriptors {
			if (d.Revents != 0) != (i%2 == 0 && i >= first) {
				t.Fatalf("%s, socket %d has the events %#x", when, i, d.Revents)
			}
		}
	}
	check("at first", 0)
	unix.Read(int(descriptors[0].Fd), make([]byte, 1))
	check("once one has been read", 1)
	for i := range descriptors {
		descriptors[i].Events = unix.POLLIN
	}
	p.failed = true
	check("without the list", 1)
}
