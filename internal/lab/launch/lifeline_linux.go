package launch

import "syscall"

// killWithThread covers the child that is frozen, and so cannot notice its pipe.
func killWithThread(attr *syscall.SysProcAttr) { attr.Pdeathsig = syscall.SIGKILL }
