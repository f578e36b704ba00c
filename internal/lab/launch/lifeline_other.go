//go:build !linux

package launch

import "syscall"

// killWithThread has no equivalent here. A frozen child still ends, because a
// stopped process whose group is orphaned gets SIGHUP and SIGCONT.
func killWithThread(*syscall.SysProcAttr) {}
