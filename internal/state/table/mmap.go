package table

import (
	"fmt"

	"golang.org/x/sys/unix"
)

func reserve(bytes int64) ([]byte, error) {
	memory, err := unix.Mmap(-1, 0, int(bytes), unix.PROT_READ|unix.PROT_WRITE,
		unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err == nil {
		adviseHugePages(memory)
	}
	return memory, err
}

func release(memory []byte) {
	if err := unix.Munmap(memory); err != nil {
		panic(fmt.Sprintf("table: cannot unmap %d bytes: %v", len(memory), err))
	}
}
