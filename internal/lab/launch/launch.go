// Package launch starts, signals and awaits the processes of a cluster on one machine. It imports
// nothing of the store, so that the check from outside can use it too.
//
// No child outlives its parent, however the parent ends, if it is given --exit-with-parent.
package launch

import (
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
)

// A Slot is filled by one process after another. Its zero value has had none. Its methods
// may be called concurrently, but Start only when no process is running or being started.
type Slot struct {
	latest atomic.Pointer[child]
}

type child struct {
	process *os.Process
	exited  chan struct{}
	err     error // set before exited closes
}

// Start runs a command, and appends its output to a log. If onExit is not nil,
// it is told how the process ended, before Running or Wait tell anybody else.
func (s *Slot) Start(cmd *exec.Cmd, logPath string, onExit func(error)) error {
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o640)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log

	// With --exit-with-parent the child ends when this pipe does. cmd keeps it open until Wait.
	if _, err := cmd.StdinPipe(); err != nil {
		return err
	}
	// In a group of its own the child does not see Ctrl-C, so the parent alone
	// decides how it ends.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	killWithThread(cmd.SysProcAttr)

	started := make(chan error)
	go func() {
		runtime.LockOSThread() // the thread must live as long as the child should
		defer runtime.UnlockOSThread()
		if err := cmd.Start(); err != nil {
			started <- err
			return
		}
		c := &child{process: cmd.Process, exited: make(chan struct{})}
		s.latest.Store(c)
		started <- nil
		c.err = cmd.Wait()
		if onExit != nil {
			onExit(c.err)
		}
		close(c.exited)
	}()
	return <-started
}

// Running reports whether the process exists, frozen or not.
func (s *Slot) Running() bool {
	c := s.latest.Load()
	if c == nil {
		return false
	}
	select {
	case <-c.exited:
		return false
	default:
		return true
	}
}

// PID is the latest process's id, or 0.
func (s *Slot) PID() int {
	if c := s.latest.Load(); c != nil {
		return c.process.Pid
	}
	return 0
}

// Signal does nothing if the process has ended.
func (s *Slot) Signal(signal syscall.Signal) {
	if c := s.latest.Load(); c != nil {
		c.process.Signal(signal)
	}
}

// Exited closes when the latest process has ended. One must have been started.
func (s *Slot) Exited() <-chan struct{} { return s.latest.Load().exited }

// Wait waits for the latest process to end. The error is nil for a clean exit.
func (s *Slot) Wait() error {
	c := s.latest.Load()
	if c == nil {
		return nil
	}
	<-c.exited
	return c.err
}
