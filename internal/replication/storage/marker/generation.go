package marker

import (
	"encoding/binary"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A snapshot of a virtual machine holds its memory, and so its markers. Only the hypervisor
// knows that it has been resumed from one. Some say so in a page that Linux calls vmclock, before
// the guest runs again, so reading that page costs no system call and is never late.
const (
	vmclockPath  = "/dev/vmclock0"
	vmclockMagic = "VCLK"
	// These are offsets in the page, which is little-endian.
	vmclockFlags, vmclockGeneration = 24, 104
	// vmclockHasGeneration is one of the flags.
	vmclockHasGeneration = 1 << 8
)

var generation = sync.OnceValue(func() *atomic.Uint64 { return mapGeneration(vmclockPath) })

// Generation returns a number that changes whenever this machine is resumed from a snapshot, and not
// when it is paused or migrated. It stays zero if the hypervisor does not tell, or this user may not ask.
func Generation() uint64 {
	if g := generation(); g != nil {
		return g.Load()
	}
	return 0
}

// mapGeneration returns nil if there is none. The page stays mapped for the life of the process.
func mapGeneration(path string) *atomic.Uint64 {
	device, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer device.Close()
	page, err := unix.Mmap(int(device.Fd()), 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil
	}
	if string(page[:len(vmclockMagic)]) != vmclockMagic || binary.LittleEndian.Uint64(page[vmclockFlags:])&vmclockHasGeneration == 0 {
		_ = unix.Munmap(page)
		return nil
	}
	return (*atomic.Uint64)(unsafe.Pointer(&page[vmclockGeneration]))
}
