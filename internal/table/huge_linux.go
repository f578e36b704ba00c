package table

import "golang.org/x/sys/unix"

// adviseHugePages spares most lookups a walk of the page tables. It is only
// advice, so a kernel that does not take it is no error.
func adviseHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }
