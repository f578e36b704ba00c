package interrupt

import (
	"errors"
	"fmt"
	"math/bits"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// Fault says where to strike, and how.
type Fault struct {
	// Step counts, from one, the calls that write to or sync something whose name begins with Under. That is a
	// folder, or Sockets. With a folder, each call that makes, renames or removes a file counts too.
	// Of like writes to a file in a row, only the first, second, fourth, eighth and so on count.
	Step  int
	Under string
	// Error is what that call returns, without running. If it is zero, the program is killed before the call.
	Error syscall.Errno
	// Before, if set, runs first.
	Before func()
}

// Sockets is how their names begin.
const Sockets = "socket:"

// Outcome is how a program has ended.
type Outcome struct {
	// Struck is false if it has fewer steps.
	Struck, Succeeded bool
}

// Run takes a command whose streams are files or nil.
func (f Fault) Run(cmd *exec.Cmd) (o Outcome, err error) {
	runtime.LockOSThread() // only the thread that started it may trace it
	defer runtime.UnlockOSThread()
	cmd.Env = append(cmd.Environ(), programVariable+"="+cmd.Path)
	cmd.Path = "/proc/self/exe"
	cmd.SysProcAttr = &syscall.SysProcAttr{Ptrace: true, Setpgid: true}
	if err := cmd.Start(); err != nil {
		return o, err
	}
	defer cmd.Process.Release()
	t := tracer{Fault: f, pid: cmd.Process.Pid}
	for {
		var status unix.WaitStatus
		thread, err := unix.Wait4(-t.pid, &status, unix.WALL, nil)
		if err == nil && status.Stopped() {
			err = t.resume(thread, status)
		} else if err == nil && thread == t.pid {
			return Outcome{t.steps >= f.Step, status.ExitStatus() == 0}, nil
		}
		if err != nil && !errors.Is(err, unix.EINTR) && !errors.Is(err, unix.ESRCH) { // a thread may end at any time
			cmd.Process.Kill()
			return o, err
		}
	}
}

type tracer struct {
	Fault
	pid, steps int
	// last is the call and the file of the last step, which has come so many times in a row.
	last  string
	times uint
}

func (t *tracer) resume(thread int, status unix.WaitStatus) (err error) {
	switch signal := status.StopSignal(); {
	case status.TrapCause() == unix.PTRACE_EVENT_SECCOMP:
		err = t.meetCall(thread)
	case signal == unix.SIGTRAP, signal == unix.SIGSTOP: // a program or a thread has begun
		err = unix.PtraceSetOptions(thread, unix.PTRACE_O_TRACESECCOMP|unix.PTRACE_O_TRACECLONE|unix.PTRACE_O_EXITKILL)
	default:
		return unix.PtraceCont(thread, int(signal))
	}
	if err != nil {
		return err
	}
	return unix.PtraceCont(thread, 0)
}

func (t *tracer) meetCall(thread int) error {
	var r unix.PtraceRegs
	if err := unix.PtraceGetRegs(thread, &r); err != nil {
		return err
	}
	if isStep := t.note(thread, &r); !isStep {
		return nil
	}
	if t.steps++; t.steps != t.Step {
		return nil
	}
	if t.Before != nil {
		t.Before()
	}
	if t.Error == 0 {
		return unix.Kill(t.pid, unix.SIGKILL)
	}
	const noCall = ^uint64(0)
	r.Orig_rax, r.Rax = noCall, -uint64(t.Error)
	return unix.PtraceSetRegs(thread, &r)
}

func (t *tracer) note(thread int, r *unix.PtraceRegs) (isStep bool) {
	if call := uint32(r.Orig_rax); slices.Contains(callsByName, call) {
		return t.Under != Sockets && (call != unix.SYS_OPENAT || r.Rdx&unix.O_CREAT != 0)
	}
	name, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", thread, r.Rdi))
	if !strings.HasPrefix(name, t.Under) {
		return false
	}
	if this := fmt.Sprint(r.Orig_rax, name); this != t.last {
		t.last, t.times = this, 0
	}
	t.times++
	return t.Under == Sockets || bits.OnesCount(t.times) == 1
}
