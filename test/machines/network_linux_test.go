package machines

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const mostPacketBytes = 60_000

// host is a network namespace whose only way out is a tunnel to this process.
type host struct {
	address string
	tunnel  *os.File
	// Hosts that are cut off reach only each other.
	cutOff atomic.Bool
	// inside takes work to a thread that is in the namespace, and so are the processes which that starts.
	inside chan func()
}

// newNetwork joins so many hosts. Each packet takes the delay.
func newNetwork(t *testing.T, count int, delay time.Duration) (hosts []*host) {
	for number := range count {
		h := &host{address: fmt.Sprint("10.99.0.", number+1), inside: make(chan func())}
		go func() {
			runtime.LockOSThread() // for good, so that the thread ends with the goroutine
			for work := range h.inside {
				work()
			}
		}()
		if err := h.do(h.join); err != nil {
			t.Skip("no network namespace can be made here:", err)
		}
		t.Cleanup(func() { h.tunnel.Close(); close(h.inside) })
		hosts = append(hosts, h)
	}
	for _, h := range hosts {
		go h.forward(hosts, delay)
	}
	return hosts
}

func (h *host) do(work func() error) error {
	result := make(chan error)
	h.inside <- func() { result <- work() }
	return <-result
}

func (h *host) join() error {
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return err
	}
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	request, _ := unix.NewIfreq("tunnel") // the name is short enough
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		unix.Close(fd)
		return err
	}
	h.tunnel = os.NewFile(uintptr(fd), "tunnel")
	return exec.Command("sh", "-c", fmt.Sprintf(
		"ip link set lo up && ip address add %s/24 dev tunnel && ip link set tunnel up mtu %d txqueuelen 10000", h.address, mostPacketBytes)).Run()
}

// forward delivers what a host sends, in order.
func (h *host) forward(hosts []*host, delay time.Duration) {
	type packet struct {
		bytes []byte
		to    *host
		due   time.Time
	}
	travelling := make(chan packet, 10_000)
	defer close(travelling)
	go func() {
		for p := range travelling {
			if wait := time.Until(p.due); wait > 0 { // Go's timers can be a millisecond late
				unix.Nanosleep(new(unix.NsecToTimespec(int64(wait))), nil)
			}
			if h.cutOff.Load() == p.to.cutOff.Load() {
				p.to.tunnel.Write(p.bytes)
			}
		}
	}()
	const ipv4, lastByteOfDestination = 4, 19
	buffer := make([]byte, mostPacketBytes)
	for size, err := h.tunnel.Read(buffer); err == nil; size, err = h.tunnel.Read(buffer) {
		if to := int(buffer[lastByteOfDestination]) - 1; buffer[0]>>4 == ipv4 && to >= 0 && to < len(hosts) {
			travelling <- packet{append([]byte(nil), buffer[:size]...), hosts[to], time.Now().Add(delay)}
		}
	}
}
