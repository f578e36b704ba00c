package table

import "golang.org/x/sys/unix"

// adviseHugePages spares most lookups a walk of the page tables. It is only
// advice, so a kernel that does not take it is no error.
func adviseHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }

// populate has the kernel back the memory, and reports whether it could: Linux 5.14 and later can.
func populate(memory []byte) bool { return unix.Madvise(memory, unix.MADV_POPULATE_WRITE) == nil }
